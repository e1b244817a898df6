package clickledger.core.clicks.ids;

import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs the searches of a shard's history that writes need, off the loop. Their callers take turns, a step at a time. */
public final class HistorySearches {
    /** A search has one step waiting. A caller has at most ten searches and its sweeps, and each one's owner bounds how long it is wanted. */
    private static final FairQueue.Limits TURNS = new FairQueue.Limits(3, 2, 12, Long.MAX_VALUE);

    private final IdIndex ids;
    private final Loop loop;
    private final FairQueue turns;

    public HistorySearches(IdIndex ids, Loop loop) {
        this.ids = ids;
        this.loop = loop;
        turns = new FairQueue(loop, TURNS);
    }

    /** The step gets the history as it is when its turn comes. The future completes on the loop. */
    public <T> CompletableFuture<T> run(String caller, Function<IdHistory, T> step) {
        return turns.run(caller, () -> {
            IdHistory history = ids.history();
            return loop.search(() -> step.apply(history));
        });
    }

    /** Gives the seekers all their attempts that are stored now. */
    public CompletableFuture<Done> sweep(String caller, List<? extends IdHistory.Seeker> seekers) {
        return sweep(caller, seekers, 0, ids.nextPosition());
    }

    private CompletableFuture<Done> sweep(
            String caller, List<? extends IdHistory.Seeker> seekers, long from, long end) {
        return from >= end
                ? CompletableFuture.completedFuture(Done.DONE)
                : run(caller, history -> history.sweepStep(seekers, false, from))
                        .thenCompose(next -> sweep(caller, seekers, next, end));
    }
}
