package clickledger.core.ledger.shard;

import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.read.Ranking;
import clickledger.core.ledger.read.TopAdsQuery;
import clickledger.core.ledger.store.Selection;
import clickledger.core.replica.Loop;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers top ads. Ranking 250,000 ads over a day reads millions of rows, so a large ranking is kept, shared by all
 * who ask for it, and brought forward by each later publish. An answer is never older than the view that it was asked of.
 */
final class Rankings {
    private static final int MIN_KEPT_ADS = 1000;
    /** About 60 MB. */
    private static final int MAX_TOTAL_ADS = 1_000_000;

    private static final int MAX_KEPT = 64;

    private final Loop loop;
    private final Shelf shelf;
    /** Least recently used first. */
    private final SequencedMap<Key, Kept> kept = new LinkedHashMap<>();

    /** {@code oldPublish} is 0 for the ranking that follows the present. */
    private record Key(long advertiserId, int fromMinute, int endMinute, long oldPublish) {}

    /** The ranking completes on a query thread.  */
    private record Kept(long publish, CompletableFuture<Ranking> ranking) {
        @Nullable
        Ranking finished() {
            return ranking.isDone() && !ranking.isCompletedExceptionally() ? ranking.resultNow() : null;
        }
    }

    Rankings(Loop loop, Shelf shelf) {
        this.loop = loop;
        this.shelf = shelf;
    }

    CompletableFuture<TopAds> read(ReadTopAds request) {
        if (request.asOfMs() != null && request.page().cursor() == null) {
            return shelf.read(loop::query, view -> {
                TopAdsQuery query = TopAdsQuery.of(view, request);
                return query.page(Ranking.of(view, query.selection(), null));
            });
        }
        TopAdsQuery query = TopAdsQuery.of(shelf.view(), request);
        CompletableFuture<Ranking> ranking = ranking(query.selection());
        // A page of a finished ranking may still take milliseconds, which the loop must not spend.
        return ranking.thenCompose(ranked -> ranked.size() < MIN_KEPT_ADS
                ? CompletableFuture.completedFuture(query.page(ranked))
                : loop.query(() -> query.page(ranked)));
    }

    private CompletableFuture<Ranking> ranking(Selection selection) {
        // A later page asks for an old publish, and must not displace the ranking that follows the present.
        boolean present = selection.throughPublish() == shelf.view().lastPublish();
        Key latest = new Key(selection.advertiserId(), selection.fromMinute(), selection.endMinute(), 0);
        Kept last = kept.get(latest);
        boolean fits = present || (last != null && last.publish() == selection.throughPublish());
        Key key = fits
                ? latest
                : new Key(latest.advertiserId(), latest.fromMinute(), latest.endMinute(), selection.throughPublish());
        Kept found = kept.get(key);
        if (found == null
                || found.publish() != selection.throughPublish()
                || found.ranking().isCompletedExceptionally()) {
            Ranking earlier = found == null ? null : found.finished();
            found = new Kept(
                    selection.throughPublish(), shelf.read(loop::query, view -> Ranking.of(view, selection, earlier)));
            evict();
        }
        kept.putLast(key, found);
        return found.ranking();
    }

    private void evict() {
        long ads = 0;
        int count = 0;
        for (Iterator<Kept> newestFirst = kept.reversed().values().iterator(); newestFirst.hasNext(); ) {
            Kept each = newestFirst.next();
            Ranking ranking = each.finished();
            int size = ranking == null ? 0 : ranking.size();
            if ((each.ranking().isDone() && size < MIN_KEPT_ADS) || count == MAX_KEPT || ads + size > MAX_TOTAL_ADS) {
                newestFirst.remove();
            } else {
                ads += size;
                count++;
            }
        }
    }
}
