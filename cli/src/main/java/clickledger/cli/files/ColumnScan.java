package clickledger.cli.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A reading of a file of verdicts or credits before any of it is sent, since its last row may have a column that the others lack.
 * JSON has no header, and many writers leave out a null. So such a file has the column {@code action} if any of its rows does.
 */
final class ColumnScan {
    private boolean hasActions;

    private ColumnScan() {}

    /** Reads the file through, if it can be read twice. Of a pipe, only the rows so far are known. */
    static ColumnScan of(Path file, WantedFields fields, FileOptions options, Consumer<Map<String, Cell>> onRow) {
        ColumnScan survey = new ColumnScan();
        if (Files.isRegularFile(file)
                && !file.toString().equals("-")
                && !file.startsWith("/dev/stdin")
                && !file.startsWith("/dev/fd")) {
            try (InputFile input = new InputFile(file, fields, options)) {
                input.read(new RowSource.Listener() {
                    @Override
                    public void row(long line, Map<String, Cell> cells, @Nullable String flaw) {
                        survey.hasActions |= cells.containsKey(WantedFields.ACTION);
                        onRow.accept(cells);
                    }

                    @Override
                    public void badRow(long line, String problem) {}

                    @Override
                    public void note(long line, String remark) {}
                });
            } catch (IOException _) {
                // Sending stops at the same place, and says why.
            }
        }
        return survey;
    }

    /** Gives the next row of JSON an empty action, if it has none and the file has the column. */
    Map<String, Cell> complete(Map<String, Cell> cells) {
        hasActions |= cells.containsKey(WantedFields.ACTION);
        if (!hasActions) {
            return cells;
        }
        Map<String, Cell> completed = new LinkedHashMap<>(cells);
        completed.putIfAbsent(WantedFields.ACTION, new Cell("", Cell.Form.STRING));
        return completed;
    }
}
