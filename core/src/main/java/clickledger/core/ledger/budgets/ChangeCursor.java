package clickledger.core.ledger.budgets;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Looks up the changes of one kind in a {@link ChangeView}. It is fastest if it is asked in order of advertiser and id. It belongs to one thread. */
record ChangeCursor(List<Source> newestFirst, long afterNumber, long throughNumber, long beforeMs) {
    /** No advertiser, campaign or ad has this id. */
    static final long NONE = -1;

    /** Consecutive changes, sorted. */
    interface Source {
        /** Moves to the first change at or after the key, if there is one. */
        boolean seek(long advertiserId, long id, long order);

        boolean next();

        long advertiserId();

        long id();

        long number();

        BudgetChange change();
    }

    record InFile(KeyedCursor rows) implements Source {
        @Override
        public boolean seek(long advertiserId, long id, long order) {
            return rows.seek(advertiserId, id, order);
        }

        @Override
        public boolean next() {
            return rows.next();
        }

        @Override
        public long advertiserId() {
            return rows.advertiserId();
        }

        @Override
        public long id() {
            return rows.id();
        }

        @Override
        public long number() {
            return -rows.order();
        }

        @Override
        public BudgetChange change() {
            return BudgetChange.at(rows);
        }
    }

    static final class InMemory implements Source {
        /** So many steps cost less than a search from the top. */
        private static final int NEAR = 8;

        private final NavigableMap<UnfiledChanges.Key, BudgetChange> changes;
        private Iterator<BudgetChange> rest = Collections.emptyIterator();
        private @Nullable BudgetChange at;

        /** No change that the view shows lies from this key to before the present one. */
        private UnfiledChanges.@Nullable Key from;

        InMemory(NavigableMap<UnfiledChanges.Key, BudgetChange> changes) {
            this.changes = changes;
        }

        @Override
        public boolean seek(long advertiserId, long id, long order) {
            UnfiledChanges.Key key = new UnfiledChanges.Key(advertiserId, id, order);
            boolean goesOn = from != null && key.compareTo(from) >= 0;
            for (int steps = 0; goesOn && steps < NEAR && isBefore(key); steps++) {
                step();
            }
            if (!goesOn || isBefore(key)) {
                rest = changes.tailMap(key, true).values().iterator();
                step();
            }
            from = key;
            return at != null;
        }

        @Override
        public boolean next() {
            return seek(advertiserId(), id(), 1 - number());
        }

        private boolean isBefore(UnfiledChanges.Key key) {
            return at != null
                    && KeyedCursor.compare(advertiserId(), id(), -number(), key.advertiserId(), key.id(), key.order())
                            < 0;
        }

        private void step() {
            at = rest.hasNext() ? rest.next() : null;
        }

        @Override
        public long advertiserId() {
            return change().advertiserId();
        }

        @Override
        public long id() {
            return change().id();
        }

        @Override
        public long number() {
            return change().number();
        }

        @Override
        public BudgetChange change() {
            return Objects.requireNonNull(at);
        }
    }

    @Nullable
    BudgetChange newest(long advertiserId, long id) {
        List<BudgetChange> found = since(advertiserId, id, Long.MAX_VALUE);
        return found.isEmpty() ? null : found.getFirst();
    }

    /** Newest first, back to the one that stood just before that time. */
    List<BudgetChange> since(long advertiserId, long id, long timeMs) {
        return back(advertiserId, id, throughNumber, found -> found.getLast().stampMs() < timeMs);
    }

    /** From a number back, until those that it has found are enough. */
    List<BudgetChange> back(long advertiserId, long id, long fromNumber, Predicate<List<BudgetChange>> areEnough) {
        List<BudgetChange> found = new ArrayList<>(1);
        for (Source source : newestFirst) {
            for (boolean more = source.seek(advertiserId, id, -Math.min(fromNumber, throughNumber));
                    more && source.advertiserId() == advertiserId && source.id() == id;
                    more = source.next()) {
                BudgetChange change = shownAt(source);
                if (change != null) {
                    found.add(change);
                    if (areEnough.test(found)) {
                        return found;
                    }
                }
            }
        }
        return found;
    }

    /** Gives all of an advertiser's, in no order. */
    void forEach(long advertiserId, Consumer<BudgetChange> action) {
        for (Source source : newestFirst) {
            for (boolean more = source.seek(advertiserId, 0, KeyedCursor.FIRST);
                    more && source.advertiserId() == advertiserId;
                    more = source.next()) {
                BudgetChange change = shownAt(source);
                if (change != null) {
                    action.accept(change);
                }
            }
        }
    }

    /** The next that may have a change, or {@link #NONE}. */
    long advertiserAfter(long advertiserId) {
        long next = NONE;
        for (Source source : newestFirst) {
            if (source.seek(advertiserId, Long.MAX_VALUE, Long.MAX_VALUE)) {
                next = lower(next, source.advertiserId());
            }
        }
        return next;
    }

    /** The next of the advertiser's that may have a change, or {@link #NONE}. */
    long idAfter(long advertiserId, long id) {
        long next = NONE;
        for (Source source : newestFirst) {
            if (source.seek(advertiserId, id, Long.MAX_VALUE) && source.advertiserId() == advertiserId) {
                next = lower(next, source.id());
            }
        }
        return next;
    }

    /** Of two ids, either of which may be {@link #NONE}. */
    static long lower(long id, long other) {
        return Long.compareUnsigned(id, other) < 0 ? id : other;
    }

    private @Nullable BudgetChange shownAt(Source source) {
        if (source.number() <= afterNumber || source.number() > throughNumber) {
            return null;
        }
        BudgetChange change = source.change();
        return change.stampMs() < beforeMs ? change : null;
    }
}
