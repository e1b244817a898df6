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
        UuidDigests uuids = new UuidDigests(CLICK_ID, row.remainingBytes() / (2 * Long.BYTES));
        byte[] bytes = row.array();
        long sum = 0;
        long indexedSum = 0;
        for (long index = 0; row.next(); index++) {
            long digest = ofValue(ADVERTISER, row.advertiserId())
                    + ofValue(AD, row.adId())
                    + ofValue(EVENT_TIME, row.eventTimeMs())
                    + ofValue(COST, row.costMicros());
            if (ClickIds.isUuid(bytes, row.start())) {
                uuids.add(index, ClickIds.uuidHigh(bytes, row.start()), ClickIds.uuidLow(bytes, row.start()));
            } else {
                digest += ofValue(CLICK_ID, code(bytes, row.start() + 1, row.idLength() - 1));
            }
            if (row.sourceLength() != AttemptRows.NO_SOURCE) {
                digest += ofValue(SOURCE, code(bytes, row.end() - row.sourceLength(), row.sourceLength()));
            }
            sum += digest;
            indexedSum += index * digest;
        }
        return uuids.plus(sum, indexedSum);
    }
}
