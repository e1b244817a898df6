package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.AdTotal;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.store.AdTotals;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Sum;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The selected ads of one advertiser in order of {@link Rank}: all of them, or a part if they are too many. It is immutable. */
public final class Ranking {
    /** So many places are put in order at once; the first page past them orders all. */
    private static final int ORDERED_ADS = 1000;

    private final Selection selection;
    private final AdTotals totals;
    private final Rank after;
    private final boolean reachesEnd;
    private final int[] top;
    private int @Nullable [] all;

    /** {@code totals} are the ads that come next after a rank. */
    Ranking(Selection selection, AdTotals totals, Rank after, boolean reachesEnd) {
        this.selection = selection;
        this.totals = totals;
        this.after = after;
        this.reachesEnd = reachesEnd;
        top = isWhole() ? highest(ORDERED_ADS) : inOrder(totals);
    }

    public Selection selection() {
        return selection;
    }

    public int size() {
        return totals.size();
    }

    public boolean isWhole() {
        return reachesEnd && after.equals(Rank.TOP);
    }

    /** Whether it has the whole page. This is quick. */
    public boolean answers(TopAdsQuery query) {
        return selection.equals(query.selection())
                && !query.after().isAheadOf(after)
                && (reachesEnd || size() - placeAfter(top, query.after()) >= query.limit());
    }

    AdTotals totals() {
        return totals;
    }

    /** The page of a query that it {@link #answers}. */
    public TopAds page(TopAdsQuery query) {
        boolean inTop = top.length == size() || placeAfter(top, query.after()) + query.limit() <= top.length;
        int[] order = inTop ? top : all();
        int from = placeAfter(order, query.after());
        int end = Math.min(from + query.limit(), size());
        List<AdTotal> ads = Arrays.stream(order, from, end)
                .mapToObj(ad -> new AdTotal(totals.adId(ad), totals.sum(ad).amounts()))
                .toList();
        return new TopAds(
                query.watermarkMs(),
                ads,
                end == size() && reachesEnd ? null : query.cursorAfter(Rank.of(ads.getLast())));
    }

    /** The places of settled totals, in order of rank. */
    static int[] inOrder(AdTotals totals) {
        int[] places = IntStream.range(0, totals.size()).toArray();
        IntArrays.unstableSort(places, (ad, other) -> compareLowestFirst(totals, other, ad));
        return places;
    }

    static Rank rankOf(AdTotals totals, int ad) {
        Sum sum = totals.sum(ad);
        return new Rank(sum.costHigh, sum.costLow, totals.adId(ad));
    }

    private int placeAfter(int[] order, Rank rank) {
        int low = 0;
        int high = order.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rank.isAheadOf(rankOf(totals, order[middle]))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private synchronized int[] all() {
        if (all == null) {
            all = inOrder(totals);
        }
        return all;
    }

    private static int compareLowestFirst(AdTotals totals, int ad, int other) {
        int byCost = totals.compareCost(ad, other);
        return byCost != 0 ? byCost : Integer.compare(other, ad);
    }

    private int[] highest(int count) {
        IntComparator lowestFirst = (ad, other) -> compareLowestFirst(totals, ad, other);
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

    /** Whether its ads add up to the sum of the same entries by minute, which shares no totals with it. A part can't be told. */
    public boolean addsUp(View view) {
        if (!isWhole()) {
            return true;
        }
        Sum byAd = new Sum();
        IntStream.range(0, size()).forEach(ad -> byAd.add(totals.sum(ad)));
        Sum byMinute = new Sum();
        view.runs(selection::mayBeIn).forEach(run -> run.sum(selection, SortedRun.Grouping.BY_MINUTE, byMinute::add));
        return byAd.amounts().equals(byMinute.amounts());
    }
}
