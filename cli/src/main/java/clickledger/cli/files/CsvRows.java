package clickledger.cli.files;

import clickledger.cli.files.CsvSplitter.Line;
import clickledger.server.http.Values;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * CSV with a header. The header is the first line with the {@link IdColumn}, and its separator is the file's. Files
 * that were joined have a header again, which holds for the rows after it.
 */
final class CsvRows implements RowSource {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int LAST_LINE_FOR_HEADER = 50;
    private static final List<String> NUMBERS =
            List.of("advertiser_id", "ad_id", "event_time", "cost_micros", "amount_micros");

    private static final Pattern JSON_START = Pattern.compile("\\s*(?:\\[\\s*)?(?:\\{\\s*\"|[\\[{]\\s*\\z)");

    private final CsvSplitter lines;
    private final WantedFields fields;
    private final FileOptions options;
    private final Times times;
    private final char separator;
    private final List<Line> aboveHeader = new ArrayList<>();
    private final List<Line> readAhead = new ArrayList<>();
    private CsvHeader header;
    private CsvValues values;

    /** Whether the header's first rows could be the rest of a report's title. */
    private boolean mayBeInTitle;

    private boolean hasRemarkedOnDialect;
    private boolean hasToldOfColumns;

    private CsvRows(BufferedReader text, WantedFields fields, FileOptions options, char separator, Line first)
            throws IOException {
        this.lines = new CsvSplitter(text, separator, options.dialect(), first.number() + 1);
        this.fields = fields;
        this.options = options;
        this.times = new Times(options.timeFormat, options.zone);
        this.separator = separator;
        takeHeader(first);
    }

    /** @param isLive whether the rest of the text may be long in coming */
    static CsvRows open(BufferedReader text, WantedFields fields, FileOptions options, boolean isLive)
            throws IOException {
        List<String> above = new ArrayList<>();
        for (String content; above.size() < LAST_LINE_FOR_HEADER && (content = text.readLine()) != null; ) {
            if (content.indexOf('\0') >= 0) {
                throw new IOException("it " + FileOptions.NOT_TEXT);
            }
            Line names = null;
            char separator = 0;
            // "click_id;" is a column's name to every separator, and two columns to the right one.
            for (char candidate : SEPARATORS) {
                Line split = CsvSplitter.split(content, candidate, options.dialect(), above.size() + 1L);
                if (split.values().stream().anyMatch(fields.id::isNamed)
                        && (names == null
                                || split.values().size() > names.values().size())) {
                    names = split;
                    separator = candidate;
                }
            }
            if (names != null) {
                CsvRows rows = new CsvRows(text, fields, options, separator, names);
                for (int i = 0; i < above.size(); i++) {
                    rows.aboveHeader.add(CsvSplitter.split(above.get(i), separator, options.dialect(), i + 1L));
                }
                rows.readPastAnyTitle(isLive);
                return rows;
            }
            above.add(content);
        }
        throw new IOException(whyNoHeader(above, fields));
    }

    private static String whyNoHeader(List<String> lines, WantedFields fields) {
        if (!lines.stream().allMatch(FileOptions::wasText)) {
            return "it " + FileOptions.NOT_TEXT;
        }
        long blank = lines.stream().takeWhile(String::isBlank).count();
        long beforeJson = lines.stream()
                .takeWhile(line -> !JSON_START.matcher(line).lookingAt())
                .count();
        return beforeJson == lines.size()
                ? "it is not JSON, and has no CSV header with a " + fields.id.field() + " column"
                : "line " + (blank + 1) + " is not JSON; delete all before line " + (beforeJson + 1)
                        + ", since JSON has no comments or titles";
    }

    /** Where an id is all that a row needs, the lines of a title would pass for rows. */
    private void readPastAnyTitle(boolean isLive) throws IOException {
        mayBeInTitle = fields.required.size() == 1 && header.mayBeATitle();
        while (mayBeInTitle
                && readAhead.size() < LAST_LINE_FOR_HEADER
                && (isLive ? lines.isReady() : lines.hasNext())) {
            Line line = lines.next(header.names().size());
            if (isHeader(line) && readAhead.stream().noneMatch(row -> !row.isEmpty() && header.fits(row))) {
                aboveHeader.addAll(readAhead);
                readAhead.clear();
                takeHeader(line);
                mayBeInTitle = header.mayBeATitle();
            } else {
                refuseRivalHeader(line);
                readAhead.add(line);
            }
        }
    }

    private void refuseRivalHeader(Line line) throws IOException {
        if (mayBeInTitle
                && line.number() <= LAST_LINE_FOR_HEADER
                && !header.isRepeatedBy(line)
                && (isHeader(line)
                        || mayHideAHeader(line)
                        || (LaterHeaders.spellsIdPlainly(line, header) && !hasData(line)))) {
            throw new IOException("line " + header.line() + " and line " + line.number() + " may each be the header;"
                    + " delete the titles above the header, or give the lines from the second on a file of their"
                    + " own, or if it is a row, put an apostrophe (') before a value that says " + fields.id.field());
        }
    }

    @Override
    public void read(Listener listener) throws IOException {
        aboveHeader.forEach(line -> passOver(line, listener));
        for (Line line : readAhead) {
            take(line, listener);
        }
        while (lines.hasNext()) {
            // Such lines have no say in how those below are read.
            CsvSplitter.PlainLines plain =
                    hasToldOfColumns && !mayBeInTitle ? lines.nextPlain(text -> !fields.id.isMentionedIn(text)) : null;
            if (plain == null) {
                take(lines.next(header.names().size()), listener);
            } else {
                CsvValues ofItsHeader = values;
                listener.apart(
                        plain.count(),
                        plain.text().length(),
                        rows -> plain.forEach(line -> ofItsHeader.hand(line, rows)));
            }
        }
    }

