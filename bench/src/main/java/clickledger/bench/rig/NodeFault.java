package clickledger.bench.rig;

import clickledger.bench.run.RunProgress;
import clickledger.bench.traffic.Scenario;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.DurationConverter;
import clickledger.cli.api.Output;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.local.Polling;
import clickledger.cli.status.Look;
import clickledger.client.ClickLedgerClient;
import clickledger.core.replica.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** What happens to the nodes during a benchmark: some fail and return or become slow, or all are restarted in turn. */
final class NodeFault {
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(10);
    private static final Duration AVOIDANCE_LIMIT = Duration.ofSeconds(20);

    /** How long a slow node may be felt. That time is not measured. */
    private static final Duration TIME_TO_AVOID = Duration.ofSeconds(5);

    enum Kind {
        KILL,
        PAUSE,
        /** Killed, and restarted with an empty disk. */
        WIPE,
        /** Each node in turn gets SIGTERM and is started again, the next a while after the cluster is healthy. */
        ROLL,
        // These make a node slow for the rest of the run.
        DELAY,
        LOSS,
        SLOW_DISK,
        STOP_AND_GO,
        STARVE;

        boolean slows() {
            return compareTo(ROLL) > 0;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    @Option(
            names = "--fault",
            paramLabel = "KIND",
            description = {
                "kill, pause or wipe nodes, and bring them back; or roll: restart every node in turn.",
                "Or slow nodes down, from 5 s before the warm-up ends: delay, loss, slow-disk, stop-and-go or starve."
            })
    @Nullable
    Kind kind;

    @Option(names = "--fault-node", split = ",", paramLabel = "ID", description = "Which nodes (2).")
    List<Integer> nodeIds = List.of(2);

    @Option(
            names = "--fault-at",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long after the warm-up, in real time (10s).")
    Duration at = Duration.ofSeconds(10);

    @Option(
            names = "--fault-for",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long it stays away; with roll, the pause between nodes (20s).")
    Duration length = Duration.ofSeconds(20);

    @Option(names = "--fault-early", description = "Begin 5 s before the warm-up ends, to measure only what follows.")
    boolean early;

    @Mixin
    Network network = new Network();

    void validate(int nodes, boolean keepsCluster) {
        if (kind != null && kind != Kind.ROLL && nodeIds.stream().anyMatch(id -> id < 1 || id > nodes)) {
            throw new IllegalArgumentException("--fault-node must be from 1 to " + nodes);
        }
        if (kind != null && kind.slows() && keepsCluster) {
            throw new IllegalArgumentException("--fault " + kind + " never ends, so it takes no --keep");
        }
        network.plan(nodes, kind == Kind.DELAY || kind == Kind.LOSS ? nodeIds : List.of(), keepsCluster);
    }

    boolean isGiven() {
        return kind != null || network.isGiven();
    }

    /** Whether it is time to call {@link #schedule}. */
    boolean isDue(RunProgress progress, Duration warmUp) {
        return !progress.phase().equals(Scenario.WARM_UP)
                || (beginsEarly()
                        && progress.offsetMs() >= warmUp.minus(TIME_TO_AVOID).toMillis());
    }

    /** Gives the seconds until the nodes were ready after their return, or were avoided. Null if neither happened. */
    CompletableFuture<@Nullable Double> schedule(ScratchCluster scratch, LocalCluster cluster, Output output) {
        return network.scheduleFaults(delay(), length, output)
                .thenCombine(failNodes(scratch, cluster, output), (_, seconds) -> seconds);
    }

    private CompletableFuture<@Nullable Double> failNodes(ScratchCluster scratch, LocalCluster cluster, Output output) {
        Kind chosen = kind;
        if (chosen == null) {
            return CompletableFuture.completedFuture(null);
        }
        if (chosen == Kind.ROLL) {
            return CompletableFuture.supplyAsync(() -> roll(scratch, cluster, output), after(delay()));
        }
        List<LocalNode> nodes = nodeIds.stream().distinct().map(cluster::node).toList();
        CompletableFuture<?> struck = Futures.each(
                nodes,
                node -> CompletableFuture.supplyAsync(
                        () -> {
                            output.progress("%s node %d", chosen, node.id());
                            fail(chosen, node);
                            return node;
                        },
                        after(delay())));
        if (chosen.slows()) {
            return struck.thenApplyAsync(_ -> secondsUntilAvoided(cluster, output), after(Duration.ZERO));
        }
        return struck.thenCompose(_ -> Futures.each(
                        nodes,
                        node -> CompletableFuture.supplyAsync(
                                () -> {
                                    output.progress("bringing node %d back", node.id());
                                    return recover(chosen, node, scratch);
                                },
                                after(length))))
                .thenApply(Collections::max);
    }

    /** What {@link #schedule} has timed. */
    String recovered(double seconds) {
        String time = String.format(Locale.ROOT, "%.1f s", seconds);
        String who = kind == Kind.ROLL || nodeIds.size() > 1 ? "the slowest node" : "node " + nodeIds.getFirst();
        if (kind != null && kind.slows()) {
            return who + " was avoided and led nothing after " + time;
        }
        return who + (kind == Kind.ROLL ? " had caught up " : " was ready ") + time + " after its return";
    }

    private boolean beginsEarly() {
        return early || (kind != null && kind.slows());
    }

    private Duration delay() {
        return beginsEarly() ? Duration.ZERO : at;
    }

    private @Nullable Double secondsUntilAvoided(LocalCluster cluster, Output output) {
        long startNs = System.nanoTime();
        try (ClickLedgerClient client =
                ClusterOptions.of(cluster.directory()).client().open()) {
            if (!Polling.until(AVOIDANCE_LIMIT, () -> tellsOfAvoidance(client.get("/v1/status"), output))) {
                output.progress("not avoided within %d s", AVOIDANCE_LIMIT.toSeconds());
                return null;
            }
            return (System.nanoTime() - startNs) / 1e9;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean tellsOfAvoidance(JsonNode status, Output output) {
        boolean avoided = isAvoided(status);
        if (avoided) {
            status.findValuesAsString("detail").forEach(why -> output.progress("avoided: %s", why));
        }
        return avoided;
    }

    private boolean isAvoided(JsonNode status) {
        return status.get("nodes")
                        .valueStream()
                        .allMatch(node -> node.hasNonNull("avoided")
                                || !nodeIds.contains(node.get("id").intValue()))
                && status.get("shards")
                        .valueStream()
                        .noneMatch(
                                shard -> nodeIds.contains(shard.path("leader").intValue(0)));
    }

    private double roll(ScratchCluster scratch, LocalCluster cluster, Output output) {
        double slowestSeconds = 0;
        Duration pause = Duration.ZERO;
        try (ClickLedgerClient client =
                ClusterOptions.of(cluster.directory()).client().open()) {
            for (LocalNode node : cluster.nodes()) {
                Thread.sleep(pause);
                pause = length;
                output.progress("restarting node %d", node.id());
                fail(Kind.ROLL, node);
                long startNs = System.nanoTime();
                recover(Kind.ROLL, node, scratch);
                if (!Polling.until(RECOVERY_LIMIT, () -> Look.at(client).problem() == null)) {
                    throw new IllegalStateException(
                            "after a restart the cluster is " + Look.at(client).problem());
                }
                slowestSeconds = Math.max(slowestSeconds, (System.nanoTime() - startNs) / 1e9);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new CompletionException(e);
        }
        output.progress("every node has been restarted");
        return slowestSeconds;
    }

    private void fail(Kind kind, LocalNode node) {
        switch (kind) {
            case ROLL -> node.stop();
            case PAUSE -> Processes.signal(node.process().orElseThrow(), "STOP");
            case KILL -> node.kill();
            case DELAY ->
                network.impair(node.id(), new LinkQuality(Duration.ofMillis(50).toNanos(), 0, 0));
            case LOSS -> network.impair(node.id(), LinkQuality.losing(0.02));
            case SLOW_DISK -> Handicaps.delayEachSyncBy50Ms(node.process().orElseThrow());
            case STOP_AND_GO -> Handicaps.stopFor200MsInEvery300(node.process().orElseThrow());
            case STARVE -> Handicaps.starve(node.process().orElseThrow());
            case WIPE -> {
                node.kill();
                ScratchCluster.delete(node.dataDir());
            }
        }
    }

    private static double recover(Kind kind, LocalNode node, ScratchCluster scratch) {
        long startNs = System.nanoTime();
        if (kind == Kind.PAUSE) {
            Processes.signal(node.process().orElseThrow(), "CONT");
        } else {
            scratch.restart(node.id());
        }
        Polling.until(RECOVERY_LIMIT, () -> node.process().isEmpty() || LocalCluster.isReady(node));
        double seconds = (System.nanoTime() - startNs) / 1e9;
        if (node.process().isEmpty() || seconds >= RECOVERY_LIMIT.toSeconds()) {
            throw new IllegalStateException("node " + node.id() + " did not come back; see " + node.logFile());
        }
        return seconds;
    }

    /** Runs a task later, on a thread of its own. */
    static Executor after(Duration delay) {
        return CompletableFuture.delayedExecutor(
                delay.toMillis(),
                TimeUnit.MILLISECONDS,
                task -> Thread.ofPlatform().name("bench-timer").daemon().start(task));
    }
}
