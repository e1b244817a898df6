package clickledger.cli.files;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields that are read from a file. {@code Click ID}, {@code clickId} and {@code click_id} all name one. */
final class WantedFields {
    static final String CLICK_ID = "click_id";

    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

    final List<String> required;
    private final Map<String, String> byKey = new HashMap<>();

    WantedFields(List<String> required, List<String> optional) {
        this.required = required;
        Stream.concat(required.stream(), optional.stream()).forEach(field -> byKey.put(key(field), field));
    }

    /** The field that a column or property of this name holds. */
    @Nullable
    String named(String name) {
        return byKey.get(key(name));
    }

    /** Cheap enough to ask of every value. */
    static boolean namesClickId(String name) {
        return (name.indexOf('k') >= 0 || name.indexOf('K') >= 0) && key(name).equals("clickid");
    }

    private static String key(String name) {
        return PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }
}
