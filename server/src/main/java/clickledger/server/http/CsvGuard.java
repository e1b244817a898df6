package clickledger.server.http;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The apostrophe that marks a CSV value as meant exactly so. It stands only before text that a spreadsheet would run, or
 * that the commands which read files would change or refuse. Before any other text it belongs to the value, so each
 * text has one spelling and each spelling one text.
 */
public final class CsvGuard {
    private static final Pattern OUTER_SPACE = Pattern.compile("^[\\s\\h]+|[\\s\\h]+\\z");

    private CsvGuard() {}

    /** The value of a field, as it must be written to be read back unchanged. */
    public static String guarded(String field, String text) {
        return needsGuard(field.equals("click_id") || field.equals("credit_id"), text) ? "'" + text : text;
    }

    /** A row whose texts are all {@link #guarded}, for {@link Csv#guardedRows}. */
    public static List<@Nullable Object> guardedRow(List<String> fields, List<? extends @Nullable Object> row) {
        List<@Nullable Object> guarded = new ArrayList<>();
        for (int column = 0; column < fields.size(); column++) {
            guarded.add(row.get(column) instanceof String text ? guarded(fields.get(column), text) : row.get(column));
        }
        return guarded;
    }

    public static boolean isGuarded(boolean clickId, String written) {
        return written.startsWith("'") && needsGuard(clickId, written.substring(1));
    }

    public static boolean hasLineBreak(String text) {
        return text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0;
    }

    public static String withoutOuterSpace(String text) {
        return text.isEmpty() || (isVisibleAscii(text.charAt(0)) && isVisibleAscii(text.charAt(text.length() - 1)))
                ? text
                : OUTER_SPACE.matcher(text).replaceAll("");
    }

    private static boolean isVisibleAscii(char character) {
        return character > ' ' && character <= '~';
    }

    /** Text that itself looks guarded needs a guard too. */
    private static boolean needsGuard(boolean clickId, String text) {
        int start = 0;
        while (!isMisread(clickId, text.substring(start))) {
            if (!text.startsWith("'", start++)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isMisread(boolean clickId, String text) {
        return Csv.isFormula(text)
                || !withoutOuterSpace(text).equals(text)
                || hasLineBreak(text)
                || ColumnNames.namesClickId(text)
                || (clickId ? Artifacts.inId(text) != null : text.isEmpty() || Artifacts.isNull(text));
    }
}
