package clickledger.core.ledger.read;

import clickledger.core.ledger.store.AdTotals;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What must be read for a ranking: all that it selects, or only what tells it from one that is at hand.
 *
 * @param rows a rough count of the rows that the pieces read
 */
record RankingPlan(@Nullable Ranking base, List<Piece> pieces, long rows) {
    /** A piece of about this size takes a few milliseconds, so that several threads can share a large run. */
    private static final long PIECE_ROWS = 100_000;

    /** Some entries of one run, to be added (1) or taken away (-1). */
    record Piece(SortedRun run, Selection selection, int sign, long rows) {
        /** False if the totals came to hold more than so many ads, and are of no use. */
        boolean addTo(AdTotals totals, int maxAds) {
            try {
                run.sum(selection, SortedRun.Grouping.BY_AD, row -> {
                    totals.add(row, sign);
                    if (totals.held() > maxAds) {
                        throw new TooManyAds();
                    }
                });
                return true;
            } catch (TooManyAds _) {
                return false;
            }
        }
    }

    /** Ends a scan that may have millions of rows left. */
    private static final class TooManyAds extends RuntimeException {
        TooManyAds() {
            super(null, null, false, false);
        }
    }

    static RankingPlan cheapest(View view, Selection wanted, List<Ranking> relatives) {
        Builder fresh = new Builder(view);
        fresh.add(wanted, 1);
        RankingPlan plan = fresh.build(null);
        return relatives.stream()
                .min(Comparator.<Ranking>comparingLong(other -> minutesBetween(other.selection(), wanted))
                        .thenComparingLong(
                                other -> Math.abs(other.selection().throughPublish() - wanted.throughPublish())))
                .map(nearest -> from(view, nearest, wanted))
                .filter(derived -> derived.rows() < plan.rows())
                .orElse(plan);
    }

    private static long minutesBetween(Selection one, Selection other) {
        return Math.abs((long) one.fromMinute() - other.fromMinute())
                + Math.abs((long) one.endMinute() - other.endMinute());
    }

    /** First to the wanted publish, and then each end of the range to its place. */
    private static RankingPlan from(View view, Ranking base, Selection wanted) {
        Selection had = base.selection();
        long earlier = Math.min(had.throughPublish(), wanted.throughPublish());
        long later = Math.max(had.throughPublish(), wanted.throughPublish());
        Builder plan = new Builder(view);
        plan.add(had.through(later).after(earlier), Long.signum(wanted.throughPublish() - had.throughPublish()));
        plan.add(
                wanted.between(wanted.fromMinute(), had.fromMinute()),
                Integer.signum(had.fromMinute() - wanted.fromMinute()));
        plan.add(
                wanted.between(had.endMinute(), wanted.endMinute()),
                Integer.signum(wanted.endMinute() - had.endMinute()));
        return plan.build(base);
    }

    private static final class Builder {
        private final View view;
        private final List<Piece> pieces = new ArrayList<>();
        private long rows;

        Builder(View view) {
            this.view = view;
        }

        void add(Selection selection, int sign) {
            if (sign != 0) {
                view.runs(selection::mayBeIn).forEach(run -> add(run, selection, sign));
            }
        }

        private void add(SortedRun run, Selection selection, int sign) {
            long size = run.roughRowsByAd(selection);
            int firstHour =
                    Math.max(selection.firstHour(), Row.hourOf(run.summary().firstMinute()));
            int lastHour =
                    Math.min(selection.lastHour(), Row.hourOf(run.summary().lastMinute()));
            if (size > PIECE_ROWS && firstHour < lastHour) {
                int middle = (firstHour + lastHour + 1) / 2 * Row.HOUR_MINUTES;
                add(run, selection.between(selection.fromMinute(), middle), sign);
                add(run, selection.from(middle), sign);
            } else {
                pieces.add(new Piece(run, selection, sign, size));
                rows += size;
            }
        }

        RankingPlan build(@Nullable Ranking base) {
            return new RankingPlan(base, pieces, rows);
        }
    }
}
