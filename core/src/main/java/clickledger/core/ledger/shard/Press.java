package clickledger.core.ledger.shard;

import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.publish.Draft;
import clickledger.core.ledger.publish.PendingSums;
import clickledger.core.ledger.publish.Publisher;
import clickledger.core.ledger.publish.Publisher.Result;
import clickledger.core.ledger.shard.Loans.LendPublish;
import clickledger.core.ledger.shard.Loans.LentPublish;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Makes drafts into runs, or borrows them, and lends its latest. {@link Books} calls {@link #sum} and {@link #print} in
 * log order and one at a time, which is what guards the pending sums.
 */
final class Press {
    private static final long BORROW_TIMEOUT_MS = 3000;

    /** A follower that is further behind makes its own. */
    private static final int KEPT_FOR_FOLLOWERS = 3;

    private final Loop loop;
    private final RunStore store;
    private final LedgerLimits limits;
    private final Borrower borrower;
    private final PendingSums sums = new PendingSums();
    private final NavigableMap<Long, CompletableFuture<Result>> lendable = new TreeMap<>();
    private long lastDraft;

    Press(Loop loop, RunStore store, LedgerLimits limits, Borrower borrower, long publishes) {
        this.loop = loop;
        this.store = store;
        this.limits = limits;
        this.borrower = borrower;
        lastDraft = publishes;
    }

    /** Sums deltas ahead of their publish, and says what that has so far. */
    CompletableFuture<PendingSums.Load> sum(List<byte[]> deltas) {
        return loop.background(() -> {
            deltas.forEach(sums::add);
            return sums.load();
        });
    }

    CompletableFuture<Result> print(Draft draft, Map<Integer, Chain> chains) {
        if (draft.deltas().stream().mapToLong(rows -> rows.length).sum() < limits.borrowedBytes()) {
            return make(draft, chains);
        }
        return borrower.obtain(
                new LendPublish(draft.number()), BORROW_TIMEOUT_MS, this::adopt, () -> make(draft, chains));
    }

    /** Notes a draft as soon as the log has decided it, since a follower may ask before its turn has come. */
    void expect(Draft draft, CompletableFuture<Result> result) {
        lastDraft = draft.number();
        lendable.headMap(lastDraft - KEPT_FOR_FOLLOWERS, true).clear();
        if (borrower.isLeading()) {
            lendable.put(lastDraft, result);
        }
    }

    long lastDraft() {
        return lastDraft;
    }

    CompletableFuture<LentPublish> lend(LendPublish request) {
        CompletableFuture<Result> result = lendable.get(request.number());
        if (result == null) {
            throw new Refusal(
                    request.number() > lastDraft ? Refusal.Code.UNAVAILABLE : Refusal.Code.NOT_FOUND,
                    "publish " + request.number() + " is not at hand");
        }
        return result.thenApply(made -> new LentPublish(
                store.bytesOf(made.run()),
                made.run().summary(),
                List.copyOf(made.chains().values())));
    }

    private CompletableFuture<Result> make(Draft draft, Map<Integer, Chain> chains) {
        return loop.background(() -> Publisher.publish(draft, sums, chains, store));
    }

    private CompletableFuture<Result> adopt(LentPublish lent) {
        return loop.background(() -> {
            Map<Integer, Chain> chains = new TreeMap<>();
            lent.chains().forEach(chain -> chains.put(chain.period(), chain));
            Result result = new Result(store.runOf(lent.run(), lent.summary()), chains);
            // A replica that has just stopped leading has summed a part of this publish.
            sums.clear();
            return result;
        });
    }
}
