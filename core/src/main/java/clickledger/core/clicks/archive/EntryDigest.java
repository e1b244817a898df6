package clickledger.core.clicks.archive;

import static clickledger.core.clicks.archive.RowsDigest.code;
import static clickledger.core.clicks.archive.RowsDigest.ofValue;

import clickledger.core.io.ByteWriter;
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

    private static final long BACKFILL = code("backfill");

    public static final EntryDigest NONE = new EntryDigest(0, 0);

    /** For rows that come with no digest, or with one in doubt. A gateway makes it while it has the texts. */
    public static EntryDigest of(AttemptRows row) {
        byte[] id = new byte[ClickIds.MAX_LENGTH];
        ByteWriter source = new ByteWriter(ClickIds.MAX_LENGTH);
        int[] sourceLength = new int[1];
        long sum = 0;
        long indexedSum = 0;
        for (long index = 0; row.next(); index++) {
            source.truncate(0);
            row.readSources(source, sourceLength);
            String backfill = row.backfill();
            long digest = (backfill == null ? 0 : ofValue(BACKFILL, code(backfill)))
                    + ofId(id, 0, ClickIds.unpack(row.array(), row.start(), id, 0))
                    + ofNumbers(row.advertiserId(), row.adId(), row.eventTimeMs(), row.costMicros())
                    + ofSource(source.array(), 0, sourceLength[0]);
            sum += digest;
            indexedSum += index * digest;
        }
        return new EntryDigest(sum, indexedSum);
    }

    /** A row's digest is the sum of this, {@link #ofNumbers} and {@link #ofSource}. */
    public static long ofId(byte[] text, int offset, int length) {
        return ofValue(CLICK_ID, code(text, offset, length));
    }

    public static long ofNumbers(long advertiserId, long adId, long eventTimeMs, long costMicros) {
        return ofValue(ADVERTISER, advertiserId)
                + ofValue(AD, adId)
                + ofValue(EVENT_TIME, eventTimeMs)
                + ofValue(COST, costMicros);
    }

    public static long ofSource(byte[] utf8, int offset, int length) {
        return length == AttemptRows.NO_SOURCE ? 0 : ofValue(SOURCE, code(utf8, offset, length));
    }

    /** Of these attempts, which are {@code rows} many, and then the others. */
    public EntryDigest followedBy(EntryDigest others, int rows) {
        return new EntryDigest(sum + others.sum, indexedSum + others.indexedSum + rows * others.sum);
    }
}
