package clickledger.core.ledger.shard;

import clickledger.core.ledger.read.View;
import clickledger.core.ledger.shard.LeaderResults.FetchRun;
import clickledger.core.ledger.shard.LeaderResults.FetchedRun;
import clickledger.core.ledger.store.Run;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Writes several runs as one file, or fetches that file from the leader, and serves those that it writes. */
final class Merges {
    private static final long BORROW_TIMEOUT_MS = 3000;

    /** A tenth of the usual speed. A follower waits for its leader's merge as long as that would take. */
    private static final long SLOW_ENTRIES_PER_MS = 1000;

    private final ReplicaContext context;
    private final RunStore store;
    private final LedgerLimits limits;
    private final ResultFetcher fetcher;
    private final Map<FetchRun, CompletableFuture<Run>> unfinished = new HashMap<>();

    Merges(ReplicaContext context, RunStore store, LedgerLimits limits, ResultFetcher fetcher) {
        this.context = context;
        this.store = store;
        this.limits = limits;
        this.fetcher = fetcher;
    }

    CompletableFuture<Run> of(List<Run> runs) {
        long entries = runs.stream().mapToLong(run -> run.summary().entries()).sum();
        if (runs.size() == 1 || entries < limits.fetchedEntries()) {
            return write(runs);
        }
        FetchRun request = new FetchRun(
                runs.getFirst().summary().firstPublish(),
                runs.getLast().summary().lastPublish());
        CompletableFuture<Run> merged = fetcher.obtain(
                request, BORROW_TIMEOUT_MS + entries / SLOW_ENTRIES_PER_MS, this::fetch, () -> write(runs));
        unfinished.put(request, merged);
        return merged.whenComplete((_, _) -> unfinished.remove(request));
    }

    /** A run that spans several publishes is always a file. */
    CompletableFuture<FetchedRun> serve(FetchRun request, View view) {
        CompletableFuture<Run> merged = unfinished.get(request);
        if (merged != null) {
            return merged.thenApply(this::fetched);
        }
        Run holder = request.lastPublish() <= view.lastPublish() ? view.runOf(request.lastPublish()) : null;
        if (holder == null || holder.summary().firstPublish() > request.firstPublish()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the leader has not begun that merge");
        }
        if (holder.summary().publishes() > request.lastPublish() - request.firstPublish() + 1) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "that run has been merged further");
        }
        return CompletableFuture.completedFuture(fetched(holder));
    }

    private FetchedRun fetched(Run run) {
        return new FetchedRun(context.node(), run.file(), run.summary());
    }

    private CompletableFuture<Run> write(List<Run> runs) {
        return context.loop().background(() -> store.merge(runs));
    }

    private CompletableFuture<Run> fetch(FetchedRun fetched) {
        return context.fetch(fetched.node(), fetched.file())
                .thenApply(_ -> store.openRun(fetched.file(), fetched.summary()));
    }
}
