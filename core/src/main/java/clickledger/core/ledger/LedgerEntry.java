package clickledger.core.ledger;

import clickledger.core.ledger.store.Row;

/**
 * One revision of one window. It never changes, and is the same on every replica.
 *
 * @param total the window's figures with this revision
 * @param publish the number of the {@link Publish} that holds it, within the advertiser's ledger shard
 */
public record LedgerEntry(
        long advertiserId,
        long adId,
        long windowStartMs,
        long revision,
        Reason reason,
        Amounts delta,
        Amounts total,
        int billingPeriod,
        long publish,
        long watermarkMs,
        long recordedAtMs) {

    /** The window, in minutes since 1970. */
    public int minute() {
        return (int) (windowStartMs / Row.MINUTE_MS);
    }

    /** Advertiser, ad, the window's minute since 1970, and revision. */
    public String entryId() {
        return advertiserId + "-" + adId + "-" + minute() + "-" + revision;
    }
}
