package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;

/** The names of an item's fields, by their numbers. The required ones come first. */
final class FieldNames {
    static final int UNKNOWN = -1;

    private final String[] names;
    private final int required;
    private final boolean areShort;
    private final PropertyNameMatcher matcher;

    /** For each name, in its quotes: its two words, and a mask for each. */
    private final long[] patterns;

    FieldNames(List<String> required, List<String> optional) {
        this.required = required.size();
        names = Stream.concat(required.stream(), optional.stream()).toArray(String[]::new);
        areShort = Arrays.stream(names).allMatch(name -> name.length() + 2 <= 2 * Long.BYTES);
        matcher = BatchParser.JSON.constructNameMatcher(
                Arrays.stream(names).map(Named::fromString).toList(), true);
        ByteBuffer words = ByteBuffer.allocate(4 * Long.BYTES * names.length).order(ByteOrder.LITTLE_ENDIAN);
        for (String name : names) {
            byte[] quoted = ('"' + name + '"').getBytes(US_ASCII);
            byte[] mask = new byte[2 * Long.BYTES];
            Arrays.fill(mask, 0, Math.min(quoted.length, mask.length), (byte) -1);
            words.put(Arrays.copyOf(quoted, mask.length)).put(mask);
        }
        patterns = new long[4 * names.length];
        words.flip().asLongBuffer().get(patterns);
    }

    String name(int field) {
        return names[field];
    }

    List<String> all() {
        return List.of(names);
    }

    boolean isRequired(int field) {
        return field < required;
    }

    PropertyNameMatcher matcher() {
        return matcher;
    }

    /** Whether {@link #find} sees the whole of each name. */
    boolean areShort() {
        return areShort;
    }

    int quotedLength(int field) {
        return names[field].length() + 2;
    }

    /** The field whose quoted name these sixteen bytes begin with. The one after {@code previous} is tried first. */
    int find(long first, long second, int previous) {
        int field = previous;
        for (int left = names.length; left > 0; left--) {
            field = field + 1 == names.length ? 0 : field + 1;
            int at = 4 * field;
            if ((first & patterns[at + 2]) == patterns[at] && (second & patterns[at + 3]) == patterns[at + 1]) {
                return field;
            }
        }
        return UNKNOWN;
    }
}