    @Override
    public boolean commaGroupsDigits() {
        return separator == ',';
    }

    /** A line above the header is never sent. It is a title, or a row that a sort has put there. */
    private void passOver(Line line, Listener listener) {
        Map<String, Cell> cells = values.cells(line);
        cells.values()
                .removeIf(cell -> cell.form() == Cell.Form.STRAY && cell.text().isEmpty());
        long valid = validNumbers(cells);
        if (header.fits(line)
                && cells.keySet().containsAll(fields.required)
                && valid == NUMBERS.stream().filter(cells::containsKey).count()
                && (valid > 0 || line.values().get(header.idColumn()).matches("[!-~]+"))
                && !line.text().startsWith("sep=")) {
            listener.badRow(
                    line.number(),
                    "it looks like a row, but is above the header; move the header to the top, or delete this line if it is a title");
        } else if (!line.isEmpty() && !line.text().matches("sep=.")) {
            listener.note(
                    line.number(), Values.quote(line.text()) + " was taken for a title, since it is above the header");
        }
    }

    private void take(Line line, Listener listener) throws IOException {
        if (line.metTheEnd() && !line.isEmpty() && listener.isUnfinished()) {
            listener.badRow(
                    line.number(), "it may be half written, since the file is still changing; send the file again");
            return;
        }
        refuseRivalHeader(line);
        boolean mentionsId = LaterHeaders.mentionsId(line, header);
        if (mentionsId && isHeader(line)) {
            takeHeader(line);
        } else if (mentionsId && mayHideAHeader(line)) {
            throw new IOException("line " + line.number() + " may be a header with other columns, or a row that has run"
                    + " into one, so nothing from there on was read; give the lines from that header on a file of their"
                    + " own, or if it is a row, mend it, and put an apostrophe (') before a value that says "
                    + fields.id.field());
        } else if (!options.namesADialect()
                && line.values().size() < header.namedWidth()
                && Dialect.mayContinue(line)) {
            throw new IOException(
                    "line " + line.number() + " has a backslash that may escape a quote or the line's end,"
                            + " so nothing from there on was read; use --dialect escaped or quoted-escaped if it does, or else"
                            + " --dialect csv");
        } else if (!line.isEmpty()) {
            hand(line, listener);
        }
    }

    private void takeHeader(Line line) throws IOException {
        header = CsvHeader.of(line, fields);
        hasToldOfColumns = false;
        ShiftRule shifts = new ShiftRule(header, separator);
        values = new CsvValues(header, separator, shifts, fields, options);
        String doubt = options.padded ? null : shifts.doubtOfHeader();
        if (doubt != null) {
            throw new IOException("the header on line " + line.number() + " " + doubt);
        }
    }

    private boolean isHeader(Line line) {
        return LaterHeaders.mentionsId(line, header) && !hasData(line) && LaterHeaders.isOne(line, header, fields);
    }

    private boolean mayHideAHeader(Line line) {
        if (!LaterHeaders.mentionsId(line, header)) {
            return false;
        }
        if (!header.fits(line) || values.joinsRows(line)) {
            return LaterHeaders.mayBeWithin(line, header);
        }
        // A column may be called 2027.
        return hasData(line) ? LaterHeaders.movesFields(line, header, fields) : LaterHeaders.mayBeOne(line, header);
    }

    private boolean hasData(Line line) {
        Map<String, Cell> cells = values.cells(line);
        Cell action = cells.get(WantedFields.ACTION);
        return validNumbers(cells) > 0
                || LaterHeaders.hasUuid(line, header)
                || (action != null && action.text().matches("(?i)void|retract"));
    }

    private long validNumbers(Map<String, Cell> cells) {
        return NUMBERS.stream()
                .filter(new InputRow(cells, times, commaGroupsDigits())::hasNumberOrTime)
                .count();
    }

    private void hand(Line line, Listener listener) {
        if (!hasToldOfColumns) {
            hasToldOfColumns = true;
            header.unread().stream().map(header::nameOf).forEach(listener::ignored);
        }
        boolean mayHaveEscapes =
                !hasRemarkedOnDialect && !options.namesADialect() && line.text().indexOf('\\') >= 0;
        if ((mayHaveEscapes || !line.hasLineEnd()) && values.isWhole(line)) {
            remarkOn(line, mayHaveEscapes, listener);
        }
        CsvValues ofItsHeader = values;
        listener.apart(1, line.text().length(), rows -> ofItsHeader.hand(line, rows));
    }

    private void remarkOn(Line line, boolean mayHaveEscapes, Listener listener) {
        String remark = mayHaveEscapes ? Dialect.remark(line, header, separator) : null;
        if (remark != null) {
            hasRemarkedOnDialect = true;
            listener.note(line.number(), remark);
        }
        int last = line.values().size() - 1;
        if (!line.hasLineEnd() && header.columns().containsValue(last)) {
            listener.note(
                    line.number(),
                    "this last line has no line end, and is taken to be whole; check its " + header.nameOf(last) + ", "
                            + Values.quote(line.values().getLast()) + ", if the file may have been cut");
        }
    }
}
