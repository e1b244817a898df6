package clickledger.cli.files;

import clickledger.cli.files.CsvSplitter.Line;
import clickledger.server.http.Artifacts;
import clickledger.server.http.CsvGuard;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the lines below one header. No line has a say in how it reads another, so it is for any thread. */
record CsvValues(CsvHeader header, char separator, ShiftRule shifts, WantedFields fields, FileOptions options) {
    /** How an export tells a spreadsheet to leave a value as text. */
    private static final Pattern TEXT_FORMULA = Pattern.compile("^=\"([^\"]*)\"\\z");

    void hand(Line line, RowSource.Listener listener) {
        if (line.isEmpty()) {
            return;
        }
        String problem = problem(line);
        int width = line.values().size();
        if (problem != null) {
            listener.badRow(line.number(), problem);
        } else if (width < header.namedWidth()) {
            String flaw = "it has " + width + " values, and the header " + header.namedWidth()
                    + " columns; it may have been cut short";
            listener.row(line.number(), cells(line), flaw);
        } else {
            listener.row(line.number(), cells(line), null);
        }
    }

    /** Whether it is handed on as a row with no flaw. */
    boolean isWhole(Line line) {
        return problem(line) == null && line.values().size() >= header.namedWidth();
    }

    private @Nullable String problem(Line line) {
        if (line.problem() != null) {
            return line.problem();
        }
        if (joinsRows(line)) {
            return "a quote (\") opens a value here that runs over what look like more rows, and none of them was"
                    + " read; double the quotes within a value, or name the file's --dialect, or if the value does"
                    + " have several lines, begin it with an apostrophe (')";
        }
        String doubt = options.namesADialect() ? null : Dialect.doubt(line, header, separator);
        if (doubt != null) {
            return doubt;
        }
        if (line.filledWidth() > header.namedWidth()) {
            return "it has more values than the header has columns; name each column, and quote any value with a "
                    + separator;
        }
        String shift = options.padded || !header.fits(line) ? null : shifts.doubt(line.values());
        return shift == null ? null : "it " + shift;
    }

    /** Two stray quotes make one value of all between them. Its lines then have the separators of several rows. */
    boolean joinsRows(Line line) {
        boolean trustsGuards = options.namesADialect() || !Dialect.quotesMayBeText(header, separator);
        if (line.quoted().isEmpty()
                || !CsvGuard.hasLineBreak(line.text())
                || line.quoted().stream()
                        .mapToObj(line.values()::get)
                        .noneMatch(value ->
                                CsvGuard.hasLineBreak(value) && !(trustsGuards && CsvGuard.isGuarded(false, value)))) {
            return false;
        }
        int rows = 0;
        long separators = 0;
        for (String text : line.text().lines().toList()) {
            separators += text.chars().filter(c -> c == separator).count();
            if (separators >= header.namedWidth() - 1) {
                rows++;
                separators = 0;
            }
        }
        return rows > 1;
    }

    Map<String, Cell> cells(Line line) {
        Map<String, Cell> cells =
                Cell.mapOf(header.columns().size() + header.strays().size());
        header.columns().forEach((field, column) -> {
            Cell cell =
                    column < line.values().size() ? cell(field, line.values().get(column)) : null;
            if (cell != null) {
                cells.put(field, cell);
            }
        });
        for (int column : header.strays()) {
            String name = header.nameOf(column);
            Cell cell = column < line.values().size() ? cell(name, line.values().get(column)) : null;
            // A spreadsheet's empty column has no name either, and says nothing.
            if (cell != null || header.hasName(column)) {
                cells.merge(name, new Cell(cell == null ? "" : cell.text(), Cell.Form.STRAY), Cell::and);
            }
        }
        return cells;
    }

    private @Nullable Cell cell(String field, String written) {
        boolean isId = field.equals(fields.id.field());
        if (CsvGuard.isGuarded(isId, written)) {
            return new Cell(written.substring(1), Cell.Form.EXACT);
        }
        String value = written.startsWith("=") ? TEXT_FORMULA.matcher(written).replaceFirst("$1") : written;
        String text = CsvGuard.withoutOuterSpace(value);
        // Plain space that the splitter left was within quotes, and may be part of an id.
        if (isId && !text.equals(value) && value.chars().allMatch(c -> c >= ' ' && c <= '~')) {
            text = value;
        }
        boolean absent = text.isEmpty() || (Artifacts.isNull(text) && !fields.required.contains(field));
        return absent && !WantedFields.MAY_BE_EMPTY.contains(field) ? null : new Cell(text, Cell.Form.PLAIN);
    }
}
