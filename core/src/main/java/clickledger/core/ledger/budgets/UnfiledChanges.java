package clickledger.core.ledger.budgets;

import clickledger.core.ledger.budgets.BudgetChange.Kind;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The changes between two checkpoints, sorted as in a file. The loop adds to them, and any thread may read them meanwhile. */
final class UnfiledChanges {
    record Key(long advertiserId, long id, long order) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return KeyedCursor.compare(advertiserId, id, order, other.advertiserId, other.id, other.order);
        }
    }

    private final NavigableMap<Key, BudgetChange> ofCampaigns = new ConcurrentSkipListMap<>();
    private final NavigableMap<Key, BudgetChange> ofAds = new ConcurrentSkipListMap<>();
    private final BudgetChange first;
    private volatile BudgetChange last;

    UnfiledChanges(BudgetChange first) {
        this.first = first;
        last = first;
        add(first);
    }

    void add(BudgetChange change) {
        of(change.kind()).put(new Key(change.advertiserId(), change.id(), -change.number()), change);
        last = change;
    }

    NavigableMap<Key, BudgetChange> of(Kind kind) {
        return kind == Kind.CAMPAIGN ? ofCampaigns : ofAds;
    }

    BudgetChange first() {
        return first;
    }

    BudgetChange last() {
        return last;
    }
}
