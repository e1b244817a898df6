package clickledger.server.http;

import java.util.Locale;

/** In a file, {@code Click ID}, {@code clickId} and {@code click_id} are one name. */
public final class ColumnNames {
    private ColumnNames() {}

    /** Cheap enough to ask of every value. */
    public static boolean namesClickId(String name) {
        return (name.indexOf('k') >= 0 || name.indexOf('K') >= 0) && key(name).equals("clickid");
    }

    /** Its letters and digits, in lower case. A request can have a million names, which is too many for a pattern. */
    public static String key(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        StringBuilder key = new StringBuilder(lower.length());
        for (int at = 0; at < lower.length(); ) {
            int character = lower.codePointAt(at);
            if (Character.isLetterOrDigit(character) || isOtherNumber(Character.getType(character))) {
                key.appendCodePoint(character);
            }
            at += Character.charCount(character);
        }
        return key.toString();
    }

    private static boolean isOtherNumber(int type) {
        return type == Character.LETTER_NUMBER || type == Character.OTHER_NUMBER;
    }
}
