package clickledger.server.ingest;

import java.util.Set;
import java.util.regex.Pattern;

/** How an export marks a finding that it has taken back. Names and values are {@link StrayValue#word words}, but for a time. */
final class Withdrawals {
    /** A click's charge can be withdrawn too, so these count only as a name, or under a name for the finding. */
    static final Set<String> WORDS = Set.of("withdrawn", "rescinded", "overturned");

    private static final Pattern NAME_OF_TIME =
            Pattern.compile("(date|time|void|verdict)?(retracted|retraction|reinstated|unvoided|"
                    + String.join("|", WORDS) + ")(at|on|date|time|stamp|ts|epoch|utc|ms){0,3}");

    private static final int MAX_TIME_CHARACTERS = 64;

    /** A time of these decades. Programs write one that is not set as 0, or as a day of a year such as 1, 1900, 1970 or 9999. */
    private static final Pattern RECENT_TIME = Pattern.compile(String.join(
            "|",
            // Its year, alone or before the month and day.
            "(?<!\\d)20[1-8]\\d(?!\\d)",
            "^20[1-8]\\d[01]\\d[0-3]\\d",
            // A year of two digits.
            "^\\d\\d?[-/.]\\w{1,3}[-/.][2-5]\\d\\b",
            // From the epoch, in seconds down to nanoseconds.
            "^(1\\d|20)\\d{8}(\\d{3}){0,3}\\b",
            "^1[.,]\\d+[eE]\\+?(0?9|12|15|18)$",
            // A spreadsheet's number of the day.
            "^4[5-9]\\d{3}\\b"));

    private Withdrawals() {}

    static boolean isTimeOfOne(String name, String text) {
        return text.length() <= MAX_TIME_CHARACTERS
                && NAME_OF_TIME.matcher(name).matches()
                && RECENT_TIME.matcher(text.strip()).find();
    }
}
