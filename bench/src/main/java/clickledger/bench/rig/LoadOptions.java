package clickledger.bench.rig;

import clickledger.bench.run.LoadPlan;
import clickledger.bench.run.LoadReport;
import clickledger.bench.run.LoadRun;
import clickledger.bench.run.Origin;
import clickledger.bench.run.RunProgress;
import clickledger.bench.run.Target;
import clickledger.bench.traffic.Mix;
import clickledger.bench.traffic.Numbering;
import clickledger.bench.traffic.Population;
import clickledger.bench.traffic.RequestShape;
import clickledger.bench.traffic.Scenario;
import clickledger.bench.traffic.Schedule;
import clickledger.bench.traffic.Stretch;
import clickledger.bench.traffic.TrafficFormat;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.DurationConverter;
import clickledger.cli.node.CreationOptions;
import clickledger.client.ClickLedgerClient;
import clickledger.client.ClientOptions;
import clickledger.core.model.Partitions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The generator's options, and a run with them. A command sets its own defaults before they are parsed. */
final class LoadOptions {
    private static final double PEAK_AT_FULL_SCALE = 250_000;
    private static final int PLAIN_REQUEST_SIZE = 100;
    private static final int USUAL_MAX_CONNECTIONS = 3_072;
    private static final double SECONDS_UNDER_WAY = 0.3;
    private static final int READ_CONNECTIONS = 512;
    private static final int SPARE_FILES = 256;
    private static final int MAX_BUFFER_MIB = 2_047;
    private static final Duration MAX_HISTORY_RUN = Duration.ofMinutes(50);
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(3);

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description = "One of ${COMPLETION-CANDIDATES} (steady; on a manual clock, day).")
    @Nullable
    Scenario scenario;

    @Option(
            names = "--scale",
            paramLabel = "X",
            description = "Multiplies the rate, the 400,000 advertisers and the 3 million ads (${DEFAULT-VALUE}).")
    double scale;

    @Option(names = "--rate", paramLabel = "N", description = "Attempts a second at the peak (250,000 times scale).")
    @Nullable
    Double rate;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "Such as 90s or 10m (the scenario's own; 1m for steady).")
    @Nullable
    Duration duration;

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "On the real clock, ramp up for this long first.")
    Duration warmUp;

    @Option(
            names = "--history",
            paramLabel = "N",
            description = "On the real clock, end the warm-up with N attempts that fill the last 23 hours (0).")
    long history;

    @Option(
            names = "--history-rate",
            paramLabel = "N",
            description = "Attempts a second for --history (twice the peak).")
    @Nullable
    Double historyRate;

    @Option(names = "--seed", paramLabel = "N", description = "From 1 (the lowest that this cluster has not seen).")
    @Nullable
    Long seed;

    @Option(
            names = "--start",
            paramLabel = "TIME",
            converter = CreationOptions.TimeConverter.class,
            description = "The first event time. A future one is waited for, and a past one replays.")
    @Nullable
    Instant start;

    @Option(names = "--skew", paramLabel = "S", description = "The Zipf exponent of the ads; 0 is flat (1).")
    double skew = 1;

    @Mixin
    MixOptions mix = new MixOptions();

    @Option(names = "--ids", paramLabel = "SHAPE", description = "uuid (the default), long or sequential.")
    TrafficFormat.Ids ids = TrafficFormat.DEFAULT.ids();

    @Option(names = "--times", paramLabel = "FORM", description = "epoch (the default) or rfc3339.")
    TrafficFormat.Times times = TrafficFormat.DEFAULT.times();

    @Option(names = "--sources", paramLabel = "SHAPE", description = "short (the default) or long.")
    TrafficFormat.Sources sources = TrafficFormat.DEFAULT.sources();

    @Option(
            names = "--ad-ids",
            paramLabel = "SHAPE",
            description = "The ids of ads and advertisers: dense (the default), or random over 63 bits.")
    Numbering numbering = Numbering.DENSE;

    @Option(
            names = "--request-size",
            paramLabel = "N",
            description = "Attempts in a request (100; with --routing, as the Java client batches).")
    @Nullable
    Integer requestSize;

    @Option(
            names = "--routing",
            description =
                    "Send and read as the Java client does: to each id's leader, past slow nodes. Each click is timed by itself.")
    boolean routing;

    @Option(
            names = "--packed",
            negatable = true,
            description =
                    "Send attempts packed, as the Java client does, or as JSON. --routing packs, unless --times is rfc3339.")
    @Nullable
    Boolean packed;

    @Option(
            names = "--senders",
            paramLabel = "N",
            description = "With --routing, batch as N programs would that share this part's attempts (one a thread).")
    int senders = 1;

    @Option(names = "--mixed-sizes", description = "Requests hold from one attempt up, and --request-size on average.")
    boolean mixedSizes;

    @Option(
            names = "--uneven",
            description = "On the real clock, requests come at random moments, at the same mean rate.")
    boolean uneven;

    @Option(
            names = "--buffer",
            paramLabel = "MIB",
            description = "On the real clock, sending waits while this much is unconfirmed (${DEFAULT-VALUE}).")
    int bufferMib = 256;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Use exactly this many, in turn (as needed, up to 3,072 or 0.3 s of requests).")
    @Nullable
    Integer connections;

    @Option(names = "--reads", paramLabel = "N", description = "Dashboard reads a second (${DEFAULT-VALUE}).")
    int reads;

    @Option(names = "--threads", paramLabel = "N", description = "Sending threads, and as many for I/O (by the rate).")
    @Nullable
    Integer threads;

    @Option(names = "--part", paramLabel = "K", description = "This process's number among the --parts (1).")
    int part = 1;

    @Option(
            names = "--parts",
            paramLabel = "N",
            description = "How many processes share the traffic. Give all the same options, --seed and --start.")
    int parts = 1;

    @Option(
            names = "--check",
            paramLabel = "N",
            description = "Compare the totals of about N advertisers; 0 checks nothing (all).")
    int checkedAdvertisers = Integer.MAX_VALUE;

    @Option(
            names = "--clicks-only",
            description = "No verdicts, reads or checks, for any server that takes POST /v1/clicks.")
    boolean clicksOnly;

    LoadOptions(double scale, Duration warmUp, int reads) {
        this.scale = scale;
        this.warmUp = warmUp;
        this.reads = reads;
    }

    double peak() {
        return rate == null ? PEAK_AT_FULL_SCALE * scale : rate;
    }

    /** Refuses options that can't work, before a cluster is started for them. */
    void validate(boolean manualClock) {
        plan(manualClock, () -> Partitions.COUNT);
    }

    LoadReport run(ClusterOptions cluster, RunProgress.Listener listener) throws IOException {
        return run(cluster, List.of(), listener);
    }

    /** Each of the places sends a share of the traffic. Without any, all comes from here. */
    LoadReport run(ClusterOptions cluster, List<Network.Place> places, RunProgress.Listener listener)
            throws IOException {
        if (clicksOnly && !places.isEmpty()) {
            throw new IllegalArgumentException("--clicks-only takes no --zones");
        }
        if (scenario == Scenario.AGED) {
            throw new IllegalArgumentException(
                    "the scenario " + scenario + " needs the clusters that bench makes itself");
        }
        ProductionGuard.check(cluster, clicksOnly);
        if (clicksOnly) {
            LoadPlan plan = plan(false, () -> {
                throw new IllegalArgumentException("--clicks-only knows no shards");
            });
            try (ClickLedgerClient writer = writer(cluster, false).open()) {
                return new LoadRun(List.of(new Origin(writer, writer)), plan, listener).sendOnly();
            }
        }
        try (ClickLedgerClient reader = reader(cluster).open()) {
            Target target = new Target(reader);
            LoadPlan plan = plan(target.manualClock(), target::clickShards);
            if (!places.isEmpty()) {
                return runFrom(places, cluster, target, plan, listener);
            }
            try (ClickLedgerClient writer =
                    writer(cluster, target.manualClock()).open()) {
                return new LoadRun(List.of(new Origin(writer, reader)), plan, listener).against(target);
            }
        }
    }

    private LoadReport runFrom(
            List<Network.Place> places,
            ClusterOptions cluster,
            Target target,
            LoadPlan plan,
            RunProgress.Listener listener)
            throws IOException {
        List<Origin> origins = new ArrayList<>();
        try {
            for (Network.Place place : places) {
                ClusterOptions seen = routing
                        ? cluster
                        : ClusterOptions.of(cluster.directory().orElseThrow(), place.urls());
                ClientOptions writer = writer(seen, false);
                ClientOptions reader = reader(seen);
                // A client's threads are where the thread that opened it is.
                origins.add(CompletableFuture.supplyAsync(
                                () -> {
                                    place.enter().run();
                                    return new Origin(place.zone(), place.enter(), writer.open(), reader.open());
                                },
                                task -> Thread.ofPlatform().start(task))
                        .join());
            }
            return new LoadRun(origins, plan, listener).against(target);
        } finally {
            for (Origin origin : origins) {
                origin.writer().close();
                origin.reader().close();
            }
        }
    }

    /** As on the real clock, against a cluster whose manual clock stands still. */
    LoadReport runInRealTime(ClusterOptions cluster, RunProgress.Listener listener) throws IOException {
        try (ClickLedgerClient reader = reader(cluster).open();
                ClickLedgerClient writer = writer(cluster, false).open()) {
            Target target = new Target(reader);
            return new LoadRun(List.of(new Origin(writer, reader)), plan(false, target::clickShards), listener)
                    .inRealTime(target);
        }
    }

    private LoadPlan plan(boolean manualClock, IntSupplier clickShards) {
        Scenario chosen = scenario != null ? scenario : manualClock ? Scenario.DAY : Scenario.STEADY;
        if (chosen == Scenario.OLD_VERDICTS && !manualClock) {
            throw new IllegalArgumentException("the scenario " + chosen + " needs a cluster with a manual clock");
        }
        if (bufferMib < 1 || bufferMib > MAX_BUFFER_MIB) {
            throw new IllegalArgumentException("--buffer must be from 1 to " + MAX_BUFFER_MIB + " MiB");
        }
        Duration length = duration == null ? chosen.defaultDuration() : duration;
        Mix made = clicksOnly ? mix.mix(peak(), clickShards).withVoided(0) : mix.mix(peak(), clickShards);
        List<Stretch> stretches = new ArrayList<>(manualClock ? List.of() : Scenario.warmUp(peak(), warmUp, made));
        if (history > 0) {
            stretches.addAll(Scenario.history(history, historyRate == null ? 2 * peak() : historyRate, peak(), made));
        }
        stretches.addAll(chosen.stretches(peak(), length, made, clickShards));
        if (history > 0 && (manualClock || new Schedule(stretches).durationMs() > MAX_HISTORY_RUN.toMillis())) {
            throw new IllegalArgumentException(
                    "--history needs the real clock, and a run of at most " + MAX_HISTORY_RUN.toMinutes() + " min");
        }
        return new LoadPlan(
                seed,
                start,
                Population.atScale(scale, skew, numbering),
                new Schedule(stretches),
                chosen.voidDelaysMs(length),
                new LoadPlan.Sending(
                        new TrafficFormat(ids, times, sources),
                        new RequestShape(requestSize(), mixedSizes, uneven),
                        routing,
                        packed != null ? packed : routing && times == TrafficFormat.Times.EPOCH,
                        senders,
                        sendingThreads(manualClock),
                        part - 1,
                        parts),
                reads,
                checkedAdvertisers);
    }

    private int requestSize() {
        return requestSize != null ? requestSize : routing ? ClientOptions.DEFAULT_BATCH_ITEMS : PLAIN_REQUEST_SIZE;
    }

    private ClientOptions reader(ClusterOptions cluster) throws IOException {
        return cluster.client().routing(routing).connections(0, READ_CONNECTIONS);
    }

    private ClientOptions writer(ClusterOptions cluster, boolean manualClock) throws IOException {
        long possible = Processes.maxOpenFiles() - READ_CONNECTIONS - SPARE_FILES;
        int maxConnections = connections == null ? usualMaxConnections(possible) : connections;
        if (connections != null && connections > possible) {
            throw new IllegalArgumentException("the limit on open files allows " + possible
                    + " connections; raise it with ulimit -n, or share them among --parts");
        }
        // A manual clock is closed loop, and this buffer is its window: up to 200 requests of about 200 bytes a click.
        int widestBytes = Math.clamp(cluster.urls().size() * 3L, 16, 256) << 20;
        int bufferBytes = manualClock ? Math.clamp(200L * 200 * requestSize(), 1 << 20, widestBytes) : bufferMib << 20;
        ClientOptions client = cluster.client().routing(routing);
        if (requestSize != null || !routing) {
            client.batching(requestSize(), ClientOptions.DEFAULT_LINGER);
        }
        return client.ioThreads(ioThreads(manualClock))
                .connections(connections == null ? 0 : connections, maxConnections)
                .bufferBytes(bufferBytes)
                .writeTimeout(WRITE_TIMEOUT);
    }

    /** A connection carries one request at a time, so too few would cap the rate whenever answers are slow. */
    private int usualMaxConnections(long possible) {
        long wanted = Math.round(requestsPerSecond() * SECONDS_UNDER_WAY);
        return (int) Math.max(USUAL_MAX_CONNECTIONS, Math.min(wanted, possible));
    }

    /** At most. A small sender may make one for each attempt. */
    private double requestsPerSecond() {
        return peak() / parts / (senders > 1 ? 1 : requestSize());
    }

    /** A thread keeps time well up to about 1.5 million attempts or 100,000 requests a second. */
    private int sendingThreads(boolean manualClock) {
        return threads(manualClock, 1.5e6, 100e3, Runtime.getRuntime().availableProcessors() / 2);
    }

    /** Answers come in bursts, so a thread that is over half busy would add its own queue to the times. */
    private int ioThreads(boolean manualClock) {
        return threads(manualClock, 3e6, 15e3, Runtime.getRuntime().availableProcessors() - 1);
    }

    private int threads(boolean manualClock, double attemptsPerThread, double requestsPerThread, int most) {
        if (threads != null) {
            return threads;
        }
        double wanted = manualClock ? 2 : peak() / parts / attemptsPerThread + requestsPerSecond() / requestsPerThread;
        return Math.clamp((long) Math.ceil(wanted), 1, Math.max(1, most));
    }
}
