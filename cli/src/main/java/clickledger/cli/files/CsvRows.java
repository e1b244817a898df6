package clickledger.cli.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** CSV with a header. The header is the first line with a {@code click_id} column, and its separator is the file's. */
final class CsvRows implements RowSource {
    private static final String SEPARATORS = ",;\t|";
    private static final int MAX_LINES_ABOVE_HEADER = 50;
    private static final CsvMapper CSV =
            CsvMapper.builder().enable(CsvReadFeature.TRIM_SPACES).build();
    private static final Pattern OUTER_SPACE = Pattern.compile("^[\\s\\h]+|[\\s\\h]+$");

    /** What our own CSV puts before text that a spreadsheet would run. */
    private static final Pattern FORMULA_GUARD = Pattern.compile("^'(?=\\s*[=+@-])");

    /** What a spreadsheet makes of a long number. */
    private static final Pattern ROUNDED = Pattern.compile("\\d(?:[.,]\\d+)?E\\+\\d+");

    private final BufferedReader text;
    private final char separator;
    private final List<String> columns;
    private final long headerLine;

    private CsvRows(BufferedReader text, char separator, List<String> columns, long headerLine) {
        this.text = text;
        this.separator = separator;
        this.columns = columns;
        this.headerLine = headerLine;
    }

    /** Reads up to the header, which must have each of the {@code required} columns, and none that is read twice. */
    static CsvRows open(BufferedReader text, List<String> required, List<String> optional) throws IOException {
        for (int line = 1; line <= MAX_LINES_ABOVE_HEADER; line++) {
            String header = text.readLine();
            for (int i = 0; header != null && i < SEPARATORS.length(); i++) {
                List<String> columns = keys(header, SEPARATORS.charAt(i));
                if (columns.contains("clickid")) {
                    check(columns, required, optional, line);
                    return new CsvRows(text, SEPARATORS.charAt(i), columns, line);
                }
            }
        }
        throw new IOException("it is not JSON, and has no CSV header with a click_id column");
    }

    @Override
    public void read(Listener listener) throws IOException {
        long line = headerLine;
        try (JsonParser parser = CSV.reader(schema(separator)).createParser(text)) {
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                List<String> cells = new ArrayList<>();
                while (parser.nextToken() == JsonToken.VALUE_STRING) {
                    if (cells.isEmpty()) {
                        line = headerLine + parser.currentTokenLocation().getLineNr();
                    }
                    cells.add(OUTER_SPACE.matcher(parser.getString()).replaceAll(""));
                }
                hand(line, cells, listener);
            }
        } catch (JacksonException e) {
            throw new IOException("after line " + line + ": " + e.getOriginalMessage(), e);
        }
    }

    @Override
    public boolean commaGroupsDigits() {
        return separator == ',';
    }

    private void hand(long line, List<String> cells, Listener listener) {
        Map<String, String> values = new HashMap<>();
        for (int i = 0; i < cells.size(); i++) {
            if (!cells.get(i).isEmpty()) {
                if (i >= columns.size()) {
                    listener.badRow(
                            line, "it has more values than the header has columns; quote any with a " + separator);
                    return;
                }
                values.put(columns.get(i), FORMULA_GUARD.matcher(cells.get(i)).replaceFirst(""));
            }
        }
        String clickId = values.getOrDefault("clickid", "");
        if (ROUNDED.matcher(clickId).matches()) {
            listener.badRow(line, "click_id " + clickId + " was rounded by a spreadsheet; keep that column as text");
        } else if (!values.isEmpty() && !isHeader(values)) {
            listener.row(line, values);
        }
    }

    /** Files that were joined have the header again. */
    private static boolean isHeader(Map<String, String> values) {
        return values.entrySet().stream().allMatch(value -> value.getKey().equals(RowSource.key(value.getValue())));
    }

    private static List<String> keys(String header, char separator) {
        List<String> keys = new ArrayList<>();
        try (JsonParser parser = CSV.reader(schema(separator)).createParser(header)) {
            for (parser.nextToken(); parser.nextToken() == JsonToken.VALUE_STRING; ) {
                keys.add(RowSource.key(parser.getString()));
            }
            return keys;
        } catch (JacksonException _) {
            return List.of();
        }
    }

    private static void check(List<String> columns, List<String> required, List<String> optional, int line)
            throws IOException {
        for (String name : Stream.concat(required.stream(), optional.stream()).toList()) {
            int first = columns.indexOf(RowSource.key(name));
            if (first < 0 && required.contains(name)) {
                throw new IOException("the header on line " + line + " has no column " + name);
            }
            if (first != columns.lastIndexOf(RowSource.key(name))) {
                throw new IOException("the header on line " + line + " has the column " + name + " twice");
            }
        }
    }

    private static CsvSchema schema(char separator) {
        return CsvSchema.emptySchema().withColumnSeparator(separator);
    }
}
