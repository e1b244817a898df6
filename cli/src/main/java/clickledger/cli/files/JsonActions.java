package clickledger.cli.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON has no header, and many writers leave out a null. So such a file has the column {@code action} if any of its rows does. */
final class JsonActions implements RowSource.Listener {
    private boolean hasColumn;

    private JsonActions() {}

    /** Reads the file through, if it can be read twice. Of a pipe, only the rows so far are known. */
    static JsonActions of(Path file, WantedFields fields, FileOptions options) {
        JsonActions actions = new JsonActions();
        if (Files.isRegularFile(file)
                && !file.toString().equals("-")
                && !file.startsWith("/dev/stdin")
                && !file.startsWith("/dev/fd")) {
            try (BufferedReader text = options.open(file)) {
                options.rows(file, text, fields).read(actions);
            } catch (IOException _) {
                // Sending stops at the same place, and says why.
            }
        }
        return actions;
    }

    /** Gives the next row an empty action, if it has none and the file has the column. */
    Map<String, Cell> complete(Map<String, Cell> cells) {
        hasColumn |= cells.containsKey(WantedFields.ACTION);
        if (!hasColumn) {
            return cells;
        }
        Map<String, Cell> completed = new HashMap<>(cells);
        completed.putIfAbsent(WantedFields.ACTION, new Cell("", Cell.Form.STRING));
        return completed;
    }

    @Override
    public void row(long line, Map<String, Cell> cells, @Nullable String flaw) {
        hasColumn |= cells.containsKey(WantedFields.ACTION);
    }

    @Override
    public void badRow(long line, String problem) {}

    @Override
    public void note(long line, String remark) {}
}
