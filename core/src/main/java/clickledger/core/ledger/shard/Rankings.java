package clickledger.core.ledger.shard;

import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.read.Ranking;
import clickledger.core.ledger.read.TopAdsQuery;
import clickledger.core.ledger.store.Selection;
import clickledger.core.replica.Loop;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers top ads. Ranking 250,000 ads over a day reads millions of rows, so a large ranking is kept and shared by all
 * who ask for it, and one for another publish or a shifted range starts from the nearest that is kept.
 */
final class Rankings {
    private static final int MIN_KEPT_ADS = 1000;

    /** About 60 MB. */
    private static final int MAX_TOTAL_ADS = 1_100_000;

    private static final int MAX_KEPT = 64;

    private final Loop loop;
    private final RunSet runSet;
    private final RankingTurns turns;

    /** Least recently used first. The rankings complete on query threads. */
    private final SequencedMap<Selection, CompletableFuture<Ranking>> kept = new LinkedHashMap<>();

    Rankings(Loop loop, RunSet runSet) {
        this.loop = loop;
        this.runSet = runSet;
        turns = new RankingTurns(loop);
    }

    CompletableFuture<TopAds> read(ReadTopAds request) {
        if (TopAdsQuery.readsFiles(runSet.view(), request)) {
            return runSet.read(loop::query, view -> TopAdsQuery.of(view, request))
                    .thenComposeAsync(this::page, loop);
        }
        return page(TopAdsQuery.of(runSet.view(), request));
    }

    private CompletableFuture<TopAds> page(TopAdsQuery query) {
        // A page of a finished ranking may still take milliseconds, which the loop must not spend.
        return ranking(query.selection())
                .thenCompose(ranked -> ranked.size() < MIN_KEPT_ADS
                        ? CompletableFuture.completedFuture(query.page(ranked))
                        : loop.query(() -> query.page(ranked)));
    }

    private CompletableFuture<Ranking> ranking(Selection selection) {
        CompletableFuture<Ranking> found = kept.get(selection);
        if (found == null || found.isCompletedExceptionally()) {
            evict();
            found = turns.take(selection.advertiserId(), () -> make(selection));
        }
        kept.putLast(selection, found);
        return found;
    }

    private CompletableFuture<Ranking> make(Selection selection) {
        // Those that waited for their turn would otherwise all be kept.
        evict();
        List<Ranking> relatives = kept.values().stream()
                .map(Rankings::finished)
                .filter(Objects::nonNull)
                .filter(ranking -> ranking.selection().advertiserId() == selection.advertiserId())
                .toList();
        // What the new ranking follows on from is seldom wanted again, and must not displace other ranges.
        relatives.stream()
                .map(Ranking::selection)
                .filter(other -> other.throughPublish() < selection.throughPublish())
                .filter(other -> other.through(selection.throughPublish()).equals(selection))
                .forEach(older -> kept.putFirst(older, kept.remove(older)));
        return runSet.withView(view -> Ranking.of(view, selection, relatives, loop));
    }

    private void evict() {
        long ads = 0;
        int count = 0;
        for (Iterator<CompletableFuture<Ranking>> newestFirst =
                        kept.reversed().values().iterator();
                newestFirst.hasNext(); ) {
            CompletableFuture<Ranking> each = newestFirst.next();
            boolean done = each.isDone();
            Ranking ranking = finished(each);
            int size = ranking == null ? 0 : ranking.size();
            if ((done && size < MIN_KEPT_ADS) || count == MAX_KEPT || ads + size > MAX_TOTAL_ADS) {
                newestFirst.remove();
            } else {
                ads += size;
                count++;
            }
        }
    }

    private static @Nullable Ranking finished(CompletableFuture<Ranking> ranking) {
        return ranking.isDone() && !ranking.isCompletedExceptionally() ? ranking.resultNow() : null;
    }
}
