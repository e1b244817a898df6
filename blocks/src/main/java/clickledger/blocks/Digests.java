package clickledger.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The digests of values, whose sums tie rows in any encoding to what was sent. They guard against bugs and flipped bits, not against an
 * adversary. docs/internals/archive.md specifies them, and they never change.
 */
public final class Digests {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long CLICK_ID = code("click_id");
    private static final long ADVERTISER = code("advertiser_id");
    private static final long AD = code("ad_id");
    private static final long EVENT_TIME = code("event_time_ms");
    private static final long COST = code("cost_micros");
    private static final long SOURCE = code("source");

    private Digests() {}

    /** An attempt's digest is the sum of this, {@link #ofNumbers} and {@link #ofSource}. */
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
        return length == AttemptBlock.NO_SOURCE ? 0 : ofValue(SOURCE, code(utf8, offset, length));
    }

    /** The digest of one value that is not null. The column, and a text, are given by their codes. */
    public static long ofValue(long column, long value) {
        long mixed = (value + column) * MULTIPLIER;
        return (mixed ^ mixed >>> 32) * MULTIPLIER;
    }

    /** Odd, so that no wrong value is multiplied away. */
    public static long weight(long position) {
        return 2 * position + 1;
    }

    public static long code(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return code(utf8, 0, utf8.length);
    }

    public static long code(byte[] utf8, int offset, int length) {
        long code = length;
        int end = offset + length;
        int at = offset;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            code = ofValue(code, (long) AttemptBlock.WORDS.get(utf8, at));
        }
        return at == end ? code : ofValue(code, lastWord(utf8, at, end));
    }

    /** The one to seven bytes that are left, filled up with zeros. */
    private static long lastWord(byte[] bytes, int at, int end) {
        if (end >= Long.BYTES) {
            return (long) AttemptBlock.WORDS.get(bytes, end - Long.BYTES) >>> (Long.SIZE - Byte.SIZE * (end - at));
        }
        long word = 0;
        for (int i = end - 1; i >= at; i--) {
            word = word << Byte.SIZE | (bytes[i] & 0xFF);
        }
        return word;
    }
}
