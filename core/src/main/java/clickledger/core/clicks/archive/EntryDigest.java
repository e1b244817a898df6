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
    private static final long LOW_HALF = 0xFFFF_FFFFL;
    private static final long HYPHEN = '-';

    public static EntryDigest of(AttemptRows row) {
        long sum = 0;
        long indexedSum = 0;
        for (long index = 0; row.next(); index++) {
            long digest = ofValue(CLICK_ID, codeOfId(row.array(), row.start()))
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

    private static long codeOfId(byte[] packed, int offset) {
        return ClickIds.isUuid(packed, offset)
                ? codeOfUuid(ClickIds.uuidHigh(packed, offset), ClickIds.uuidLow(packed, offset))
                : code(packed, offset + 1, ClickIds.packedLength(packed, offset) - 1);
    }

    /**
     * The code of "aaaaaaaa -bbbb-bb bb-cccc- ccccdddd dddd". Text that was just stored in other pieces than it is read in
     * would stall the processor, so the words are put together in registers.
     */
    private static long codeOfUuid(long high, long low) {
        long a = characters(high >>> 32);
        long b = characters(high & LOW_HALF);
        long c = characters(low >>> 32);
        long d = characters(low & LOW_HALF);
        long code = ofValue(ClickIds.UUID_LENGTH, a);
        code = ofValue(code, HYPHEN | (b & LOW_HALF) << 8 | HYPHEN << 40 | b >>> 32 << 48);
        code = ofValue(code, b >>> 48 | HYPHEN << 16 | (c & LOW_HALF) << 24 | HYPHEN << 56);
        code = ofValue(code, c >>> 32 | d << 32);
        return ofValue(code, d >>> 32);
    }

    /** The first is in the lowest byte. */
    private static long characters(long digits) {
        return Long.reverseBytes(ClickIds.hexDigits(digits));
    }
}
