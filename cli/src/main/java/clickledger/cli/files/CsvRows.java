package clickledger.cli.files;

import clickledger.server.http.Artifacts;
import clickledger.server.http.ColumnNames;
import clickledger.server.http.CsvGuard;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/**
 * CSV with a header. The header is the first line with a {@code click_id} column, and its separator is the file's. Files
 * that were joined have a header again, which holds for the rows after it.
 */
final class CsvRows implements RowSource {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int MAX_LINES_ABOVE_HEADER = 50;
    private static final CsvMapper CSV =
            CsvMapper.builder().enable(CsvReadFeature.TRIM_SPACES).build();

    /** How an export tells a spreadsheet to leave a value as text. */
    private static final Pattern TEXT_FORMULA = Pattern.compile("=\"([^\"]*)\"");

    /** Files that were joined each bring their byte order mark, which keeps the parser from taking quotes off. */
    private static final Pattern PLAIN_NAME = Pattern.compile("(?i)\uFEFF?(\"?)click[ _.-]?id\\1");

    static final Pattern DATA = Pattern.compile("(?is)\\d.*|void|retract");
    private static final Pattern SEPARATOR_HINT = Pattern.compile("sep=.");
    private static final Pattern LINE_BREAK = Pattern.compile("\\r\\n?|\\n");
    private static final Pattern SPLIT_NUMBER = Pattern.compile("\\+?\\d{1,3};\\d{3}(\\.\\d+)?");
    private static final Pattern SPLIT_TIME = Pattern.compile("[^;]*:\\d\\d:\\d\\d;\\d.*");
    private static final Pattern IP_ADDRESS = Pattern.compile("\\d+(\\.\\d+){3}");

    private final BufferedReader text;
    private final WantedFields fields;
    private final char separator;
    private final List<String> aboveHeader;
    private CsvHeader header;
    private Padding padding = new Padding();

    /** Where the next row starts. */
    private long line;

    private CsvRows(
            BufferedReader text, WantedFields fields, char separator, CsvHeader header, List<String> aboveHeader) {
        this.text = text;
        this.fields = fields;
        this.separator = separator;
        this.header = header;
        this.aboveHeader = aboveHeader;
        this.line = aboveHeader.size() + 2L;
    }

    /** Reads up to the header. */
    static CsvRows open(BufferedReader text, WantedFields fields) throws IOException {
        boolean allText = true;
        List<String> above = new ArrayList<>();
        for (int line = 1; line <= MAX_LINES_ABOVE_HEADER; line++) {
            String content = text.readLine();
            if (content == null) {
                break;
            }
            if (content.indexOf('\0') >= 0) {
                throw new IOException("it " + FileOptions.NOT_TEXT);
            }
            allText &= FileOptions.wasText(content);
            List<String> names = List.of();
            char separator = 0;
            // "click_id;" is a column's name to every separator, and two columns to the right one.
            for (char candidate : SEPARATORS) {
                List<String> split = split(content, candidate);
                if (split.size() > names.size() && split.stream().anyMatch(ColumnNames::namesClickId)) {
                    names = split;
                    separator = candidate;
                }
            }
            if (!names.isEmpty()) {
                return new CsvRows(text, fields, separator, CsvHeader.of(names, fields, line), above);
            }
            above.add(content);
        }
        throw new IOException(
                allText
                        ? "it is not JSON, and has no CSV header with a click_id column"
                        : "it " + FileOptions.NOT_TEXT);
    }

    @Override
    public void read(Listener listener) throws IOException {
        HeldRows rows = new HeldRows(listener);
        try {
            readInto(rows);
        } finally {
            rows.release();
            rows.stopLookingAhead();
        }
    }

