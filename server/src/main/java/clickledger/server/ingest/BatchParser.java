package clickledger.server.ingest;

import clickledger.server.http.Bytes;
import clickledger.server.http.Json;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.base.ParserBase;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads a body's items into a {@link ParsedBatch}. What the {@link ItemScanner} declines, one parser reads whole if it can. A parser can't go on after a
 * syntax error, so then the body is read again, split into items that get a parser each.
 */
final class BatchParser {
    private static final int MAX_DEPTH = 64;
    /** Bounds the parser's own buffers. Unknown fields are skipped, and may be longer. */
    private static final int MAX_VALUE_CHARS = 64 << 10;

    static final JsonFactory JSON = JsonFactory.builder()
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxStringLength(MAX_VALUE_CHARS)
                    .build())
            .build();

    private static final byte[] UTF8_BOM = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final int MAX_MESSAGE_CHARS = 120;
    private static final int GZIP_MAGIC = 0x1F8B;

    /** In hex: a brace in either UTF-16, and deflated gzip. */
    private static final List<String> ENCODED_STARTS = List.of("fffe7b00", "feff007b", "1f8b08");

    private final byte[] body;
    private final int start;
    private final int end;
    private final ParsedBatch<?> batch;

    /** Where the latest parser's offsets count from. */
    private int openedAt;

    private BatchParser(Bytes bytes, ParsedBatch<?> batch) {
        body = bytes.array();
        end = bytes.length();
        this.batch = batch;
        start = startOf(bytes);
    }

    /** Throws a {@link Problem} if the body has too many items, or if they can't be told apart. */
    static void parse(Bytes body, BodyFormat format, ParsedBatch<?> batch) {
        if (!ItemScanner.scan(body, startOf(body), format, batch)) {
            batch.clear();
            parseByJackson(body, format, batch);
        }
    }

    /** Reads the one item that lies from {@code start} to the end of these bytes. */
    static void parseOne(Bytes bytes, int start, ParsedBatch<?> batch) {
        new BatchParser(bytes, batch).parseItem(start, bytes.length());
    }

    static void parseByJackson(Bytes body, BodyFormat format, ParsedBatch<?> batch) {
        // In a log, the start of another encoding may be only one bad line.
        boolean isLog = format == BodyFormat.NDJSON && batch.takesAnyInvalid();
        if (!isLog) {
            requireUtf8(body);
        }
        BatchParser parser = new BatchParser(body, batch);
        switch (format) {
            case JSON -> parser.parseJson();
            case NDJSON -> parser.parseLines();
        }
        if (isLog && batch.parts().isEmpty() && startsAsEncodedItems(body)) {
            requireUtf8(body);
        }
    }

    private static int startOf(Bytes body) {
        int bom = UTF8_BOM.length;
        return body.length() >= bom && Arrays.equals(body.array(), 0, bom, UTF8_BOM, 0, bom) ? bom : 0;
    }

    private void parseJson() {
        JsonParser json = open(start, end);
        try (json) {
            JsonToken first = json.nextToken();
            if (first == JsonToken.START_ARRAY) {
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    batch.add(read(json));
                }
            } else if (first == JsonToken.START_OBJECT) {
                batch.add(read(json));
            } else {
                throw Problem.invalid("the body must be a JSON object or an array of them, but it is "
                        + (first == null ? "empty" : FieldReader.kindOf(new ParsedValue(json))));
            }
            if (json.nextToken() != null) {
                throw Problem.invalid("the body has more than one JSON value; put the items into an array, or send"
                        + " one a line as Content-Type: application/x-ndjson");
            }
        } catch (JacksonException e) {
            batch.clear();
            if (!ItemBorders.ofArray(Arrays.copyOf(body, end), start, this::parseItem)) {
                throw Problem.invalid(
                        "the body is " + describe(e, json) + " (line " + ((ParserBase) json).getTokenLineNr() + ")");
            }
        }
    }

    private void parseLines() {
        if (!parseSoundLines()) {
            batch.clear();
            ItemBorders.ofLines(Arrays.copyOf(body, end), start, this::parseItem);
        }
    }

    /** Whether each line was blank or held exactly one JSON value. */
    private boolean parseSoundLines() {
        try (ParserBase json = (ParserBase) open(start, end)) {
            int lastLine = 0;
            while (json.nextToken() != null) {
                int line = json.getTokenLineNr();
                String fault = read(json);
                if (line == lastLine || json.getTokenLineNr() != line) {
                    return false;
                }
                batch.add(fault);
                lastLine = line;
            }
            return true;
        } catch (JacksonException e) {
            return false;
        }
    }

    private void parseItem(int from, int to) {
        batch.add(readAlone(from, to));
    }

    private @Nullable String readAlone(int from, int to) {
        JsonParser json = open(from, to);
        try (json) {
            json.nextToken();
            String fault = read(json);
            return json.nextToken() == null ? fault : "the item is followed by another value; send one item a line";
        } catch (JacksonException e) {
            return "the item is " + describe(e, json);
        }
    }

    private @Nullable String read(JsonParser json) {
        return batch.reader().read(json, this::addUnknown);
    }

    private void addUnknown(JsonParser json) {
        int value = openedAt + (int) json.currentTokenLocation().getByteOffset();
        if (batch.reader().judgesUnknown(body, value)) {
            batch.reader().addUnknown(json.currentName(), shortTextOf(json, value));
        }
    }

    /** A long string must be skipped, since the parser would refuse to read it. */
    private String shortTextOf(JsonParser json, int start) {
        if (json.currentToken() != JsonToken.VALUE_STRING) {
            return json.currentToken().isScalarValue() ? json.getString() : ItemReader.UNREAD;
        }
        for (int at = start + 1;
                at < Math.min(end, start + ItemReader.MAX_UNKNOWN_BYTES);
                at += body[at] == '\\' ? 2 : 1) {
            if (body[at] == '"') {
                return json.getString();
            }
        }
        return ItemReader.UNREAD;
    }

    private JsonParser open(int from, int to) {
        openedAt = from;
        return JSON.createParser(ObjectReadContext.empty(), body, from, to - from);
    }

    private static String describe(JacksonException failure, JsonParser json) {
        String cause;
        if (failure instanceof UnexpectedEndOfInputException) {
            cause = "it ends early";
        } else if (failure instanceof StreamConstraintsException) {
            cause = json.streamReadContext().getNestingDepth() >= MAX_DEPTH
                    ? "it is nested more than " + MAX_DEPTH + " deep"
                    : "a name or a value is far too long";
        } else {
            String message = Json.syntaxError(failure);
            cause = message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS));
        }
        String field = outermostField(json.streamReadContext());
        return "not valid JSON" + (field == null ? "" : " at or after " + Values.quote(field)) + ": " + cause;
    }

    private static @Nullable String outermostField(TokenStreamContext innermost) {
        String field = null;
        for (TokenStreamContext level = innermost; level != null; level = level.getParent()) {
            field = level.hasCurrentName() ? level.currentName() : field;
        }
        return field;
    }

    /** To take a whole body in the wrong encoding for bad lines would lose all of a shipper's clicks. */
    private static boolean startsAsEncodedItems(Bytes body) {
        String start = HexFormat.of().formatHex(body.array(), 0, Math.min(body.length(), Integer.BYTES));
        return ENCODED_STARTS.stream().anyMatch(start::startsWith);
    }

    /** Names the two mistakes that would otherwise show as a strange character. */
    private static void requireUtf8(Bytes body) {
        int first = body.length() < 2 ? -1 : (body.array()[0] & 0xFF) << 8 | (body.array()[1] & 0xFF);
        if (first == 0xFFFE || first == 0xFEFF) {
            throw Problem.invalid("the body is UTF-16; send UTF-8, or add charset=utf-16 to Content-Type");
        }
        if (first == GZIP_MAGIC) {
            throw Problem.invalid("the body is gzip; add the header Content-Encoding: gzip");
        }
    }
}
