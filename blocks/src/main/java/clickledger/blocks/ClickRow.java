package clickledger.blocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** A click on its way into or out of a {@link PackedBody}. Nothing has judged its values. One object serves row after row. */
public final class ClickRow {
    public static final int MAX_ID_BYTES = 254;
    public static final int MAX_SOURCE_BYTES = 1000;
    public static final int CURRENCY_BYTES = 3;
    public static final int NO_CURRENCY = 0;

    /** About what a click's JSON takes besides its id and its source. */
    public static final int OTHER_JSON_BYTES = 100;

    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    /** Holds the id's text and the source's UTF-8. */
    public byte[] texts = {};

    public int idStart;
    public int idLength;
    public int sourceStart;

    /** Or {@link AttemptBlock#NO_SOURCE}. */
    public int sourceLength;

    public long advertiserId;
    public long adId;
    public long eventTimeMs;
    public long costMicros;

    /** The bytes of its code, the first lowest. */
    public int currency;

    /** Set by a reader that has found all of a block's ids and sources {@link #isPrintable printable}, which is cheaper than asking for each. */
    public boolean isKnownPrintable;

    /** Whether the text has only printable ASCII. */
    public static boolean isPrintable(byte[] text, int offset, int length) {
        long strange = 0;
        int end = offset + length;
        int at = offset;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            long word = (long) AttemptBlock.WORDS.get(text, at);
            strange |= word | (word - ' ' * EACH_BYTE) | (word + EACH_BYTE);
        }
        for (; at < end; at++) {
            int next = text[at] & 0xFF;
            strange |= next | (next - ' ') | (next + 1);
        }
        return (strange & (EACH_BYTE << 7)) == 0;
    }

    /** As {@link #currency} has it. The code is three ASCII characters. */
    public static int currencyOf(String code) {
        return code.charAt(0) | code.charAt(1) << 8 | code.charAt(2) << 16;
    }

    /** Of all that is stored, which the currency is not. */
    long digest() {
        return Digests.ofId(texts, idStart, idLength)
                + Digests.ofNumbers(advertiserId, adId, eventTimeMs, costMicros)
                + Digests.ofSource(texts, sourceStart, sourceLength);
    }

    /** The item that it stands for, with no line feed. Bytes that are no UTF-8 stay so, for the reader to refuse. */
    public void writeJson(ByteWriter json) {
        write("{\"click_id\":", json);
        quote(texts, idStart, idLength, json);
        write(
                ",\"advertiser_id\":" + advertiserId + ",\"ad_id\":" + adId + ",\"event_time\":" + eventTimeMs
                        + ",\"cost_micros\":" + costMicros,
                json);
        if (sourceLength != AttemptBlock.NO_SOURCE) {
            write(",\"source\":", json);
            quote(texts, sourceStart, sourceLength, json);
        }
        if (currency != NO_CURRENCY) {
            write(",\"currency\":", json);
            quote(new byte[] {(byte) currency, (byte) (currency >> 8), (byte) (currency >> 16)}, 0, 3, json);
        }
        json.writeByte('}');
    }

    private static void quote(byte[] utf8, int start, int length, ByteWriter json) {
        json.writeByte('"');
        int plainFrom = start;
        for (int at = start; at < start + length; at++) {
            int next = utf8[at] & 0xFF;
            if (next < ' ' || next == '"' || next == '\\') {
                json.write(utf8, plainFrom, at - plainFrom);
                write((next < 0x10 ? "\\u000" : "\\u00") + Integer.toHexString(next), json);
                plainFrom = at + 1;
            }
        }
        json.write(utf8, plainFrom, start + length - plainFrom);
        json.writeByte('"');
    }

    private static void write(String ascii, ByteWriter json) {
        json.write(ascii.getBytes(US_ASCII), 0, ascii.length());
    }
}
