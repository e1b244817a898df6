package clickledger.bench.rig;

import clickledger.bench.run.LoadReport;
import clickledger.bench.traffic.Scenario;
import clickledger.cli.Main;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.node.CreationOptions;
import clickledger.cli.node.Pointers;
import clickledger.cli.node.WarmStart;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.SettingText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the generator, and measures what the servers spend on it. */
@Command(
        name = "bench",
        sortOptions = false,
        description = {
            "Start a cluster, or take the one at --url, and measure it under load.",
            "The last line of the output is the result as JSON."
        })
public final class BenchCommand implements Main.Subcommand, Callable<Integer> {
    @Mixin
    LoadOptions load = new LoadOptions(1, Duration.ofSeconds(30), 100);

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start (3; 1 for aged).")
    @Nullable
    Integer nodeCount;

    @Option(names = "--days", paramLabel = "N", description = "For aged: the old cluster's age (${DEFAULT-VALUE}).")
    int days = 1826;

    @Option(names = "--cores", paramLabel = "LIST", description = "The nodes' cores, as for taskset (all).")
    @Nullable
    String cores;

    @Option(names = "--divide-cores", description = "Give each node its own share of --cores, as on separate machines.")
    boolean divideCores;

    @Option(names = "--generator-cores", paramLabel = "LIST", description = "The generator's cores (all).")
    @Nullable
    String generatorCores;

    @Option(names = "--tls", description = "Use TLS for clients and between nodes, as on separate machines.")
    boolean tls;

    @Option(names = "--jvm", paramLabel = "OPTION", description = "A further JVM option for the nodes.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--max-disk",
            paramLabel = "SIZE",
            description = "End the load early when the data is this large, such as 20g (half of the free space).")
    @Nullable
    String maxDisk;

    @Mixin
    CreationOptions creation = new CreationOptions();

    @Mixin
    ScratchCluster.Options scratchOptions = new ScratchCluster.Options();

    @Mixin
    NodeFault fault = new NodeFault();

    @Mixin
    DayEnd dayEnd = new DayEnd();

    @Mixin
    ClusterOptions existing = new ClusterOptions();

    @Option(names = "--pids", split = ",", paramLabel = "PID", description = "With --url: the processes to measure.")
    List<Long> pids = new ArrayList<>();

