package clickledger.server.ingest;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a sound click had around its values, such as {@code ,"ad_id":}, with the quotes of its strings, its nulls and its currency. A sender's
 * clicks seldom differ in any of that. This is the first piece of such text, as three words under masks, and the kind of value that follows it.
 *
 * @param field the value's, as {@link ClickReader} numbers them
 */
record ClickLayout(
        long first,
        long second,
        long third,
        long firstMask,
        long secondMask,
        long thirdMask,
        int length,
        Value value,
        int field,
        @Nullable ClickLayout next) {
    private static final int PIECE_BYTES = 3 * Long.BYTES;
    private static final int MAX_PIECES = 128;

    enum Value {
        DIGITS,
        TEXT,
        RFC_3339,
        /** Of a field that clicks don't have. */
        IGNORED,
        /** The piece is followed by another, or ends the click. */
        NONE
    }

    private record Span(int start, int length, Value value, int field) {}

    boolean isAt(JsonBytes json, int at) {
        return (json.wordAt(at) & firstMask) == first
                && (json.wordAt(at + Long.BYTES) & secondMask) == second
                && (thirdMask == 0 || (json.wordAt(at + 2 * Long.BYTES) & thirdMask) == third);
    }

    /**
     * Of a click that the {@link ItemScanner} has read, and that was sound. Null if it has too many pieces.
     *
     * @param hasCurrency if not, a field such as {@code currency_code} stands in for it, so a click with another value there must not fit
     */
    static @Nullable ClickLayout of(JsonBytes json, FieldNames names, int start, boolean hasCurrency) {
        List<Span> spans = new ArrayList<>();
        int fixedFrom = start;
        int at = start;
        do {
            int name = json.skipBlanks(at + 1);
            int field = names.find(json.wordAt(name), json.wordAt(name + Long.BYTES), FieldNames.UNKNOWN);
            int valueStart = json.skipName(name);
            int valueEnd = json.skipValue(valueStart);
            Value value = valueOf(json, field, valueStart, valueEnd);
            boolean standsIn =
                    value == Value.IGNORED && !hasCurrency && CostCurrency.mayBeIn(json.plainTextAt(name + 1));
            if (value != Value.NONE && !standsIn) {
                int quote = value != Value.IGNORED && json.byteAt(valueStart) == '"' ? 1 : 0;
                add(spans, fixedFrom, valueStart + quote, value, field);
                fixedFrom = valueEnd - quote;
            }
            at = json.skipBlanks(valueEnd);
        } while (json.byteAt(at) == ',' && spans.size() <= MAX_PIECES);
        add(spans, fixedFrom, at + 1, Value.NONE, FieldNames.UNKNOWN);
        return json.byteAt(at) == '}' && spans.size() <= MAX_PIECES ? of(json, spans) : null;
    }

    private static Value valueOf(JsonBytes json, int field, int start, int end) {
        if (field == FieldNames.UNKNOWN) {
            return Value.IGNORED;
        }
        if (field == ClickReader.CURRENCY || json.byteAt(start) == 'n') {
            return Value.NONE;
        }
        if (field == ClickReader.CLICK_ID || field == ClickReader.SOURCE) {
            return Value.TEXT;
        }
        boolean isDate =
                field == ClickReader.EVENT_TIME && json.byteAt(start) == '"' && json.skipDigits(start + 1) < end - 1;
        return isDate ? Value.RFC_3339 : Value.DIGITS;
    }

    private static void add(List<Span> spans, int from, int to, Value value, int field) {
        for (int at = from; at < to && spans.size() <= MAX_PIECES; at += PIECE_BYTES) {
            boolean isLast = to - at <= PIECE_BYTES;
            spans.add(new Span(at, isLast ? to - at : PIECE_BYTES, isLast ? value : Value.NONE, field));
        }
    }

    private static @Nullable ClickLayout of(JsonBytes json, List<Span> spans) {
        ClickLayout layout = null;
        for (Span span : spans.reversed()) {
            long firstMask = mask(span.length);
            long secondMask = mask(span.length - Long.BYTES);
            long thirdMask = mask(span.length - 2 * Long.BYTES);
            layout = new ClickLayout(
                    json.wordAt(span.start) & firstMask,
                    json.wordAt(span.start + Long.BYTES) & secondMask,
                    json.wordAt(span.start + 2 * Long.BYTES) & thirdMask,
                    firstMask,
                    secondMask,
                    thirdMask,
                    span.length,
                    span.value,
                    span.field,
                    layout);
        }
        return layout;
    }

    private static long mask(int bytes) {
        return bytes >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, bytes))) - 1;
    }
}
