package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.AdTotal;
import clickledger.core.ledger.store.AdTotals;
import clickledger.core.ledger.store.Run;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.Selection;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The selected ads of one advertiser, by cost and then by id. It is immutable. */
public final class Ranking {
    /** So many places are put in order at once; a page past them orders more. */
    private static final int ORDERED_ADS = 1000;
    /** To find a run's newer publishes, all its entries are read. Past this size, starting again is quicker. */
    private static final long MAX_SPLIT_RUN_ENTRIES = 4_000_000;

    private final long throughPublish;
    private final AdTotals totals;
    private final int[] top;

    private Ranking(long throughPublish, AdTotals totals) {
        this.throughPublish = throughPublish;
        this.totals = totals;
        top = highest(ORDERED_ADS);
    }

    /** Given an earlier ranking of the same advertiser and time range, it adds only the publishes since. */
    public static Ranking of(View view, Selection selection, @Nullable Ranking earlier) {
        Ranking base = earlier != null && earlier.leadsTo(view, selection.throughPublish()) ? earlier : null;
        AdTotals totals = base == null ? new AdTotals() : new AdTotals(base.totals);
        Selection missing = base == null ? selection : selection.after(base.throughPublish);
        for (Run run : view.runs(missing::mayBeIn)) {
            run.sum(missing, Run.Grouping.BY_AD, totals::add);
        }
        totals.settle();
        return new Ranking(selection.throughPublish(), totals);
    }

    private boolean leadsTo(View view, long publish) {
        if (throughPublish >= publish) {
            return false;
        }
        RunSummary next = view.runOf(throughPublish + 1).summary();
        return next.firstPublish() > throughPublish || next.entries() <= MAX_SPLIT_RUN_ENTRIES;
    }

    public int size() {
        return totals.size();
    }

    /** The ads from one place to before another. */
    List<AdTotal> ads(int from, int end) {
        return Arrays.stream(end <= top.length ? top : highest(end), from, end)
                .mapToObj(ad -> new AdTotal(totals.adId(ad), totals.sum(ad).amounts()))
                .toList();
    }

    private int[] highest(int count) {
        IntComparator lowestFirst = (ad, other) -> {
            int byCost = totals.compareCost(ad, other);
            return byCost != 0 ? byCost : Integer.compare(other, ad);
        };
        int[] places = new int[Math.min(count, size())];
        IntHeapPriorityQueue best = new IntHeapPriorityQueue(places.length + 1, lowestFirst);
        for (int ad = 0; ad < size(); ad++) {
            if (best.size() < count || lowestFirst.compare(ad, best.firstInt()) > 0) {
                best.enqueue(ad);
            }
            if (best.size() > count) {
                best.dequeueInt();
            }
        }
        for (int place = places.length - 1; place >= 0; place--) {
            places[place] = best.dequeueInt();
        }
        return places;
    }
}
