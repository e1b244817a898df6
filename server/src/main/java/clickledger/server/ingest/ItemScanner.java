package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import clickledger.server.http.Bytes;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * Finds the fields of well-formed items in a third of Jackson's time. It judges no value and explains no mistake: it declines a
 * body that is not plainly right, and Jackson reads that from the start. As a {@link JsonValue} it is the last whole number or
 * plain string that it found.
 */
final class ItemScanner implements JsonValue {
    private static final int MAX_DIGITS = 18;
    /** Bounds the memory of a layout. */
    private static final int MAX_LAYOUT_BYTES = 4 << 10;
    /** Where items differ more often than this, learning their layouts costs more than it saves. */
    private static final int MAX_LAYOUTS = 4;

    private final byte[] body;
    private final int end;
    private final JsonBytes json;
    private final ParsedBatch<?> batch;
    private final ItemReader<?> reader;
    private final FieldNames names;

    /** Of the last item that was read by its names. */
    private ItemLayout.@Nullable Piece layout;

    private int layoutsLeft = MAX_LAYOUTS;
    private char[] characters = {};
    private boolean isString;
    private int valueStart;
    private int valueEnd;

    private ItemScanner(Bytes bytes, BodyFormat format, ParsedBatch<?> batch) {
        body = bytes.array();
        end = bytes.length();
        this.batch = batch;
        json = new JsonBytes(bytes, format == BodyFormat.NDJSON);
        reader = batch.reader();
        names = reader.names();
    }

    /** Whether it has added all of the body's items. If not, the batch must be cleared. */
    static boolean scan(Bytes body, int start, BodyFormat format, ParsedBatch<?> batch) {
        ItemScanner scanner = new ItemScanner(body.withSlack(), format, batch);
        try {
            return switch (format) {
                case JSON -> scanner.scanJson(start);
                case NDJSON -> scanner.scanLines(start);
            };
        } catch (JacksonException _) {
            return false;
        }
    }

    private boolean scanJson(int start) {
        int at = json.skipBlanks(start);
        boolean isArray = json.byteAt(at) == '[';
        do {
            at = scanItem(isArray ? json.skipBlanks(at + 1) : at);
            if (at > end) {
                return false;
            }
            batch.add(reader.endItem());
            at = json.skipBlanks(at);
        } while (isArray && json.byteAt(at) == ',');
        return isArray ? at < end && json.byteAt(at) == ']' && json.skipBlanks(at + 1) >= end : at >= end;
    }

    private boolean scanLines(int start) {
        for (int at = json.skipBlanks(start); at < end; at = json.skipBlanks(at)) {
            if (isLineEnd(at)) {
                at++;
                continue;
            }
            at = scanItem(at);
            if (at > end || !isLineEnd(json.skipBlanks(at))) {
                return false;
            }
            batch.add(reader.endItem());
        }
        return true;
    }

    private boolean isLineEnd(int at) {
        return at >= end || body[at] == '\n' || body[at] == '\r';
    }

    private int scanItem(int start) {
        int stop = layout == null ? json.declined : scanByLayout(start);
        return stop > end ? scanByNames(start) : stop;
    }

    private int scanByLayout(int start) {
        reader.beginItem();
        int at = start;
        for (ItemLayout.Piece piece = layout; piece != null; piece = piece.next) {
            if (!piece.isAt(json, at)) {
                return json.declined;
            }
            at += piece.length;
            if (piece.field != ItemLayout.NO_VALUE) {
                at = scanValue(piece.field, at);
            }
        }
        return at;
    }

    /** Learns the layout from the second item on, since many bodies have but one. */
    private int scanByNames(int start) {
        if (json.byteAt(start) != '{') {
            return json.declined;
        }
        ItemLayout learned = batch.items() > 0 && layoutsLeft-- > 0 ? new ItemLayout(json) : null;
        reader.beginItem();
        int at = start;
        int afterValue = start;
        int field = FieldNames.UNKNOWN;
        do {
            int name = json.skipBlanks(at + 1);
            field = names.find(json.wordAt(name), json.wordAt(name + Long.BYTES), field);
            int value = field == FieldNames.UNKNOWN
                    ? json.skipName(name)
                    : json.skip(':', name + names.quotedLength(field));
            if (field == FieldNames.UNKNOWN && reader.judgesUnknownFields() && value < end) {
                // A layout skips such fields unseen.
                learned = null;
                addUnknown(name + 1, value);
            }
            if (value > end || value - start > MAX_LAYOUT_BYTES) {
                learned = null;
            }
            if (learned != null) {
                learned.add(afterValue, value, field);
            }
            afterValue = scanValue(field, value);
            at = json.skipBlanks(afterValue);
        } while (json.byteAt(at) == ',');
        if (json.byteAt(at) != '}') {
            return json.declined;
        }
        if (learned != null && at - start <= MAX_LAYOUT_BYTES) {
            learned.add(afterValue, at + 1, ItemLayout.NO_VALUE);
            layout = learned.first();
        }
        return at + 1;
    }

    private void addUnknown(int name, int value) {
        if (json.byteAt(value) != 'n') {
            reader.addUnknown(new String(body, name, json.skipPlainText(name) - name, ISO_8859_1));
        }
    }

    private int scanValue(int field, int start) {
        return field == FieldNames.UNKNOWN ? json.skipValue(start) : scanField(field, start);
    }

    private int scanField(int field, int start) {
        int first = json.byteAt(start);
        isString = first == '"';
        valueStart = isString ? start + 1 : start;
        valueEnd = isString ? json.skipPlainText(valueStart) : json.skipDigits(valueStart);
        int length = length();
        boolean isPlain = isString
                ? json.byteAt(valueEnd) == '"' && length < JsonBytes.MAX_TEXT_BYTES
                : length > 0 && length <= MAX_DIGITS && (first != '0' || length == 1);
        if (!isPlain) {
            return scanRareField(field, start);
        }
        reader.addField(field, this);
        return isString ? valueEnd + 1 : valueEnd;
    }

    /** Such as a string with escapes, which Jackson decodes. */
    private int scanRareField(int field, int start) {
        int stop = json.skipValue(start);
        if (stop > end) {
            return json.declined;
        }
        if (body[start] == 'n') {
            reader.addNull(field);
            return stop;
        }
        try (JsonParser parser = BatchParser.JSON.createParser(ObjectReadContext.empty(), body, start, stop - start)) {
            parser.nextToken();
            reader.addField(field, new ParsedValue(parser));
        }
        return stop;
    }

    @Override
    public JsonToken token() {
        return isString ? JsonToken.VALUE_STRING : JsonToken.VALUE_NUMBER_INT;
    }

    @Override
    public String text() {
        return new String(body, valueStart, length(), ISO_8859_1);
    }

    @Override
    public long whole() {
        return json.digitsValue();
    }

    @Override
    public char[] characters() {
        if (characters.length < length()) {
            characters = new char[2 * length()];
        }
        for (int i = 0; i < length(); i++) {
            characters[i] = (char) body[valueStart + i];
        }
        return characters;
    }

    @Override
    public int offset() {
        return 0;
    }

    @Override
    public int length() {
        return valueEnd - valueStart;
    }

    @Override
    public boolean putPrintable(Text into) {
        into.set(body, valueStart, length());
        return true;
    }
}