    @Option(names = "--data", split = ",", paramLabel = "DIR", description = "With --url: the folders to measure.")
    List<Path> dataDirs = new ArrayList<>();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        if (divideCores && (cores == null || !cores.matches("\\d{1,5}(-\\d{1,5})?(,\\d{1,5}(-\\d{1,5})?)*"))) {
            throw new IllegalArgumentException("--divide-cores needs --cores, such as 0-19");
        }
        if (existing.given()) {
            if (fault.isGiven() || dayEnd.after != null || cores != null || tls || !creation.settings.isEmpty()) {
                throw new IllegalArgumentException(
                        "--fault, --zones, --round-trip, --seal-after, --cores, --tls and --set need a cluster that bench starts itself");
            }
            measure(existing, List.of(), Servers.of(pids, dataDirs), () -> CompletableFuture.completedFuture(null));
            return 0;
        }
        load.validate(manualClock() != null);
        if (fault.kind != null && generatorCores != null && cores == null) {
            throw new IllegalArgumentException("give --cores too, or a restarted node inherits --generator-cores");
        }
        if (WarmStart.ofThisInstallation(Pointers.COMPRESSED)
                .filter(WarmStart::exists)
                .isEmpty()) {
            output.progress("the nodes start cold; run clickledger prime first, as you would in production");
        }
        if (load.scenario == Scenario.AGED) {
            compareAges();
            return 0;
        }
        List<String> zones = fault.network.zoneNames();
        int nodes = Objects.requireNonNullElse(nodeCount, zones.isEmpty() ? 3 : zones.size());
        if ((dayEnd.after != null || !zones.isEmpty()) && manualClock() != null) {
            throw new IllegalArgumentException("--seal-after and --zones need the real clock");
        }
        fault.validate(nodes, scratchOptions.keep);
        dayEnd.arrange(creation.settings);
        LocalCluster.Shape shape = new LocalCluster.Shape(nodes, manualClock(), creation.settings, tls, zones);
        try (ScratchCluster scratch = new ScratchCluster(scratchOptions, shape, launch())) {
            if (divideCores) {
                scratch.divide(Objects.requireNonNull(cores));
            }
            fault.network.prepare(scratch);
            LocalCluster cluster = scratch.start();
            output.progress("started %d nodes in %s", nodes, cluster.directory());
            if (scratchOptions.keep) {
                output.progress("%s", scratch.describe());
            }
            dataDirs = List.of(cluster.directory());
            CompletableFuture<?> sealed = dayEnd.watch(ClusterOptions.of(cluster.directory()), output);
            measure(
                    ClusterOptions.of(cluster.directory()),
                    fault.network.places(cluster),
                    Servers.of(cluster),
                    () -> fault.schedule(scratch, cluster, output));
            sealed.join();
            scratch.succeeded();
        }
        return 0;
    }

    private void compareAges() throws IOException {
        if (fault.isGiven()
                || dayEnd.after != null
                || tls
                || divideCores
                || scratchOptions.keep
                || creation.manualClock != null) {
            throw new IllegalArgumentException(
                    "aged takes no --fault, --zones, --round-trip, --seal-after, --tls, --divide-cores, --keep or --manual-clock");
        }
        if (days < 1) {
            throw new IllegalArgumentException("--days must be at least 1");
        }
        if (generatorCores != null && cores == null) {
            throw new IllegalArgumentException("give --cores too, or a restarted node inherits --generator-cores");
        }
        if (generatorCores != null) {
            Processes.pinThisProcess(generatorCores);
        }
        load.checkedAdvertisers = Math.min(load.checkedAdvertisers, AgedBench.CHECKED_ADVERTISERS);
        load.rate = Objects.requireNonNullElse(load.rate, AgedBench.RATE);
        int nodes = Objects.requireNonNullElse(nodeCount, 1);
        new AgedBench(
                        age -> new AgedCluster(age, nodes, creation.settings, scratchOptions.place, launch()),
                        load,
                        output)
                .run(days, creation.settings.containsKey(Setting.OFFLOAD_URL.name()));
    }

    /** The nodes take their heaps at once, as on machines of their own. */
    private Launch launch() {
        Launch launch = Launch.PLAIN.with(List.of("-XX:+AlwaysPreTouch")).with(jvmOptions);
        return cores == null ? launch : launch.onCores(cores);
    }

    private @Nullable Instant manualClock() {
        boolean implied = creation.manualClock == null && load.scenario != null && load.scenario.spansDays();
        return implied ? Instant.now().truncatedTo(ChronoUnit.DAYS) : creation.manualClock;
    }

    private void measure(
            ClusterOptions address,
            List<Network.Place> places,
            Servers servers,
            Supplier<CompletableFuture<@Nullable Double>> faults)
            throws IOException {
        if (generatorCores != null) {
            Processes.pinThisProcess(generatorCores);
        }
        CompletableFuture<Boolean> faultIsDue = new CompletableFuture<>();
        CompletableFuture<@Nullable Double> recoverySeconds = faultIsDue.thenCompose(_ -> faults.get());
        BenchWatch watch = new BenchWatch(
                servers,
                maxDiskBytes(),
                progress -> {
                    if (fault.isDue(progress, load.warmUp)) {
                        faultIsDue.complete(true);
                    }
                },
                output);
        ShardWatch shards = new ShardWatch();
        LoadReport report;
        try (ClickLedgerClient client =
                load.scenario == Scenario.VIRAL_AD ? address.client().open() : null) {
            report = load.run(address, places, client == null ? watch : shards.before(watch, client));
        }
        BenchWatch.Usage usage = watch.usage();
        Long offered = report.manualClock() ? null : Math.round(load.peak());
        BenchResult result = BenchResult.of(offered, report, usage, servers.diskBytes(), recoverySeconds.join());
        if (!output.json()) {
            new ReportPrinter(output).print(report);
            print(result);
        }
        shards.print(output);
        output.printJson(result);
        ReportPrinter.requireExact(report);
    }

    private long maxDiskBytes() throws IOException {
        if (maxDisk != null) {
            return SettingText.bytes(maxDisk);
        }
        return dataDirs.isEmpty()
                ? Long.MAX_VALUE
                : Files.getFileStore(dataDirs.getFirst()).getUsableSpace() / 2;
    }

    private void print(BenchResult result) {
        if (result.offeredPerSecond() != null) {
            output.line(
                    "sustained      %s: %,d of %,d attempts/s%s",
                    Boolean.TRUE.equals(result.sustained()) ? "yes" : "NO",
                    result.confirmedPerSecond(),
                    result.offeredPerSecond(),
                    Boolean.TRUE.equals(result.withinLimits()) ? ", within the latency limits" : "");
        }
        if (result.cpuUsPerAttempt() != null) {
            output.line(
                    "CPU            %.2f us an attempt; cores used by the servers %s, by the generator %.2f",
                    result.cpuUsPerAttempt(), result.serverCores(), result.generatorCores());
        }
        if (result.diskBytesPerClick() != null) {
            output.line(
                    "disk           %.1f bytes a click over all nodes, with %,d clicks%s",
                    result.diskBytesPerClick(),
                    result.clicks(),
                    result.stoppedForDisk() ? "; the load ended early at --max-disk" : "");
        }
        if (result.recoverySeconds() != null) {
            output.line("recovery       %s", fault.recovered(result.recoverySeconds()));
        }
    }
}
