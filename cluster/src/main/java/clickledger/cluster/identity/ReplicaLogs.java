package clickledger.cluster.identity;

import clickledger.cluster.log.LogLayout;
import clickledger.cluster.log.Mark;
import clickledger.cluster.log.RaftLog;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.OptionalLong;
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
    private static final long SEARCH_PAUSE_MS = 5000;

    private final ShardLogs stored;
    private final Machine machine;
    private final NodeLoop loop;
    private final Vouching vouching;
    private final LogLayout layout;
    private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(Done.DONE);
    private @Nullable OpenLog current;
    private volatile boolean isStuck;
    private OptionalLong missed = OptionalLong.empty();
    private long nextSearchMs = Long.MIN_VALUE;

    interface Work {
        void run() throws IOException;
    }

    ReplicaLogs(ShardLogs stored, Machine machine, Vouching vouching, LogLayout layout) {
        this.stored = stored;
        this.machine = machine;
        this.vouching = vouching;
        this.layout = layout;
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
        long run = DiskIdentity.randomId(machine);
        return inTurn(() -> closeCurrent()
                .thenCompose(_ -> bringBackMissed(checkpoint))
                .thenCompose(_ -> loop.blocking(() -> stored.open(checkpoint, newIncarnation, run, isStuck)))
                .thenApply(recovered -> {
                    OpenLog opened = new OpenLog(stored, recovered, vouching, machine, layout);
                    current = opened;
                    isStuck = false;
                    vouching.add(opened);
                    if (!recovered.log().namesSelf()) {
                        lookBack(opened, checkpoint, FIRST_LOOK_BACK_MS);
                    } else {
                        opened.onMissed(incarnation -> lookFor(incarnation, opened, checkpoint));
                    }
                    return opened.log;
                }));
    }

    /** See {@link DiskIdentity#recall}. */
    void recall(long incarnation) {
        if (current != null) {
            lookFor(incarnation, current, Base.EMPTY);
        }
    }

    CompletableFuture<Done> dropRetired(RetiredLogs.Taker taker) {
        return inTurn(() -> blocking(loop, () -> stored.dropRetired(taker)));
    }

    CompletableFuture<Done> delete(RetiredLogs.Taker taker) {
        return inTurn(() -> closeCurrent().thenCompose(_ -> blocking(loop, () -> stored.delete(taker))));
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
                                warnUnreadable(failure);
                            } else if (found.isPresent() && !newcomer.isVoter()) {
                                isStuck = true;
                                newcomer.log.fail(new IOException("the log that was set aside is sound after all"));
                            }
                        });
            }
        });
    }

    /** A newcomer that gave way to the old log may have been a voter without knowing it. Then only its vote counts. */
    private void lookFor(long incarnation, OpenLog old, Base checkpoint) {
        if (loop.elapsedMs() < nextSearchMs) {
            return;
        }
        nextSearchMs = Long.MAX_VALUE;
        Futures.whenDone(
                inTurn(() -> loop.blocking(() -> stored.findRetiredNewcomer(incarnation, checkpoint))),
                (found, failure) -> {
                    nextSearchMs = loop.elapsedMs() + SEARCH_PAUSE_MS;
                    if (failure != null) {
                        warnUnreadable(failure);
                    } else if (found.isPresent() && !old.isClosed()) {
                        missed = OptionalLong.of(incarnation);
                        old.log.fail(new IOException("the others count on the log that was set aside"));
                    }
                });
    }

    private CompletableFuture<Done> bringBackMissed(Base checkpoint) {
        OptionalLong wanted = missed;
        missed = OptionalLong.empty();
        return wanted.isEmpty()
                ? CompletableFuture.completedFuture(Done.DONE)
                : blocking(loop, () -> stored.bringBackNewcomer(wanted.getAsLong(), checkpoint));
    }

    private void warnUnreadable(Throwable failure) {
        LOG.warn(
                "{} cannot read its retired logs: {}",
                stored.shard(),
                Refusal.unwrap(failure).toString());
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
