package clickledger.server.ingest;

import clickledger.server.http.Bytes;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.sym.PropertyNameMatcher;

/**
 * Reads one kind of item into fields of its own, which the next item overwrites. Reading and keeping are two steps,
 * because what follows an item on its line can still spoil it. A field that is null counts as absent.
 */
abstract class ItemReader<P extends ItemGroup> {
    /** No rule reads a longer value of an unknown field. */
    static final int MAX_UNKNOWN_BYTES = 256;

    /** Stands for an unknown field's object, array or longer value. */
    static final String UNREAD = "...";

    private final FieldNames names;
    private final FieldReader values = new FieldReader();
    private int seen;
    private int present;
    private @Nullable String fault;

    ItemReader(FieldNames names) {
        this.names = names;
    }

    /** Of one request. */
    int maxItems() {
        return ParsedBatch.MAX_ITEMS;
    }

    /** Throws a {@link Problem} if its items can't come in that form. */
    ItemBody open(Bytes body, @Nullable String contentType) {
        return ItemBody.ofJson(body, contentType);
    }

    /** Takes the value for the field with that number, or throws a {@link Problem}. */
    abstract void readField(int field, String name, JsonValue json, FieldReader values);

    /** The routing key of the item that was read last. */
    abstract long key();

    /** For one of so many shards, among which a body of that size is divided. */
    abstract P newPart(int bodyBytes, int shards);

    /** Adds the item that was read last. */
    abstract void addTo(P part, int index);

    /** Reads a sound item that is laid out like an earlier one, and tells where it ends, or declines. */
    int readByLayout(JsonBytes json, int start) {
        return json.declined;
    }

    /** Hears of a sound item that was read by its names. */
    void learnLayout(JsonBytes json, int start) {}

    /** Whether {@link #addUnknown} must hear of a field that has no number, and whose value starts there. */
    boolean judgesUnknown(byte[] body, int value) {
        return true;
    }

    /** @param text as {@link JsonValue#text}, or {@link #UNREAD} */
    abstract void addUnknown(String name, String text);

    final FieldNames names() {
        return names;
    }

    /** Reads the value that starts at the parser's present token, to its end, and tells what is wrong with it. */
    final @Nullable String read(JsonParser json, Consumer<JsonParser> onUnknown) {
        JsonValue value = new ParsedValue(json);
        if (!json.isExpectedStartObjectToken()) {
            String kind = FieldReader.kindOf(value);
            json.skipChildren();
            return "an item must be a JSON object, not " + kind;
        }
        beginItem();
        for (int field = json.nextNameMatchAndToken(names.matcher());
                field != PropertyNameMatcher.MATCH_END_OBJECT;
                field = json.nextNameMatchAndToken(names.matcher())) {
            JsonToken token = json.currentToken();
            if (field >= 0 && token == JsonToken.VALUE_NULL) {
                addNull(field);
            } else if (field >= 0) {
                addField(field, value);
            } else if (token != JsonToken.PROPERTY_NAME && token != JsonToken.VALUE_NULL) {
                // An unknown name and its value come in two steps.
                onUnknown.accept(json);
            }
            if (token.isStructStart()) {
                json.skipChildren();
            }
        }
        return endItem();
    }

    void beginItem() {
        seen = 0;
        present = 0;
        fault = null;
    }

    final void addNull(int field) {
        if ((seen & 1 << field) != 0 && fault == null) {
            fault = names.name(field) + " is given more than once";
        }
        seen |= 1 << field;
    }

    final void addField(int field, JsonValue value) {
        addNull(field);
        if (fault == null) {
            try {
                readField(field, names.name(field), value, values);
                present |= 1 << field;
            } catch (Problem problem) {
                fault = problem.detail();
            }
        }
    }

    /** Tells the first thing that is wrong with the item. */
    final @Nullable String endItem() {
        int firstAbsent = Integer.numberOfTrailingZeros(~present);
        if (fault != null) {
            return fault;
        }
        return names.isRequired(firstAbsent)
                ? Values.missing(names.name(firstAbsent)).detail()
                : faultOfWhole();
    }

    /** What is wrong with an item whose fields are each sound. */
    @Nullable
    String faultOfWhole() {
        return null;
    }

    /** Whether the item names the field, be it with null. */
    final boolean isGiven(int field) {
        return (seen & 1 << field) != 0;
    }

    final boolean has(int field) {
        return (present & 1 << field) != 0;
    }
}
