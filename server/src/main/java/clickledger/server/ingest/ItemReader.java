package clickledger.server.ingest;

import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;

/**
 * Reads one kind of item into fields of its own, which the next item overwrites. Reading and keeping are two steps,
 * because what follows an item on its line can still spoil it. A field that is null counts as absent.
 */
abstract class ItemReader<P extends Part> {
    private final int required;
    private final String[] names;
    private final PropertyNameMatcher matcher;
    private final FieldReader values = new FieldReader();
    private int present;

    /** The names of an item's fields. The first {@code required} of them must be present. */
    record Fields(int required, PropertyNameMatcher matcher) {
        static Fields of(List<String> required, List<String> optional) {
            List<String> names =
                    Stream.concat(required.stream(), optional.stream()).toList();
            List<Named> named = names.stream().map(Named::fromString).toList();
            return new Fields(required.size(), BatchParser.JSON.constructNameMatcher(named, true));
        }
    }

    ItemReader(Fields fields) {
        required = fields.required();
        matcher = fields.matcher();
        names = matcher.nameLookup();
    }

    /** Takes the parser's present value for the field with that number, or throws a {@link Problem}. */
    abstract void readField(int field, String name, JsonParser json, FieldReader values);

    /** The click partition of the item that was read last. */
    abstract int partition();

    abstract P newPart(int expectedBytes);

    /** Adds the item that was read last. */
    abstract void addTo(P part, int index);

    /** Reads the value that starts at the parser's present token, to its end, and tells what is wrong with it. */
    final @Nullable String read(JsonParser json) {
        if (!json.isExpectedStartObjectToken()) {
            String kind = FieldReader.kindOf(json);
            json.skipChildren();
            return "an item must be a JSON object, not " + kind;
        }
        present = 0;
        int seen = 0;
        String fault = null;
        for (int field = json.nextNameMatchAndToken(matcher);
                field != PropertyNameMatcher.MATCH_END_OBJECT;
                field = json.nextNameMatchAndToken(matcher)) {
            JsonToken token = json.currentToken();
            if (field >= 0 && fault == null) {
                String name = names[field];
                if ((seen & 1 << field) != 0) {
                    fault = name + " is given more than once";
                } else if (token != JsonToken.VALUE_NULL) {
                    fault = tryField(field, name, json);
                }
                seen |= 1 << field;
            }
            if (token.isStructStart()) {
                json.skipChildren();
            }
        }
        int firstAbsent = Integer.numberOfTrailingZeros(~present);
        return fault == null && firstAbsent < required
                ? Values.missing(names[firstAbsent]).detail()
                : fault;
    }

    final boolean has(int field) {
        return (present & 1 << field) != 0;
    }

    private @Nullable String tryField(int field, String name, JsonParser json) {
        try {
            readField(field, name, json, values);
            present |= 1 << field;
            return null;
        } catch (Problem problem) {
            return problem.detail();
        }
    }
}
