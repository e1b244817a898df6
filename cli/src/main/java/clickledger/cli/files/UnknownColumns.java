package clickledger.cli.files;

import clickledger.server.ingest.DeclaredNames;
import clickledger.server.ingest.UnknownFields;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Holds the rows of a file to the API's rule for {@link UnknownFields}, with {@code --ignore} for the declaration. */
public final class UnknownColumns {
    public static final String OPTION = "--ignore";
    public static final String HELP =
            "Columns that change nothing, with commas between them. A file with any other unknown column is refused.";

    private static final Pattern NEEDS_NO_QUOTES = Pattern.compile("[\\w.,/@-]+");

    private final UnknownFields.Item item;
    private final List<String> marks;
    private final UnknownFields fields;

    /** @param marks the columns that are read only to know an export by, and so are unknown in any other file */
    UnknownColumns(
            UnknownFields.Item item,
            List<String> ignored,
            List<String> required,
            List<String> optional,
            List<String> marks) {
        this.item = item;
        this.marks = marks;
        List<String> own = Stream.concat(required.stream(), optional.stream())
                .filter(name -> !marks.contains(name))
                .toList();
        fields = new UnknownFields(DeclaredNames.of(String.join(",", ignored), own));
    }

    /** The names that refuse this row, and so its file. */
    List<String> of(InputRow row) {
        fields.clear();
        boolean isListedDuplicate = VerdictFiles.isListedDuplicate(row);
        row.cells().forEach((name, cell) -> {
            if (cell.form() == Cell.Form.STRAY || marks.contains(name)) {
                // The API can't leave a listing's duplicate out, and so doesn't take one. A command can.
                fields.add(name, isListedDuplicate && name.equals("status") ? "click" : cell.text());
            }
        });
        return fields.refusing(item);
    }

    /** The marks that the row has, unless it has all, and so is an export's. */
    List<String> idleMarksOf(InputRow row) {
        List<String> present = marks.stream().filter(row.cells()::containsKey).toList();
        return present.equals(marks) ? List.of() : present;
    }

    String refusal(Collection<String> names) {
        String list = DeclaredNames.listOf(names);
        String option = OPTION
                + (list.startsWith("-") || list.startsWith("@") ? "=" : " ")
                + (NEEDS_NO_QUOTES.matcher(list).matches() ? list : "'" + list.replace("'", "'\\''") + "'");
        return (names.size() == 1 ? "a column is" : names.size() + " columns are")
                + " unknown, and may change what a row means: " + list.replace(",", ", ")
                + ". If each row is meant to take effect as it is"
                + (item == UnknownFields.Item.CREDIT ? " (only a minus makes a charge)" : "") + ", add " + option;
    }
}
