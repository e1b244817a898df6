package clickledger.cluster.group;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.raft.Base;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.Raft;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's appends from the core while the replica has a backlog, so that a slow majority slows the leader, and until the
 * entries that they would replace may go. It runs on the node's loop.
 */
final class DeferredAppends {
    private static final int MAX_WAITING = 1024;

    private record Waiting(MemberId from, long run, Message.Append append) {}

    private record Drop(long firstIndex, Base last, CompletableFuture<Done> allowed) {}

    private final Raft raft;
    private final NodeLoop loop;
    private final Consumer<Runnable> steps;
    private final BooleanSupplier hasBacklog;
    private final LongFunction<CompletableFuture<Done>> beforeDrop;
    private final Consumer<Throwable> onFailure;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

    /** The end of the log that {@link #beforeDrop} has seen to, or is at. */
    private @Nullable Drop drop;

    /** {@code beforeDrop} is given the first entry that would be replaced, and says when it may go. */
    DeferredAppends(
            Raft raft,
            NodeLoop loop,
            Consumer<Runnable> steps,
            BooleanSupplier hasBacklog,
            LongFunction<CompletableFuture<Done>> beforeDrop,
            Consumer<Throwable> onFailure) {
        this.raft = raft;
        this.loop = loop;
        this.steps = steps;
        this.hasBacklog = hasBacklog;
        this.beforeDrop = beforeDrop;
        this.onFailure = onFailure;
    }

    /** One that finds no room is dropped, as if it had been lost. */
    void takeOrDefer(MemberId from, long run, Message.Append append) {
        if (waiting.isEmpty() && mayTake(append)) {
            steps.accept(() -> raft.receive(from, run, append));
        } else if (waiting.size() < MAX_WAITING) {
            waiting.add(new Waiting(from, run, append));
        }
    }

    void takeDue() {
        while (!waiting.isEmpty() && mayTake(waiting.getFirst().append())) {
            Waiting next = waiting.removeFirst();
            steps.accept(() -> raft.receive(next.from(), next.run(), next.append()));
        }
    }

    void clear() {
        waiting.clear();
    }

    private boolean mayTake(Message.Append append) {
        if (hasBacklog.getAsBoolean()) {
            return false;
        }
        Log log = raft.log();
        long firstIndex = raft.firstReplacedBy(append);
        if (firstIndex > log.lastIndex()) {
            return true;
        }
        Base last = log.baseAt(log.lastIndex());
        if (drop == null || drop.firstIndex() > firstIndex || !drop.last().equals(last)) {
            drop = new Drop(firstIndex, last, beforeDrop.apply(firstIndex));
            Futures.whenDone(loop.adopt(drop.allowed()), (_, failure) -> {
                if (failure == null) {
                    takeDue();
                } else {
                    onFailure.accept(
                            new IOException("cannot keep the entries that a leader replaces", Refusal.unwrap(failure)));
                }
            });
        }
        return drop.allowed().state() == Future.State.SUCCESS;
    }
}