    private void readInto(HeldRows listener) throws IOException {
        LinesAboveHeader above = new LinesAboveHeader(listener);
        for (int i = 0; i < aboveHeader.size(); i++) {
            String content = aboveHeader.get(i);
            if (!isEmpty(content.replace(separator, ' '))
                    && !SEPARATOR_HINT.matcher(content).matches()) {
                List<String> values = split(content, separator);
                // A broken quote leaves none.
                above.add(i + 1L, content, wantedValues(values.isEmpty() ? List.of(content) : values));
            }
        }
        RowText rest = new RowText(text);
        while (!readToABrokenRow(rest, above, listener)) {
            if (HiddenHeaders.mayBeIn(rest.firstLine(), header)) {
                throw twoReadings(List.of(rest.firstLine()), listener);
            }
            listener.badRow(
                    line++,
                    "a quote (\") is not closed at the end of its value; double the quotes within a value, and put it in quotes");
            rest.passLines(1);
            rest.rewind();
        }
        above.finish();
    }

    /** None if a required one is missing. */
    private Map<String, String> wantedValues(List<String> values) {
        Map<String, String> read = new HashMap<>();
        header.columns().forEach((field, column) -> {
            if (column < values.size() && !isEmpty(values.get(column))) {
                read.put(field, values.get(column));
            }
        });
        return read.keySet().containsAll(fields.required) ? read : Map.of();
    }

