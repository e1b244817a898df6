package clickledger.cli.files;

import clickledger.cli.files.CsvSplitter.Line;
import clickledger.server.billing.InvoiceExport;
import clickledger.server.explain.Cause;
import clickledger.server.http.Values;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a CSV file writes a value that holds a separator, a quote or a line break. */
enum Dialect {
    /** RFC 4180: in quotes, with the quotes within it doubled. A backslash is ordinary text. */
    CSV,
    /** With backslash escapes, as in the text formats of databases. A quote is ordinary text. */
    ESCAPED,
    /** In quotes, with backslash escapes within them. */
    QUOTED_ESCAPED,
    /** It can't. Quotes and backslashes are ordinary text. */
    RAW;

    /** No writer of escapes leaves a backslash before another letter or digit, as in {@code CORP\alice}. */
    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(?![\\p{Alnum}&&[^" + CsvSplitter.ESCAPE_LETTERS + "]])");

    /** All that writers of escapes produce. One at a value's end has escaped a separator or a line break. */
    private static final Pattern WRITTEN_ESCAPE =
            Pattern.compile("\\\\(?:[" + CsvSplitter.ESCAPE_LETTERS + "\\\\'\",;|\t\r\n]|\\z)");

    private static final Pattern ESCAPED_MARK = Pattern.compile("\\\\(?!\\p{Alnum})");

    /** They name no click and no amount. */
    private static final Set<String> FREE_TEXTS = Set.of("source", "reason", "public_reason");

    private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",;|\t\r\n]|^\\z");

    /** How the headers of the files that this product writes begin. They are known to be {@link #CSV}. */
    private static final List<String> OWN_HEADERS = List.of(
            "click_id,advertiser_id,ad_id,event_time,cost_micros,source,received_at,status",
            String.join(",", Cause.COLUMNS),
            String.join(",", InvoiceExport.CREDIT_COLUMNS),
            String.join(",", LeftVoids.Left.COLUMNS));

    /** For a row that was split as {@link #CSV} since no dialect was named: why another might read it otherwise, or null. */
    static @Nullable String doubt(Line row, CsvHeader header, char separator) {
        if (row.quoted().isEmpty() && row.text().indexOf('\\') < 0) {
            return null;
        }
        for (Map.Entry<String, Integer> read : header.columns().entrySet()) {
            int column = read.getValue();
            String value = column < row.values().size() ? row.values().get(column) : "";
            if (value.indexOf('\\') >= 0
                    && mayBeEscaped(read.getKey(), value, row.quoted().get(column))
                    && !isOwn(header, separator)) {
                return read.getKey() + " " + Values.quote(value)
                        + " has a backslash, which may be an escape; use --dialect "
                        + (row.quoted().get(column) ? QUOTED_ESCAPED : ESCAPED) + " if it is, or else --dialect csv";
            }
            if (quotesMayBeText(header, separator)
                    && row.quoted().get(column)
                    && (column == header.idColumn()
                            || !NEEDS_QUOTES.matcher(value).find())) {
                return read.getKey() + " " + Values.quote(value) + " is in quotes, which may be part of it;"
                        + " use --dialect escaped or raw if they are, or else --dialect csv";
            }
        }
        return null;
    }

    /** For a row with no {@link #doubt}: which of its texts would have a tab, a line break or the like in another dialect, or null. */
    static @Nullable String remark(Line row, CsvHeader header, char separator) {
        for (Map.Entry<String, Integer> read : header.columns().entrySet()) {
            String value = row.values().get(read.getValue());
            boolean quoted = row.quoted().get(read.getValue());
            if (value.indexOf('\\') >= 0 && hasOnlyEscapes(value, quoted) && !isOwn(header, separator)) {
                return "backslashes as in " + read.getKey() + " " + Values.quote(value)
                        + " are read as ordinary text; if they are escapes, use --dialect "
                        + (quoted ? QUOTED_ESCAPED : ESCAPED);
            }
        }
        return null;
    }

    /** A free text such as {@code C:\temp} passes, though it could be an escaped tab. */
    private static boolean mayBeEscaped(String field, String value, boolean quoted) {
        return FREE_TEXTS.contains(field)
                ? hasOnlyEscapes(value, quoted) && ESCAPED_MARK.matcher(value).find()
                : ESCAPE.matcher(value).find();
    }

    /** A writer of escapes leaves no backslash bare, and within quotes no quote. */
    private static boolean hasOnlyEscapes(String value, boolean quoted) {
        String rest = WRITTEN_ESCAPE.matcher(value).replaceAll("");
        return rest.indexOf('\\') < 0 && !(quoted && rest.indexOf('"') >= 0);
    }

    /** Databases write tabs and bars with no quoting. */
    static boolean quotesMayBeText(CsvHeader header, char separator) {
        return !header.hasQuotes() && (separator == '\t' || separator == '|');
    }

    /** Whether a line that is no whole row in {@link #CSV} could go on in the next line, in a dialect with escapes. */
    static boolean mayContinue(Line line) {
        return line.text().endsWith("\\") || line.text().contains("\\\"");
    }

    private static boolean isOwn(CsvHeader header, char separator) {
        return OWN_HEADERS.stream().anyMatch(String.join(String.valueOf(separator), header.names())::startsWith);
    }

    boolean hasQuotes() {
        return this == CSV || this == QUOTED_ESCAPED;
    }

    /** As {@code --dialect} takes it. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
