package clickledger.cluster.host;

import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.machine.Steps;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the logs that a member's predecessors set aside, once its replica has caught up and the rows that only they hold are
 * rescued. No log is set aside while the member lives. It runs on the node's loop.
 */
final class RetiredLogWatch {
    private static final Logger LOG = LoggerFactory.getLogger(RetiredLogWatch.class);
    private static final long PAUSE_MS = 500;

    private final HostServices services;
    private final ReplicaKeeper keeper;
    private final Comparison comparison;
    private CompletableFuture<?> step = Steps.done();

    /** Null until it has looked. */
    private @Nullable Boolean mayHoldRows;

    private boolean dropped;

    RetiredLogWatch(HostServices services, ReplicaKeeper keeper) {
        this.services = services;
        this.keeper = keeper;
        comparison = Comparison.ofRetiredLogs(services, keeper.shard, keeper.rescue);
    }

    /** Whether all of theirs that the shard lacks is with the {@link Rescue}. */
    boolean isSettled() {
        return mayHoldRows != null && (!mayHoldRows || comparison.isDone());
    }

    void check(@Nullable ReplicaRun run) {
        if (dropped || !step.isDone()) {
            return;
        }
        if (mayHoldRows == null) {
            step = look().exceptionallyCompose(_ -> services.loop().after(PAUSE_MS));
        } else if (run != null && run.hasCaughtUp() && !isSettled()) {
            step = comparison
                    .goOn(services.catchUpPace().until(() -> !run.equals(keeper.run())))
                    .thenCompose(
                            _ -> isSettled() ? Steps.done() : services.loop().after(PAUSE_MS));
        } else if (run != null && run.hasCaughtUp()) {
            dropped = true;
            step = services.identity().dropRetiredLog(keeper.shard).exceptionally(failure -> {
                LOG.warn(
                        "{}: cannot delete its retired log: {}",
                        keeper.shard,
                        Refusal.unwrap(failure).toString());
                return Done.DONE;
            });
        }
    }

    private CompletableFuture<Done> look() {
        return services.loop()
                .blocking(new RetiredLogs(services.machine().data(), keeper.shard)::isEmpty)
                .thenCompose(none -> none ? CompletableFuture.completedFuture(false) : keeper.rescue.savesAnything())
                .thenApply(may -> {
                    mayHoldRows = may;
                    return Done.DONE;
                });
    }
}
