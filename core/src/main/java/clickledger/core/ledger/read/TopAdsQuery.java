package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.store.Selection;

/**
 * One page of an advertiser's ads by cost. The cursor fixes the publish, so that no ad moves between pages.
 *
 * @param selection what the {@link Ranking} must be made of
 */
public record TopAdsQuery(Selection selection, long watermarkMs, long skip, int limit) {
    private static final LedgerCursors CURSORS = new LedgerCursors("ads", 3);

    /** Whether {@link #of} must search the publishes for an earlier watermark. */
    public static boolean readsFiles(View view, ReadTopAds request) {
        return request.page().cursor() == null && request.asOfMs() != null && request.asOfMs() < view.watermarkMs();
    }

    public static TopAdsQuery of(View view, ReadTopAds request) {
        long[] cursor = CURSORS.decode(request.page());
        View.Moment moment =
                request.page().cursor() == null ? view.moment(request.asOfMs()) : new View.Moment(cursor[0], cursor[1]);
        if (moment.publish() > view.lastPublish()) {
            throw CURSORS.invalid();
        }
        Selection selection = Selection.of(request.advertiserId(), null, request.range(), moment.publish());
        return new TopAdsQuery(
                selection, moment.watermarkMs(), cursor[2], request.page().limit());
    }

    public TopAds page(Ranking ranking) {
        int from = (int) Math.min(skip, ranking.size());
        int end = Math.min(from + limit, ranking.size());
        String next = end < ranking.size() ? CURSORS.encode(selection.throughPublish(), watermarkMs, end) : null;
        return new TopAds(watermarkMs, ranking.ads(from, end), next);
    }
}
