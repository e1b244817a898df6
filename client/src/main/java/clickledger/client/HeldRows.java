package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.AttemptBlock;
import clickledger.blocks.ClickRow;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a {@link Batch} holds a click until it is confirmed: bytes, so that a backlog costs the collector nothing, and a row of
 * its own, so that any subset can be sent, packed or as JSON.
 */
final class HeldRows {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    // Offsets in a row. Its first byte is 0, where an item of JSON has a brace.
    private static final int ID_LENGTH = 1;
    private static final int SOURCE_LENGTH = 2;
    private static final int CURRENCY = 6;
    private static final int ADVERTISER_ID = 10;
    private static final int AD_ID = 18;
    private static final int EVENT_TIME = 26;
    private static final int COST = 34;
    private static final int TEXTS = 42;

    private HeldRows() {}

    /** The click's row, or its JSON if no block can hold it. A node judges the values either way. */
    static byte[] of(Click click) {
        byte[] id = utf8(click.clickId());
        String sourceText = click.source();
        byte[] source = sourceText == null ? new byte[0] : utf8(sourceText);
        String currency = click.currency();
        if (id == null
                || id.length == 0
                || id.length > ClickRow.MAX_ID_BYTES
                || source == null
                || source.length > ClickRow.MAX_SOURCE_BYTES
                || (currency != null && !isCode(currency))) {
            return ItemJson.of(click);
        }
        byte[] row = new byte[TEXTS + id.length + source.length];
        row[ID_LENGTH] = (byte) id.length;
        INTS.set(row, SOURCE_LENGTH, sourceText == null ? AttemptBlock.NO_SOURCE : source.length);
        INTS.set(row, CURRENCY, currency == null ? ClickRow.NO_CURRENCY : ClickRow.currencyOf(currency));
        LONGS.set(row, ADVERTISER_ID, click.advertiserId());
        LONGS.set(row, AD_ID, click.adId());
        LONGS.set(row, EVENT_TIME, click.eventTime().toEpochMilli());
        LONGS.set(row, COST, click.costMicros());
        System.arraycopy(id, 0, row, TEXTS, id.length);
        System.arraycopy(source, 0, row, TEXTS + id.length, source.length);
        return row;
    }

    /** Null also for half of a surrogate pair, which would become a question mark. */
    private static byte @Nullable [] utf8(@Nullable String text) {
        if (text == null) {
            return null;
        }
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                return UTF_8.newEncoder().canEncode(text) ? text.getBytes(UTF_8) : null;
            }
        }
        return text.getBytes(UTF_8);
    }

    private static boolean isCode(String currency) {
        return currency.length() == ClickRow.CURRENCY_BYTES
                && isAscii(currency.charAt(0))
                && isAscii(currency.charAt(1))
                && isAscii(currency.charAt(2));
    }

    private static boolean isAscii(char character) {
        return character >= ' ' && character <= '~';
    }

    static boolean isRow(byte[] item, int start) {
        return item[start] == 0;
    }

    /** What an item counts for in limits, however it is sent: about the bytes of its JSON. */
    static int jsonBytes(byte[] item, int start, int length) {
        return isRow(item, start) ? length - TEXTS + ClickRow.OTHER_JSON_BYTES : length;
    }

    static int idStart(int start) {
        return start + TEXTS;
    }

    static int idLength(byte[] row, int start) {
        return row[start + ID_LENGTH] & 0xFF;
    }

    static void read(byte[] row, int start, ClickRow into) {
        into.texts = row;
        into.idStart = idStart(start);
        into.idLength = idLength(row, start);
        into.sourceStart = into.idStart + into.idLength;
        into.sourceLength = (int) INTS.get(row, start + SOURCE_LENGTH);
        into.currency = (int) INTS.get(row, start + CURRENCY);
        into.advertiserId = (long) LONGS.get(row, start + ADVERTISER_ID);
        into.adId = (long) LONGS.get(row, start + AD_ID);
        into.eventTimeMs = (long) LONGS.get(row, start + EVENT_TIME);
        into.costMicros = (long) LONGS.get(row, start + COST);
    }
}