    /** True if there is none. Otherwise it starts at {@link #line}. */
    private boolean readToABrokenRow(RowText rest, LinesAboveHeader above, HeldRows listener) throws IOException {
        try (JsonParser parser = CSV.reader(schema(separator)).createParser(rest)) {
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                List<String> values = new ArrayList<>();
                long lines = 1;
                while (parser.nextToken() == JsonToken.VALUE_STRING) {
                    String value = parser.getString();
                    values.add(value);
                    lines += CsvGuard.hasLineBreak(value)
                            ? LINE_BREAK.matcher(value).results().count()
                            : 0;
                }
                if (line > MAX_LINES_ABOVE_HEADER || fields.required.size() > 1 || !header.mayBeATitle()) {
                    listener.release();
                }
                if (isHeader(values, listener)) {
                    refuseTwoHeaders(values, listener);
                    header = CsvHeader.of(values, fields, line);
                    padding = new Padding();
                    listener.stopLookingAhead();
                } else if (mayHideAHeader(values)) {
                    throw twoReadings(values, listener);
                } else if (!values.stream().allMatch(CsvRows::isEmpty)) {
                    if (header.clickIdColumn() < values.size()) {
                        above.compareWith(values.get(header.clickIdColumn()));
                    }
                    hand(values, listener);
                }
                line += lines;
                rest.passLines(lines);
            }
            return true;
        } catch (JacksonIOException e) {
            throw new IOException("it can't be read past line " + (line - 1) + ": " + e.getOriginalMessage(), e);
        } catch (JacksonException _) {
            return false;
        }
    }

    @Override
    public boolean commaGroupsDigits() {
        return separator == ',';
    }

    /**
     * A value that says {@code click_id} may be a macro that was not filled in. Taking its row for a header would drop
     * columns in silence, so one in doubt is a bad row.
     */
    private boolean isHeader(List<String> values, HeldRows rows) throws IOException {
        int at = IntStream.range(0, values.size())
                .filter(i -> ColumnNames.namesClickId(values.get(i)))
                .findFirst()
                .orElse(-1);
        if (at < 0) {
            return false;
        }
        boolean speltAsBefore = values.get(at).replace("\uFEFF", "").equals(header.clickIdName());
        List<String> read = header.columns().values().stream()
                .filter(column -> column < values.size())
                .map(values::get)
                .toList();
        // A row of nothing but macros has them in their own columns.
        boolean movesAField = IntStream.range(0, values.size()).anyMatch(i -> {
            String field = fields.named(values.get(i));
            return field != null && header.columns().getOrDefault(field, i) != i;
        });
        long named = values.stream().filter(name -> fields.named(name) != null).count();
        // Another column's name may look like data, and the rows below must not be read by the old order.
        if (movesAField && named > 2) {
            return true;
        }
        if (!(speltAsBefore || movesAField || PLAIN_NAME.matcher(values.get(at)).matches())
                || read.stream().anyMatch(DATA.asMatchPredicate())) {
            return false;
        }
        if (named > 1) {
            return true;
        }
        boolean mayBeOne = at == header.clickIdColumn()
                && (values.size() == 1 || speltAsBefore)
                && read.stream().noneMatch(CsvRows::isEmpty);
        // Where other columns are required, such a header is refused for lacking them.
        if (mayBeOne && read.size() > 1 && fields.required.size() == 1) {
            throw twoReadings(values, rows);
        }
        return mayBeOne;
    }

    private boolean mayHideAHeader(List<String> values) {
        return HiddenHeaders.mayBeIn(values, header, fields)
                || IntStream.range(0, values.size())
                        .anyMatch(column -> swallowsRows(column, values.get(column))
                                && HiddenHeaders.mayBeIn(values.get(column), header));
    }

    /** The lines between two headers near the top are a short file that was joined to another, or titles. */
    private void refuseTwoHeaders(List<String> values, HeldRows rows) throws IOException {
        if (rows.holdsARow()
                && !header.isRepeatedBy(values)
                && values.stream()
                        .anyMatch(value -> ColumnNames.namesClickId(value) || HiddenHeaders.hasOtherSeparator(value))) {
            rows.drop();
            throw new IOException(
                    "line " + header.line() + " and line " + line + " may each be the header, so no row was"
                            + " read; delete the titles above the header, or give the lines from the second on a file of their"
                            + " own, or if it is a row, put an apostrophe (') before a value that says click_id");
        }
    }

    private IOException twoReadings(List<String> values, HeldRows rows) throws IOException {
        refuseTwoHeaders(values, rows);
        return new IOException("line " + line + " may be a header with other columns, or a row that has run into one,"
                + " so nothing from there on was read; give the lines from that header on a file of their own, or if"
                + " it is a row, mend it, and put an apostrophe (') before a value that says click_id");
    }

    private void hand(List<String> values, HeldRows listener) {
        if (IntStream.range(0, values.size()).anyMatch(column -> swallowsRows(column, values.get(column)))) {
            listener.badRow(
                    line,
                    "a quote (\") opens a value here that runs over what look like more rows, and none of them was"
                            + " read; double the quotes within a value, or if it does have several lines,"
                            + " begin it with an apostrophe (')");
        } else if (isTooLong(values)) {
            if (spills(values)) {
                padding.noteSpill(line, values.size());
            }
            listener.badRow(
                    line,
                    "it has more values than the header has columns; name each column, and quote any value with a "
                            + separator);
        } else {
            Map<String, Cell> cells = new HashMap<>();
            header.columns().forEach((field, column) -> {
                Cell cell = column < values.size() ? cell(field, values.get(column)) : null;
                if (cell != null) {
                    cells.put(field, cell);
                }
            });
            handByWidth(values, cells, listener);
        }
    }

    private void handByWidth(List<String> values, Map<String, Cell> cells, HeldRows rows) {
        int width = values.size();
        if (width < header.namedWidth()) {
            rows.row(
                    line,
                    cells,
                    "it has " + width + " values, and the header " + header.namedWidth()
                            + " columns; it may have been cut short");
            return;
        }
        long at = line;
        Padding ofItsFile = padding;
        String problem = ofItsFile.measure(at, width);
        if (problem != null) {
            rows.badRow(at, problem);
        } else if (width == header.namedWidth() || header.namedWidth() == 1) {
            // No row can be shorter, or there is no column to shift into.
            rows.stopLookingAhead();
            rows.row(at, cells, null);
        } else if (cannotHaveShifted(values)) {
            rows.row(at, cells, null);
        } else {
            boolean fillsLast = !isEmpty(values.get(header.namedWidth() - 1));
            if (ofItsFile.isOpen()) {
                rows.lookAhead();
            }
            rows.paddedRow(at, cells, () -> ofItsFile.judge(at, width, fillsLast, separator));
        }
    }

    /** Two stray quotes in one column make valid CSV of the rows between them, with a row's separators in one value. */
    private boolean swallowsRows(int column, String value) {
        if (!CsvGuard.hasLineBreak(value) || CsvGuard.isGuarded(false, value)) {
            return false;
        }
        String laterLines = LINE_BREAK.split(value, 2)[1];
        return separatorsIn(value) >= header.namedWidth() - 1 && separatorsIn(laterLines) >= column;
    }

    private long separatorsIn(String text) {
        return text.chars().filter(c -> c == separator).count();
    }

    /**
     * A separator within a value moves the values after it, so even an empty one past the end can mean damage. It is
     * only padding if the header rules that out, and no two values can be the halves of a number. A value past the last
     * name is how a spreadsheet saves a shifted row. What passes here must still fit the file's {@link Padding}.
     */
    private boolean isTooLong(List<String> values) {
        if (spills(values)) {
            return true;
        }
        return values.size() > header.width()
                && (!header.allowsPadding(fields)
                        || (separator == ',' && (hasSplitNumber(values) || hasSplitTime(values))));
    }

    private boolean spills(List<String> values) {
        return !values.stream().skip(header.namedWidth()).allMatch(CsvRows::isEmpty);
    }

    /**
     * With no text before it, only a number or an action can have moved into an empty last column. Right after the id
     * half of that can, so such a row must be padded like its header.
     */
    private boolean cannotHaveShifted(List<String> values) {
        int last = header.namedWidth() - 1;
        return !header.hasTextBeforeLast(fields)
                && (last > 1 || values.size() == header.width())
                && (isRequired(last) || !DATA.matcher(values.get(last)).matches());
    }

    private static boolean hasSplitNumber(List<String> values) {
        return IntStream.range(1, values.size())
                .anyMatch(i -> SPLIT_NUMBER
                        .matcher(values.get(i - 1) + ";" + values.get(i))
                        .matches());
    }

    /** Logs write {@code 12:00:03,123}. The numbers after that all move on by one, the last into an optional column. */
    private boolean hasSplitTime(List<String> values) {
        int last = header.namedWidth() - 1;
        int time = header.columns().getOrDefault("event_time", last);
        return time < last - 1
                && !isRequired(last)
                && SPLIT_TIME
                        .matcher(values.get(time) + ";" + values.get(time + 1))
                        .matches()
                && mayBeANumber(cell("cost_micros", values.get(last)));
    }

    /** An IP address may look like digits that are grouped by points, and is far more likely. */
    private static boolean mayBeANumber(@Nullable Cell cell) {
        return cell != null
                && InputRow.looksWhole(cell.text())
                && !IP_ADDRESS.matcher(cell.text()).matches();
    }

    private boolean isRequired(int column) {
        String field = fields.named(header.names().get(column));
        return field != null && fields.required.contains(field);
    }

    private @Nullable Cell cell(String field, String written) {
        boolean clickId = field.equals(WantedFields.CLICK_ID);
        if (CsvGuard.isGuarded(clickId, written)) {
            return new Cell(written.substring(1), Cell.Form.EXACT);
        }
        Matcher formula = TEXT_FORMULA.matcher(written);
        String value = formula.matches() ? formula.group(1) : written;
        // Plain space that the parser left was within quotes, and may be part of an id.
        String text = clickId && value.chars().allMatch(c -> c >= ' ' && c <= '~')
                ? value
                : CsvGuard.OUTER_SPACE.matcher(value).replaceAll("");
        boolean absent = text.isEmpty() || (Artifacts.isNull(text) && !fields.required.contains(field));
        return absent ? null : new Cell(text, Cell.Form.PLAIN);
    }

    private static boolean isEmpty(String value) {
        return value.chars().allMatch(c -> Character.isWhitespace(c) || Character.isSpaceChar(c));
    }

    private static List<String> split(String line, char separator) {
        List<String> values = new ArrayList<>();
        try (JsonParser parser = CSV.reader(schema(separator)).createParser(line)) {
            for (parser.nextToken(); parser.nextToken() == JsonToken.VALUE_STRING; ) {
                values.add(parser.getString());
            }
            return values;
        } catch (JacksonException _) {
            return List.of();
        }
    }

    private static CsvSchema schema(char separator) {
        return CsvSchema.emptySchema().withColumnSeparator(separator);
    }
}
