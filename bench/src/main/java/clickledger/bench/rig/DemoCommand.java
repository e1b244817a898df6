package clickledger.bench.rig;

import clickledger.bench.run.LoadReport;
import clickledger.bench.run.RunProgress;
import clickledger.cli.Main;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The whole system in a few minutes: a day of traffic, a killed node, a seal and an invoice. */
@Command(
        name = "demo",
        description = "Start three nodes, replay a day, kill a node on the way, seal, and check every total.")
public final class DemoCommand implements Main.Subcommand, Callable<Integer> {
    private static final LocalDate DAY = LocalDate.of(2027, 1, 5);
    private static final double SCALE = 0.001;
    private static final int REQUEST_SIZE = 500;
    private static final int NODES = 3;
    private static final int FEW_CORES = 4;
    private static final int VICTIM = 2;
    private static final Duration KILLED_AT = Duration.ofHours(10);
    private static final Duration RESTARTED_AT = Duration.ofHours(14);

    @Mixin
    ScratchCluster.Options scratchOptions = new ScratchCluster.Options();

    @Mixin
    Output output = new Output();

    /** The address, token and folder are given only if the cluster is kept. */
    record Result(
            LoadReport load,
            Showcase showcase,
            @Nullable String url,
            @Nullable String token,
            @Nullable String dir) {}

    @Override
    public Integer call() throws IOException {
        Instant midnight = DAY.atStartOfDay(ZoneOffset.UTC).toInstant();
        LocalCluster.Shape shape = new LocalCluster.Shape(NODES, midnight, Map.of());
        try (ScratchCluster scratch = new ScratchCluster(scratchOptions, shape, launch())) {
            output.progress("starting %d nodes", NODES);
            LocalCluster cluster = scratch.start();
            ClusterOptions address = ClusterOptions.of(cluster.directory());
            output.progress("replaying %s at one thousandth of full scale, in %s", DAY, cluster.directory());
            LoadOptions load = new LoadOptions(SCALE, Duration.ZERO, 0);
            load.requestSize = REQUEST_SIZE;
            LoadReport report = load.run(address, new Story(scratch, cluster));
            cluster.awaitReady();
            Showcase showcase;
            try (ClickLedgerClient client = address.client().open()) {
                showcase = Showcase.read(client, DAY);
            }
            Result result = scratchOptions.keep
                    ? new Result(
                            report,
                            showcase,
                            cluster.urls().getFirst(),
                            cluster.token(),
                            cluster.directory().toString())
                    : new Result(report, showcase, null, null, null);
            output.report(result, this::print);
            if (scratchOptions.keep && !output.json()) {
                output.line("%n%s", scratch.describe());
            }
            ReportPrinter.requireExact(report);
            scratch.succeeded();
        }
        return 0;
    }

    private static Launch launch() {
        return Runtime.getRuntime().availableProcessors() > FEW_CORES ? Launch.PLAIN : Launch.BRIEF;
    }

    private void print(Result result) {
        result.showcase.print(output);
        LoadReport.Confirmed confirmed = result.load.confirmed();
        output.line(
                "%n%,d attempts carried %,d distinct clicks, and %,d verdicts followed. Net of voids:",
                confirmed.attempts(), result.load.clicks(), confirmed.verdicts());
        new ReportPrinter(output).printCheck(result.load.check());
    }

    /** Shows progress, and kills and restarts a node. */
    private final class Story implements RunProgress.Listener {
        private static final long KILL_DELAY_MS = 20;

        private final ProgressPrinter printer = new ProgressPrinter(output, Duration.ofSeconds(3), () -> "");
        private final ScratchCluster scratch;
        private final LocalCluster cluster;
        private CompletableFuture<Void> kill = CompletableFuture.completedFuture(null);

        Story(ScratchCluster scratch, LocalCluster cluster) {
            this.scratch = scratch;
            this.cluster = cluster;
        }

        @Override
        public boolean advanced(RunProgress progress) {
            if (progress.offsetMs() == KILLED_AT.toMillis()) {
                output.progress("killing node %d with SIGKILL", VICTIM);
                // Progress is reported between steps. A moment later, requests are under way.
                kill = CompletableFuture.runAsync(
                        cluster.node(VICTIM)::kill, NodeFault.after(Duration.ofMillis(KILL_DELAY_MS)));
            } else if (progress.offsetMs() == RESTARTED_AT.toMillis()) {
                kill.join();
                output.progress("restarting node %d", VICTIM);
                scratch.restart(VICTIM);
            }
            return printer.advanced(progress);
        }

        @Override
        public void began(RunProgress.Step step) {
            printer.began(step);
        }
    }
}
