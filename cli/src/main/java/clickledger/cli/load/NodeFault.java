package clickledger.cli.load;

import clickledger.cli.api.DurationConverter;
import clickledger.cli.api.Output;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.local.Polling;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** One node's failure and return during a benchmark. */
final class NodeFault {
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(10);

    enum Kind {
        KILL,
        PAUSE,
        /** Killed, and restarted with an empty disk. */
        WIPE
    }

    @Option(names = "--fault", paramLabel = "KIND", description = "kill, pause or wipe one node, and bring it back.")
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
            description = "How long it stays away (20s).")
    Duration length = Duration.ofSeconds(20);

    /** Gives the seconds from the node's return until it was ready, or null if no fault was asked for. */
    CompletableFuture<@Nullable Double> schedule(ScratchCluster scratch, LocalCluster cluster, Output output) {
        Kind chosen = kind;
        if (chosen == null) {
            return CompletableFuture.completedFuture(null);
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

    private static void fail(Kind kind, LocalNode node) {
        switch (kind) {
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

    private static Executor after(Duration delay) {
        return CompletableFuture.delayedExecutor(
                delay.toMillis(),
                TimeUnit.MILLISECONDS,
                task -> Thread.ofPlatform().daemon().start(task));
    }
}
