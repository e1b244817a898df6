package clickledger.cli.files;

import clickledger.server.http.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells titles from rows that a sort or a paste has put above a CSV header. Nearly any title could be an id, so each line
 * that could be data is named, as the one or the other, and none is sent.
 */
final class LinesAboveHeader {
    private static final int ROWS_COMPARED = 1000;
    private static final Pattern POSSIBLE_ID = Pattern.compile("[ -~]+");
    private static final Pattern ONE_TOKEN = Pattern.compile("(?=.*\\p{Alnum})\\S++");
    private static final Pattern DATE =
            Pattern.compile("\\d{4}([-/.])\\d\\d?\\1\\d\\d?|\\d\\d?([-/.])\\d\\d?\\2\\d{4}");

    /** Words, each perhaps with a number after it. One must be too long for chance, and no hexadecimal number. */
    private static final Pattern WORDS = Pattern.compile("(?=.*[g-zG-Z])(?=.*[A-Za-z][a-z]{3}|.*[A-Z]{3})"
            + "(?:[\\W_]++|(?:(?:[A-Z]?[a-z]{3,}+)++|[A-Z]++|[A-Z]?[a-z]++)?+\\d*+(?!\\p{Alnum}))++");

    private static final Pattern FIRST_WORD = Pattern.compile("\\p{Alpha}{3,}");

    /** One that reads like a title, and could be a row. */
    private record Doubtful(long line, String text, String clickId) {}

    private final RowSource.Listener listener;
    private final List<Doubtful> doubtful = new ArrayList<>();
    private int rowsBelow;

    LinesAboveHeader(RowSource.Listener listener) {
        this.listener = listener;
    }

    /**
     * Takes a line that is not empty.
     *
     * @param values what it has in the header's columns, or nothing if it lacks a required one
     */
    void add(long line, String text, Map<String, String> values) {
        String clickId = values.getOrDefault(WantedFields.CLICK_ID, "");
        long data = values.values().stream()
                .filter(CsvRows.DATA.asMatchPredicate())
                .filter(DATE.asMatchPredicate().negate())
                .count();
        if (data > 1 || isPlainlyAnId(clickId)) {
            refuse(line);
        } else if (POSSIBLE_ID.matcher(clickId).matches()) {
            doubtful.add(new Doubtful(line, text, clickId));
        } else if (text.chars().anyMatch(Character::isDigit)) {
            // It may be a row that was cut short, or that has other columns.
            passOver(line, text);
        }
    }

    /** Takes the id of each row below the header. A line whose id is like it is a row too. */
    void compareWith(String clickId) {
        for (Doubtful above : List.copyOf(doubtful)) {
            if (areAlike(above.clickId, clickId)) {
                doubtful.remove(above);
                refuse(above.line);
            }
        }
        if (!doubtful.isEmpty() && ++rowsBelow == ROWS_COMPARED) {
            finish();
        }
    }

    /** With no row below it, the header has most likely been sorted to the end. */
    void finish() {
        for (Doubtful above : doubtful) {
            if (rowsBelow == 0 && ONE_TOKEN.matcher(above.clickId).matches()) {
                refuse(above.line);
            } else {
                passOver(above.line, above.text);
            }
        }
        doubtful.clear();
    }

    static boolean isPlainlyAnId(String text) {
        return ONE_TOKEN.matcher(text).matches()
                && POSSIBLE_ID.matcher(text).matches()
                && !WORDS.matcher(text).matches()
                && !DATE.matcher(text).matches();
    }

    private static boolean areAlike(String one, String other) {
        Matcher word = FIRST_WORD.matcher(one);
        return (word.lookingAt() && other.startsWith(word.group()))
                || shapeOf(one).equals(shapeOf(other));
    }

    private static String shapeOf(String id) {
        return id.replaceAll("[a-z]+", "a").replaceAll("[A-Z]+", "A").replaceAll("\\d+", "0");
    }

    private void refuse(long line) {
        listener.badRow(
                line,
                "it looks like a row, but is above the header; move the header to the top, or delete this line if it is a title");
    }

    private void passOver(long line, String text) {
        listener.note(line, Values.quote(text) + " was taken for a title, since it is above the header");
    }
}
