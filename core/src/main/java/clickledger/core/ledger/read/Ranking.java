package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.AdTotal;
import clickledger.core.ledger.store.AdTotals;
import clickledger.core.ledger.store.Selection;
import clickledger.core.replica.Loop;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The selected ads of one advertiser, by cost and then by id. It is immutable. */
public final class Ranking {
    /** So many places are put in order at once; the first page past them orders all. */
    private static final int ORDERED_ADS = 1000;
    /** Summing more rows than this is shared among threads. */
    private static final long SHARED_ROWS = 400_000;

    private static final int THREADS = 4;

    private final Selection selection;
    private final AdTotals totals;
    private final int[] top;
    private int @Nullable [] all;

    private Ranking(Selection selection, AdTotals totals) {
        this.selection = selection;
        this.totals = totals;
        top = highest(ORDERED_ADS);
    }

    /** Ranks on the loop's query threads. It starts from one of the same advertiser's rankings if that reads less. */
    public static CompletableFuture<Ranking> of(View view, Selection selection, List<Ranking> relatives, Loop loop) {
        return loop.query(() -> sum(RankingPlan.cheapest(view, selection, relatives), loop)
                        .thenApply(totals -> new Ranking(selection, totals)))
                .thenCompose(ranking -> ranking);
    }

    private static CompletableFuture<AdTotals> sum(RankingPlan plan, Loop loop) {
        Ranking base = plan.base();
        AdTotals start = base == null ? new AdTotals() : new AdTotals(base.totals);
        if (plan.rows() <= SHARED_ROWS) {
            plan.pieces().forEach(piece -> piece.addTo(start));
            start.settle();
            return CompletableFuture.completedFuture(start.withoutEmptyAds());
        }
        Queue<RankingPlan.Piece> pieces = new ConcurrentLinkedQueue<>(plan.pieces());
        CompletableFuture<AdTotals> sum = takeTurns(pieces, start, loop);
        for (int thread = 1; thread < THREADS; thread++) {
            sum = sum.thenCombine(takeTurns(pieces, new AdTotals(), loop), AdTotals::addAll);
        }
        return sum.thenApply(AdTotals::withoutEmptyAds);
    }

    /** Queues again after each piece, so that other reads get their turn however few threads there are. */
    private static CompletableFuture<AdTotals> takeTurns(Queue<RankingPlan.Piece> pieces, AdTotals totals, Loop loop) {
        RankingPlan.Piece piece = pieces.poll();
        if (piece == null) {
            totals.settle();
            return CompletableFuture.completedFuture(totals);
        }
        return loop.query(() -> {
                    piece.addTo(totals);
                    return takeTurns(pieces, totals, loop);
                })
                .thenCompose(rest -> rest);
    }

    public Selection selection() {
        return selection;
    }

    public int size() {
        return totals.size();
    }

    /** The ads from one place to before another. */
    List<AdTotal> ads(int from, int end) {
        return Arrays.stream(end <= top.length ? top : all(), from, end)
                .mapToObj(ad -> new AdTotal(totals.adId(ad), totals.sum(ad).amounts()))
                .toList();
    }

    private synchronized int[] all() {
        if (all == null) {
            int[] places = IntStream.range(0, size()).toArray();
            IntArrays.unstableSort(places, (ad, other) -> compareLowestFirst(other, ad));
            all = places;
        }
        return all;
    }

    private int compareLowestFirst(int ad, int other) {
        int byCost = totals.compareCost(ad, other);
        return byCost != 0 ? byCost : Integer.compare(other, ad);
    }

    private int[] highest(int count) {
        IntComparator lowestFirst = this::compareLowestFirst;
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
