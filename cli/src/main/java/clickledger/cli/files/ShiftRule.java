package clickledger.cli.files;

import clickledger.server.http.ColumnNames;
import clickledger.server.http.Values;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rule for padded CSV lines, which have empty values past the header's last name. A separator within a value shifts the
 * later values to the right, and if the last is empty, the row looks like a padded one. So padding is refused wherever such a
 * shift could change what is billed or voided. No row's fate depends on another row.
 */
final class ShiftRule {
    /** They name no click and no amount. All names here are {@link ColumnNames#key keys}. */
    private static final Set<String> MINOR = Set.of("source", "reason");

    private static final Set<String> NUMBERS = Set.of("advertiserid", "adid", "eventtime", "costmicros", "receivedat");
    private static final Set<String> TIMES = Set.of("eventtime", "receivedat");
    private static final Set<String> WORDS = Set.of("currency", "action");

    /** These are no text in a file of credits. In any other they are not read, and may hold anything. */
    private static final Set<String> OF_CREDITS = Set.of("amountmicros", "kind", "serviceperiod");

    private static final Pattern NUMBER_START = Pattern.compile("[=\"+\\h]*\\d");

    /** A number or its end, perhaps with an exponent or a unit. An IP address is none. */
    private static final Pattern NUMBER_END = Pattern.compile(
            "(?!(?:(?:0|[1-9]\\d{0,2})\\.){3}(?:0|[1-9]\\d{0,2})\\z)[=\"+\\h]*\\d[\\d.,'’\\h]*+(?:[Ee][+-]?\\d+)?(?:(?<!\\.)[^\\d.]+\\.?)?");

    private final CsvHeader header;
    private final char separator;
    private final List<String> keys;

    ShiftRule(CsvHeader header, char separator) {
        this.header = header;
        this.separator = separator;
        this.keys = header.names().stream()
                .limit(header.namedWidth())
                .map(ColumnNames::key)
                .toList();
    }

    /** Why every row that is as wide as the header is ambiguous, or null. */
    @Nullable
    String doubtOfHeader() {
        return doubt(Collections.nCopies(header.names().size(), ""));
    }

    /** Why a row that fits the header is ambiguous, or null. */
    @Nullable
    String doubt(List<String> values) {
        if (values.size() == keys.size()) {
            return null;
        }
        int first = 0;
        while (keys.get(first).isEmpty() && CsvSplitter.isBlank(values.get(first))) {
            first++;
        }
        // A header that is padded alike explains the padding. Without that, every column that is read is protected.
        boolean isLonger = values.size() > header.names().size();
        int lastText = -1;
        int lastNumber = -1;
        for (int column = first; column < keys.size(); column++) {
            boolean cutMatters = lastText == header.idColumn() || (isLonger && isRead(lastText));
            boolean shiftMatters = isRead(column) && (isLonger || !MINOR.contains(keys.get(column)));
            if (lastText >= 0 && (cutMatters || shiftMatters)) {
                return describe(lastText, column);
            }
            // The rest of a leading id shows in a number after it. And most lists of voids are an id and a text.
            boolean isLeadingId = column == first && column == header.idColumn();
            if (isText(column) && (!isLeadingId || (isLonger && isText(column + 1)))) {
                lastText = column;
            } else if (lastText < 0
                    && (NUMBERS.contains(keys.get(column)) || keys.get(column).equals("amountmicros"))) {
                lastNumber = column;
            }
        }
        // A shift among the numbers and times moves the last of them, or its second half, into the next column.
        int next = lastNumber + 1;
        boolean mayHaveMoved = lastNumber >= 0
                && NUMBER_START.matcher(values.get(next)).lookingAt()
                && (TIMES.contains(keys.get(lastNumber))
                        || values.stream().skip(next).anyMatch(NUMBER_END.asMatchPredicate()));
        return mayHaveMoved ? describe(lastNumber, next) : null;
    }

    private boolean isRead(int column) {
        return header.columns().containsValue(column);
    }

    private boolean isText(int column) {
        return column < keys.size()
                && !NUMBERS.contains(keys.get(column))
                && !WORDS.contains(keys.get(column))
                && !(isRead(column) && OF_CREDITS.contains(keys.get(column)));
    }

    private String describe(int split, int moved) {
        String name = separator == '\t' ? "tab" : "'" + separator + "'";
        return "ends in an extra " + name + ", which could hide one within "
                + Values.quote(header.names().get(split))
                + " that shifts " + Values.quote(header.names().get(moved)) + "; quote any value with a " + name
                + " and remove the extra ones, or if no value has one, use --padded";
    }
}
