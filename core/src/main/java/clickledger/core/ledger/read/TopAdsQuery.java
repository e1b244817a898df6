package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.store.Selection;
import java.util.List;

/**
 * One page of an advertiser's ads by cost. The cursor fixes the publish, so that no ad moves between pages.
 *
 * @param selection what the {@link Ranking} must be made of
 * @param digest of the selection's last publish, or 0
 */
public record TopAdsQuery(Selection selection, long watermarkMs, int digest, Rank after, int limit) {
    private static final LedgerCursors CURSORS = new LedgerCursors("ads", 5, 3);

    /** It may read files.  */
    public static TopAdsQuery of(View view, ReadTopAds request) {
        long[] cursor = CURSORS.decode(request.page(), 1);
        LedgerCursors.Fixed fixed = CURSORS.fix(
                view,
                request.page(),
                request.asOfMs(),
                publish -> Selection.of(request.advertiserId(), null, request.range(), publish));
        Rank after = request.page().cursor() == null ? Rank.TOP : new Rank(cursor[3], cursor[4], cursor[2]);
        return new TopAdsQuery(
                fixed.selection(),
                fixed.watermarkMs(),
                fixed.digest(),
                after,
                request.page().limit());
    }

    /** The answer while the ranking is still being made. */
    public TopAds unfinished() {
        return new TopAds(watermarkMs, List.of(), cursorAfter(after));
    }

    String cursorAfter(Rank rank) {
        return CURSORS.encodeMarked(
                digest, selection.throughPublish(), watermarkMs, rank.adId(), rank.costHigh(), rank.costLow());
    }
}
