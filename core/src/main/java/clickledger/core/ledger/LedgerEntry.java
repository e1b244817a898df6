package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Format;
import clickledger.core.ledger.store.Row;
import clickledger.core.model.ClusterSpec;

/**
 * One revision of one window. It never changes, and is the same on every replica.
 *
 * @param total the window's figures with this revision
 * @param publish the number of the {@link Publish} that holds it, within the advertiser's ledger shard
 */
@Format("ledger.entry")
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

    /** Advertiser, ad, the window's minute since 1970, and revision. If a restored cluster has published it, that one's series follows. */
    public String entryId(ClusterSpec spec) {
        return advertiserId + "-" + adId + "-" + minute() + "-" + revision
                + spec.restoredSeriesOf(advertiserId, publish)
                        .map(series -> "-" + series)
                        .orElse("");
    }

    void write(ByteWriter rows) {
        rows.writeSigned(advertiserId);
        rows.writeSigned(adId);
        rows.writeSigned(windowStartMs);
        rows.writeSigned(revision);
        rows.writeByte(reason.code());
        PackedPage.writeAmounts(rows, delta);
        PackedPage.writeAmounts(rows, total);
        rows.writeSigned(billingPeriod);
        rows.writeSigned(publish);
        rows.writeSigned(watermarkMs);
        rows.writeSigned(recordedAtMs);
    }

    static LedgerEntry read(ByteReader rows) {
        return new LedgerEntry(
                rows.readSigned(),
                rows.readSigned(),
                rows.readSigned(),
                rows.readSigned(),
                Reason.ofCode(rows.readByte()),
                PackedPage.readAmounts(rows),
                PackedPage.readAmounts(rows),
                (int) rows.readSigned(),
                rows.readSigned(),
                rows.readSigned(),
                rows.readSigned());
    }
}
