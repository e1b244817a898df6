package clickledger.server.ingest;

import static clickledger.server.ingest.JsonBytes.DECLINED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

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

    private final byte[] body;
    private final int end;
    private final JsonBytes json;
    private final ParsedBatch<?> batch;
    private final ItemReader<?> reader;
    private final FieldNames names;

    private char[] characters = {};
    private boolean isString;
    private int valueStart;
    private int valueEnd;

    private ItemScanner(byte[] body, int end, BodyFormat format, ParsedBatch<?> batch) {
        this.body = body;
        this.end = end;
        this.batch = batch;
        json = new JsonBytes(body, format == BodyFormat.NDJSON);
        reader = batch.reader();
        names = reader.names();
    }

    /** Whether it has added all of the body's items. If not, the batch must be cleared. */
    static boolean scan(byte[] body, int start, int end, BodyFormat format, ParsedBatch<?> batch) {
        ItemScanner scanner = new ItemScanner(body, end, format, batch);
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

    /** It may run on past the body's end, into whatever the array holds there. */
    private int scanItem(int start) {
        if (json.byteAt(start) != '{') {
            return DECLINED;
        }
        reader.beginItem();
        int at = start;
        int field = FieldNames.UNKNOWN;
        do {
            int name = json.skipBlanks(at + 1);
            field = names.find(json.wordAt(name), json.wordAt(name + Long.BYTES), field);
            at = field == FieldNames.UNKNOWN
                    ? json.skipValue(json.skipName(name))
                    : scanField(field, json.skip(':', name + names.quotedLength(field)));
            at = json.skipBlanks(at);
        } while (json.byteAt(at) == ',');
        return json.byteAt(at) == '}' ? at + 1 : DECLINED;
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
            return DECLINED;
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
        return json.digits(valueStart, valueEnd);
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
    public boolean copyPrintable(int maxLength, byte[] into) {
        System.arraycopy(body, valueStart, into, 0, Math.min(length(), maxLength));
        return length() <= maxLength;
    }
}
