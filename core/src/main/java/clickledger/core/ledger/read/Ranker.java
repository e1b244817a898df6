package clickledger.core.ledger.read;

import clickledger.core.ledger.store.AdCursor;
import clickledger.core.ledger.store.AdTotals;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Selection;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a large {@link Ranking} on the query threads, in short steps between which other reads get their turn. It sums
 * all ads in memory if it can. Otherwise it streams them in order of id, and keeps only the best that follow the page's start.
 *
 * @param maxAds how many ads' sums one thread may hold
 * @param wanted asked before each step, whether anyone still waits
 */
public record Ranker(Loop loop, View view, TopAdsQuery query, int maxAds, BooleanSupplier wanted) {
    /** So many rows take about a millisecond and a megabyte. */
    private static final int QUICK_ROWS = 20_000;

    /** Summing more rows than this is shared among threads. */
    private static final long SHARED_ROWS = 400_000;

    private static final int THREADS = 4;
    private static final int STREAMED_ADS_A_STEP = 200_000;

    /** Ranks on this thread if that is quick, as it is for nearly every advertiser. */
    public static Optional<Ranking> quickly(View view, Selection selection, int maxAds) {
        RankingPlan plan = RankingPlan.cheapest(view, selection, List.of());
        AdTotals totals = new AdTotals();
        if (plan.rows() > QUICK_ROWS
                || !plan.pieces().stream().allMatch(piece -> piece.addTo(totals, Math.min(maxAds, QUICK_ROWS)))) {
            return Optional.empty();
        }
        totals.settle();
        return Optional.of(new Ranking(selection, totals, Rank.TOP, true));
    }

    /** It starts from one of the same advertiser's whole rankings if that reads less. */
    public CompletableFuture<Ranking> rank(List<Ranking> relatives) {
        return step(() -> sum(RankingPlan.cheapest(view, query.selection(), relatives)))
                .thenCompose(totals -> totals.isPresent()
                        ? CompletableFuture.completedFuture(
                                new Ranking(query.selection(), totals.get().withoutEmptyAds(), Rank.TOP, true))
                        : step(() -> new Best(AdCursor.over(view.runs(query.selection()::mayBeIn), query.selection()))
                                .stream()));
    }

    /** Empty if there are too many ads. */
    private CompletableFuture<Optional<AdTotals>> sum(RankingPlan plan) {
        Ranking base = plan.base();
        Queue<RankingPlan.Piece> pieces = new ConcurrentLinkedQueue<>(plan.pieces());
        CompletableFuture<Optional<AdTotals>> sum =
                takePieces(pieces, base == null ? new AdTotals() : new AdTotals(base.totals()));
        for (int thread = 1; thread < THREADS && plan.rows() > SHARED_ROWS; thread++) {
            sum = sum.thenCombine(
                    takePieces(pieces, new AdTotals()),
                    (some, more) ->
                            some.flatMap(totals -> more.map(totals::addAll)).filter(totals -> totals.held() <= maxAds));
        }
        return sum;
    }

    private CompletableFuture<Optional<AdTotals>> takePieces(Queue<RankingPlan.Piece> pieces, AdTotals totals) {
        return repeat(() -> {
            for (long rows = 0; rows < QUICK_ROWS; ) {
                RankingPlan.Piece piece = pieces.poll();
                if (piece == null) {
                    totals.settle();
                    return Optional.of(totals);
                }
                if (!piece.addTo(totals, maxAds)) {
                    pieces.clear();
                    return Optional.empty();
                }
                rows += piece.rows();
            }
            return null;
        });
    }

    /** The best ads after the page's start, of those that a cursor has given so far. */
    private final class Best {
        private final AdCursor ads;
        private final AdTotals totals = new AdTotals();
        private final int count = Math.max(maxAds / 2, query.limit());

        /** The worst that is kept, once any has been dropped. */
        private @Nullable Rank last;

        Best(AdCursor ads) {
            this.ads = ads;
        }

        CompletableFuture<Ranking> stream() {
            return repeat(() -> {
                for (int taken = 0; taken < STREAMED_ADS_A_STEP; taken++) {
                    if (!ads.next()) {
                        dropWorst();
                        return new Ranking(query.selection(), totals, query.after(), last == null);
                    }
                    offer(ads.sum());
                }
                return null;
            });
        }

        private void offer(Row ad) {
            if (query.after().isAheadOf(ad.costHigh, ad.costLow, ad.adId)
                    && (last == null || !last.isAheadOf(ad.costHigh, ad.costLow, ad.adId))) {
                totals.add(ad);
                if (totals.held() == 2 * count) {
                    dropWorst();
                }
            }
        }

        private void dropWorst() {
            totals.settle();
            if (totals.size() > count) {
                Rank worst = Ranking.rankOf(totals, Ranking.inOrder(totals)[count - 1]);
                totals.retain(ad -> !worst.isAheadOf(Ranking.rankOf(totals, ad)));
                last = worst;
            }
        }
    }

    /** Takes steps until one has a result. */
    private <T> CompletableFuture<T> repeat(Supplier<@Nullable T> work) {
        return step(() -> {
            T result = work.get();
            return result == null ? repeat(work) : CompletableFuture.completedFuture(result);
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next stage unwraps the nested future.
    private <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> work) {
        return loop.query(() -> {
                    if (!wanted.getAsBoolean()) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE, "the ranking was given up, since nobody waited for it");
                    }
                    return work.get();
                })
                .thenCompose(rest -> rest);
    }
}
