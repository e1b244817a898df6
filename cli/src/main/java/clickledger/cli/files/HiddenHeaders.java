package clickledger.cli.files;

import clickledger.server.http.ColumnNames;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the lines of a CSV file that were not taken for a header, and yet may be one or hold one. The lines below them
 * have two readings. Every header names the click id, so a line that doesn't is never in doubt.
 */
final class HiddenHeaders {
    /** It may start anywhere, since a file with no last line end runs into the next one's header. */
    private static final Pattern NAME_ENDS_A_VALUE = Pattern.compile("(?i)click[ _.-]?id\"?[ \"]*(?:[,;\t|\r\n]|\\z)");

    private static final Pattern ANY_SEPARATOR = Pattern.compile("[,;\t|]");
    private static final Pattern MACRO_OR_GUARDED = Pattern.compile("(?s)(?:['\\[{<%$(]|__).*|([#@~!]).*\\1");

    /** What no column is called: a number, a time or an action. */
    private static final Pattern NO_NAME = Pattern.compile("(?i)[+-]?\\d[\\d\\h.,:/TZ+-]*|void|retract");

    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final int LONG_ID_CHARACTERS = 16;

    private HiddenHeaders() {}

    /** For text that is no sound row. A key of JSON is no column's name. */
    static boolean mayBeIn(String text, CsvHeader header) {
        return NAME_ENDS_A_VALUE.matcher(text).find()
                || text.replace('"' + header.clickIdName() + "\":", "").contains(header.clickIdName());
    }

    static boolean mayBeIn(List<String> values, CsvHeader header, WantedFields fields) {
        if (values.size() == 1 && hasOtherSeparator(values.getFirst())) {
            return true;
        }
        if (values.stream().noneMatch(value -> value.indexOf('k') >= 0 || value.indexOf('K') >= 0)) {
            return false;
        }
        if (values.stream().anyMatch(value -> NAME_ENDS_A_VALUE.matcher(value).find())
                && (!fits(values, header) || otherFieldsNamed(values, fields) > 1)) {
            return true;
        }
        return !hasData(values, header)
                && IntStream.range(0, values.size())
                        .anyMatch(column ->
                                isName(column, values, header) && !leavesColumnsAsTheyAre(column, values, header));
    }

    static boolean hasOtherSeparator(String line) {
        String[] names = ANY_SEPARATOR.split(line, -1);
        return names.length > 1 && Arrays.stream(names).anyMatch(ColumnNames::namesClickId);
    }

    private static boolean fits(List<String> values, CsvHeader header) {
        return values.size() >= header.namedWidth()
                && values.stream().skip(header.namedWidth()).allMatch(String::isBlank);
    }

    private static long otherFieldsNamed(List<String> values, WantedFields fields) {
        return values.stream()
                .filter(value -> !ColumnNames.namesClickId(value) && fields.named(value) != null)
                .count();
    }

    /** Most ids could be a column's name, and any in the first column the rest of a row that has run into a header. */
    private static boolean hasData(List<String> values, CsvHeader header) {
        return header.columns().values().stream()
                .filter(column -> column < values.size())
                .anyMatch(column -> column == header.clickIdColumn()
                        ? column > 0 && UUID.matcher(values.get(column)).matches()
                        : NO_NAME.matcher(values.get(column)).matches());
    }

    /** The first may follow a row that was cut short. Brackets mean a macro, unless they are the line's way of quoting. */
    private static boolean isName(int column, List<String> values, CsvHeader header) {
        String value = values.get(column);
        int idColumn = header.clickIdColumn();
        if (!ColumnNames.namesClickId(value)) {
            return column == 0
                    && NAME_ENDS_A_VALUE.matcher(value).find()
                    && !value.startsWith("'")
                    && !(idColumn > 0 && idColumn < values.size() && isLongId(values.get(idColumn)));
        }
        return value.equals(header.clickIdName())
                || !MACRO_OR_GUARDED.matcher(value).matches()
                || (column != idColumn
                        && idColumn < values.size()
                        && value.startsWith("[")
                        && values.get(idColumn).startsWith("["));
    }

    /** A short one could be a column's name. */
    private static boolean isLongId(String value) {
        return value.length() >= LONG_ID_CHARACTERS && LinesAboveHeader.isPlainlyAnId(value);
    }

    /** Whether the rows below read the same, be this a header or a row, and it is not both. */
    private static boolean leavesColumnsAsTheyAre(int column, List<String> values, CsvHeader header) {
        return column == header.clickIdColumn()
                && ColumnNames.namesClickId(values.get(column))
                && (header.columns().size() == 1
                        || values.stream().filter(value -> !value.isBlank()).count() == 1);
    }
}
