package clickledger.core.ledger.shard;

import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.publish.Draft;
import clickledger.core.ledger.publish.PendingSums;
import clickledger.core.ledger.publish.Publisher;
import clickledger.core.ledger.publish.Publisher.Result;
import clickledger.core.ledger.shard.LeaderResults.FetchPublish;
import clickledger.core.ledger.shard.LeaderResults.FetchedPublish;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Makes drafts into runs, or fetches them, and serves its latest. {@link LedgerWriter} calls {@link #sum} and {@link #build} in
 * log order and one at a time, which is what guards the pending sums.
 */
final class RunBuilder {
    private static final long BORROW_TIMEOUT_MS = 3000;

    /** A follower that is further behind makes its own. */
    private static final int KEPT_FOR_FOLLOWERS = 3;

    private final Loop loop;
    private final RunStore store;
    private final LedgerLimits limits;
    private final ResultFetcher fetcher;
    private final PendingSums sums = new PendingSums();
    private final NavigableMap<Long, CompletableFuture<Result>> servable = new TreeMap<>();
    private long lastDraft;

    RunBuilder(Loop loop, RunStore store, LedgerLimits limits, ResultFetcher fetcher, long publishes) {
        this.loop = loop;
        this.store = store;
        this.limits = limits;
        this.fetcher = fetcher;
        lastDraft = publishes;
    }

    /** Sums deltas ahead of their publish, and says what that has so far. */
    CompletableFuture<PendingSums.Load> sum(List<byte[]> deltas) {
        return loop.background(() -> {
            deltas.forEach(sums::add);
            return sums.load();
        });
    }

    CompletableFuture<Result> build(Draft draft, Map<Integer, Chain> chains) {
        if (draft.deltas().stream().mapToLong(rows -> rows.length).sum() < limits.fetchedBytes()) {
            return make(draft, chains);
        }
        return fetcher.obtain(
                new FetchPublish(draft.number()), BORROW_TIMEOUT_MS, this::adopt, () -> make(draft, chains));
    }

    /** Notes a draft as soon as the log has decided it, since a follower may ask before its turn has come. */
    void expect(Draft draft, CompletableFuture<Result> result) {
        lastDraft = draft.number();
        servable.headMap(lastDraft - KEPT_FOR_FOLLOWERS, true).clear();
        if (fetcher.isLeading()) {
            servable.put(lastDraft, result);
        }
    }

    long lastDraft() {
        return lastDraft;
    }

    CompletableFuture<FetchedPublish> serve(FetchPublish request) {
        CompletableFuture<Result> result = servable.get(request.number());
        if (result == null) {
            throw new Refusal(
                    request.number() > lastDraft ? Refusal.Code.UNAVAILABLE : Refusal.Code.NOT_FOUND,
                    "publish " + request.number() + " is not at hand");
        }
        return result.thenApply(made -> new FetchedPublish(
                store.bytesOf(made.run()),
                made.run().summary(),
                List.copyOf(made.chains().values())));
    }

    private CompletableFuture<Result> make(Draft draft, Map<Integer, Chain> chains) {
        return loop.background(() -> Publisher.publish(draft, sums, chains, store));
    }

    private CompletableFuture<Result> adopt(FetchedPublish fetched) {
        return loop.background(() -> {
            Map<Integer, Chain> chains = new TreeMap<>();
            fetched.chains().forEach(chain -> chains.put(chain.period(), chain));
            Result result = new Result(store.runOf(fetched.run(), fetched.summary()), chains);
            // A replica that has just stopped leading has summed a part of this publish.
            sums.clear();
            return result;
        });
    }
}
