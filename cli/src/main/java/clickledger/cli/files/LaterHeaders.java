package clickledger.cli.files;

import clickledger.cli.files.CsvSplitter.Line;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells the headers of joined CSV files from rows. A header that is missed has its rows read by the wrong columns, so a line
 * in doubt must end the file. Every header names the id, so a line that doesn't is never in doubt.
 */
final class LaterHeaders {
    private static final Pattern MACRO_OR_GUARDED = Pattern.compile("(?s)(?:['\\[{<%$(]|__).*|([#@~!]).*\\1");

    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private LaterHeaders() {}

    /** No column is called so. But one in the first column may be the rest of a row that has run into a header. */
    static boolean hasUuid(Line line, CsvHeader above) {
        int id = above.idColumn();
        return id > 0
                && id < line.values().size()
                && UUID.matcher(line.values().get(id)).matches();
    }

    static boolean spellsIdPlainly(Line line, CsvHeader above) {
        return CsvHeader.namesIn(line).stream()
                .anyMatch(above.id().plainName().asMatchPredicate().or(above.idName()::equals));
    }

    static boolean mentionsId(Line line, CsvHeader above) {
        return above.id().isMentionedIn(line.text());
    }

    /** For a line with no number or time in a column that is read. */
    static boolean isOne(Line line, CsvHeader above, WantedFields fields) {
        List<String> names = CsvHeader.namesIn(line);
        List<String> named =
                names.stream().map(fields::named).filter(Objects::nonNull).toList();
        // A row of unfilled macros must not pass for a header that has fewer columns.
        return above.isRepeatedBy(line)
                || (spellsIdPlainly(line, above) && (named.size() > 1 || names.size() == 1))
                || (named.size() > 1 && named.containsAll(above.columns().keySet()));
    }

    /** Whether it names the id and another field, and one of them stands in another's column. */
    static boolean movesFields(Line line, CsvHeader above, WantedFields fields) {
        List<@Nullable String> named = line.values().stream()
                .map(name -> name.startsWith("'") ? null : fields.named(name))
                .toList();
        return named.contains(above.id().field())
                && named.stream().filter(Objects::nonNull).count() > 1
                && above.columns().entrySet().stream()
                        .anyMatch(read -> named.get(read.getValue()) != null
                                && !read.getKey().equals(named.get(read.getValue())));
    }

    /** For a line that is no sound row. A key of JSON is no column's name. */
    static boolean mayBeWithin(Line line, CsvHeader above) {
        return above.id().nameEndsAValue().matcher(line.text()).find()
                || line.text().replaceAll("\"\\w+\"+:", "").contains(above.idName());
    }

    /**
     * For a line that fits the header, and has no number or time in a column that is read. If a header began after its first
     * value, the rows below are too short, and are refused for that.
     */
    static boolean mayBeOne(Line line, CsvHeader above) {
        List<String> values = line.values();
        int id = above.idColumn();
        if (above.id().isNamed(values.get(id))) {
            // With one column to read, the rows below read the same either way.
            return !MACRO_OR_GUARDED.matcher(values.get(id)).matches()
                    && above.columns().size() > 1
                    && line.filledWidth() > 1;
        }
        String first = values.getFirst();
        boolean hasOtherSeparator =
                values.size() == 1 && Arrays.stream(first.split("[,;\t|]")).anyMatch(above.id()::isNamed);
        if (!first.startsWith("'")
                && (hasOtherSeparator
                        || above.id().nameEndsAValue().matcher(first).find())) {
            return true;
        }
        // Brackets mean a macro, unless they are the line's way of quoting.
        return values.stream()
                .filter(above.id()::isNamed)
                .anyMatch(name -> name.equals(above.idName())
                        || !MACRO_OR_GUARDED.matcher(name).matches()
                        || (name.startsWith("[") && values.get(id).startsWith("[")));
    }
}
