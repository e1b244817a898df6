package clickledger.server.http;

import java.util.Locale;
import java.util.regex.Pattern;

/** In a file, {@code Click ID}, {@code clickId} and {@code click_id} are one name. */
public final class ColumnNames {
    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

    private ColumnNames() {}

    /** Cheap enough to ask of every value. */
    public static boolean namesClickId(String name) {
        return (name.indexOf('k') >= 0 || name.indexOf('K') >= 0) && key(name).equals("clickid");
    }

    public static String key(String name) {
        return PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }
}
