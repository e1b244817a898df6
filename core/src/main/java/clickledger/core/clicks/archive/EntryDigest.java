package clickledger.core.clicks.archive;

import static clickledger.core.clicks.archive.RowsDigest.code;
import static clickledger.core.clicks.archive.RowsDigest.ofValue;

import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;

/**
 * The digest of one log entry's attempts, before they have positions and a stamp. With those, a few multiplications make
 * it a part of a {@link RowsDigest}.
 *
 * @param sum of the rows' digests
 * @param indexedSum of each row's digest times its index in the entry
 */
public record EntryDigest(long sum, long indexedSum) {
    private static final long CLICK_ID = code("click_id");
    private static final long ADVERTISER = code("advertiser_id");
    private static final long AD = code("ad_id");
    private static final long EVENT_TIME = code("event_time_ms");
    private static final long COST = code("cost_micros");
    private static final long SOURCE = code("source");

    public static EntryDigest of(AttemptRows row) {
        byte[] id = new byte[ClickIds.MAX_LENGTH];
        long sum = 0;
        long indexedSum = 0;
        for (long index = 0; row.next(); index++) {
            long digest = ofValue(CLICK_ID, code(id, 0, ClickIds.unpack(row.array(), row.start(), id, 0)))
                    + ofValue(ADVERTISER, row.advertiserId())
                    + ofValue(AD, row.adId())
                    + ofValue(EVENT_TIME, row.eventTimeMs())
                    + ofValue(COST, row.costMicros());
            if (row.sourceLength() != AttemptRows.NO_SOURCE) {
                digest += ofValue(SOURCE, code(row.array(), row.end() - row.sourceLength(), row.sourceLength()));
            }
            sum += digest;
            indexedSum += index * digest;
        }
        return new EntryDigest(sum, indexedSum);
    }
}
