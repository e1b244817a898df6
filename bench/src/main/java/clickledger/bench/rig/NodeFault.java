package clickledger.bench.rig;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.DurationConverter;
import clickledger.cli.api.Output;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.local.Polling;
import clickledger.cli.status.Look;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What happens to the nodes during a benchmark: one fails and returns, or all are restarted in turn. */
final class NodeFault {
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(10);

    enum Kind {
        KILL,
        PAUSE,
        /** Killed, and restarted with an empty disk. */
        WIPE,
        /** Each node in turn gets SIGTERM and is started again, the next a while after the cluster is healthy. */
        ROLL
    }

    @Option(
            names = "--fault",
            paramLabel = "KIND",
            description = "kill, pause or wipe one node, and bring it back; or roll: restart every node in turn.")
    @Nullable
    Kind kind;

    @Option(names = "--fault-node", paramLabel = "ID", description = "Which node (2).")
    int nodeId = 2;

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

    /** Gives the seconds from the node's return until it was ready, or null if no fault was asked for. */
    CompletableFuture<@Nullable Double> schedule(ScratchCluster scratch, LocalCluster cluster, Output output) {
        Kind chosen = kind;
        if (chosen == null) {
            return CompletableFuture.completedFuture(null);
        }
        if (chosen == Kind.ROLL) {
            return CompletableFuture.supplyAsync(() -> roll(scratch, cluster, output), after(at));
        }
        LocalNode node = cluster.node(nodeId);
        return CompletableFuture.runAsync(
                        () -> {
                            output.progress("%s node %d", chosen.name().toLowerCase(Locale.ROOT), nodeId);
                            fail(chosen, node);
                        },
                        after(at))
                .thenApplyAsync(
                        _ -> {
                            output.progress("bringing node %d back", nodeId);
                            return recover(chosen, node, scratch);
                        },
                        after(length));
    }

    /** Whose recovery {@link #schedule} times. */
    String recovered() {
        return kind == Kind.ROLL ? "the slowest node had caught up" : "node " + nodeId + " was ready";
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

    private static void fail(Kind kind, LocalNode node) {
        switch (kind) {
            case ROLL -> node.stop();
            case PAUSE -> Processes.signal(node.process().orElseThrow(), "STOP");
            case KILL -> node.kill();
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
