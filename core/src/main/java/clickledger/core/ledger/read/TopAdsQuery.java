package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.store.Selection;
import java.util.List;

/**
 * One page of an advertiser's ads by cost. The cursor fixes the publish, so that no ad moves between pages.
 *
 * @param selection what the {@link Ranking} must be made of
 */
public record TopAdsQuery(Selection selection, long watermarkMs, Rank after, int limit) {
    private static final LedgerCursors CURSORS = new LedgerCursors("ads", 5, 3);

    /** Whether {@link #of} must search the publishes for an earlier watermark. */
    public static boolean readsFiles(View view, ReadTopAds request) {
        return request.page().cursor() == null && request.asOfMs() != null && request.asOfMs() < view.watermarkMs();
    }

    public static TopAdsQuery of(View view, ReadTopAds request) {
        long[] cursor = CURSORS.decode(request.page());
        View.Moment moment = CURSORS.fixedMoment(view, request.page(), request.asOfMs());
        Selection selection = Selection.of(request.advertiserId(), null, request.range(), moment.publish());
        Rank after = request.page().cursor() == null ? Rank.TOP : new Rank(cursor[3], cursor[4], cursor[2]);
        return new TopAdsQuery(
                selection, moment.watermarkMs(), after, request.page().limit());
    }

    /** The answer while the ranking is still being made. */
    public TopAds unfinished() {
        return new TopAds(watermarkMs, List.of(), cursorAfter(after));
    }

    String cursorAfter(Rank rank) {
        return CURSORS.encode(selection.throughPublish(), watermarkMs, rank.adId(), rank.costHigh(), rank.costLow());
    }
}
