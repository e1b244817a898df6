package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.AdTotal;
import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Run;
import clickledger.core.ledger.store.Selection;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;

/** An advertiser's ads by cost. The cursor fixes the publish, so that no ad moves between pages. */
public final class TopAdsQuery {
    private static final Cursors CURSORS = new Cursors("ads", 3);
    private static final Comparator<Row> HIGHEST_COST_FIRST =
            ((Comparator<Row>) (one, other) -> other.compareCost(one)).thenComparingLong(ad -> ad.adId);

    private TopAdsQuery() {}

    public static TopAds read(View view, ReadTopAds request) {
        long[] cursor = CURSORS.decode(request.page());
        View.Moment moment =
                request.page().cursor() == null ? view.moment(request.asOfMs()) : new View.Moment(cursor[0], cursor[1]);
        Selection selection = Selection.of(request.advertiserId(), null, request.range(), moment.publish());
        Long2ObjectMap<Row> byAd = new Long2ObjectOpenHashMap<>();
        for (Run run : view.runs(selection::mayBeIn)) {
            run.sum(selection, Run.Grouping.BY_AD, row -> {
                Row ad = byAd.computeIfAbsent(row.adId, _ -> new Row());
                ad.adId = row.adId;
                ad.add(row);
            });
        }
        List<AdTotal> ads = byAd.values().stream()
                .sorted(HIGHEST_COST_FIRST)
                .skip(cursor[2])
                .limit(request.page().limit())
                .map(ad -> new AdTotal(ad.adId, ad.amounts()))
                .toList();
        long given = cursor[2] + ads.size();
        String next = given < byAd.size() ? CURSORS.encode(moment.publish(), moment.watermarkMs(), given) : null;
        return new TopAds(moment.watermarkMs(), ads, next);
    }
}
