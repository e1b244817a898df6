package clickledger.cluster.identity;

import clickledger.cluster.log.Mark;
import clickledger.cluster.log.RaftLog;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loop's side of one shard's {@link ShardLogs}. Its steps take turns, so that none moves a folder that another reads. */
final class ReplicaLogs {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLogs.class);
    private static final long FIRST_LOOK_BACK_MS = 2000;
    private static final long MAX_LOOK_BACK_MS = 300_000;

    private final ShardLogs stored;
    private final Machine machine;
    private final NodeLoop loop;
    private final Vouching vouching;
    private final int segmentBytes;
    private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(Done.DONE);
    private @Nullable OpenLog current;
    private volatile boolean isStuck;

    interface Work {
        void run() throws IOException;
    }

    ReplicaLogs(ShardLogs stored, Machine machine, Vouching vouching, int segmentBytes) {
        this.stored = stored;
        this.machine = machine;
        this.vouching = vouching;
        this.segmentBytes = segmentBytes;
        loop = machine.loop();
    }

    static CompletableFuture<Done> blocking(NodeLoop loop, Work work) {
        return loop.blocking(() -> {
            work.run();
            return Done.DONE;
        });
    }

    CompletableFuture<RaftLog> open(Base checkpoint) {
        long newIncarnation = DiskIdentity.randomId(machine);
        return inTurn(() -> closeCurrent()
                .thenCompose(_ -> loop.blocking(() -> stored.open(checkpoint, newIncarnation, isStuck)))
                .thenApply(recovered -> {
                    OpenLog opened = new OpenLog(stored, recovered, vouching, machine, segmentBytes);
                    current = opened;
                    isStuck = false;
                    vouching.add(opened);
                    if (!recovered.namesSelf()) {
                        lookBack(opened, checkpoint, FIRST_LOOK_BACK_MS);
                    }
                    return opened.log;
                }));
    }

    CompletableFuture<Done> dropRetired() {
        return inTurn(() -> blocking(loop, stored::dropRetired));
    }

    CompletableFuture<Done> delete() {
        return inTurn(() -> closeCurrent().thenCompose(_ -> blocking(loop, stored::delete)));
    }

    CompletableFuture<Done> close() {
        return inTurn(this::closeCurrent);
    }

    /**
     * While no leader takes a newcomer in, its predecessor may be what the shard lacks for a majority. If that log has become
     * readable again, the newcomer's fails, and the next start prefers the old one.
     */
    private void lookBack(OpenLog newcomer, Base checkpoint, long delayMs) {
        Mark before = newcomer.log.runs().mark();
        loop.schedule(delayMs, () -> {
            if (newcomer.isClosed() || newcomer.isVoter()) {
                return;
            }
            lookBack(newcomer, checkpoint, Math.min(2 * delayMs, MAX_LOOK_BACK_MS));
            if (newcomer.log.runs().mark().equals(before)) {
                Futures.whenDone(
                        inTurn(() -> loop.blocking(() -> stored.findRetiredVoter(checkpoint))), (found, failure) -> {
                            if (failure != null) {
                                LOG.warn(
                                        "{} cannot read its retired logs: {}",
                                        stored.shard(),
                                        Refusal.unwrap(failure).toString());
                            } else if (found.isPresent() && !newcomer.isVoter()) {
                                isStuck = true;
                                newcomer.log.fail(new IOException("the log that was set aside is sound after all"));
                            }
                        });
            }
        });
    }

    private CompletableFuture<Done> closeCurrent() {
        return current == null ? CompletableFuture.completedFuture(Done.DONE) : current.log.close();
    }

    private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> outcome = lastStep.thenCompose(_ -> step.get());
        lastStep = outcome.handle((_, _) -> Done.DONE);
        return outcome;
    }
}
