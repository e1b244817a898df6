package clickledger.server.ingest;

import java.time.YearMonth;
import java.util.stream.IntStream;

/**
 * Reads the times that programs write, such as {@code 2027-01-05T21:00:03.120+09:00}, a word at a time. It refuses none: whatever else may or may not be
 * a time, such as a leap second or another century, it leaves to {@link clickledger.server.http.Values}.
 */
final class UsualTimes {
    private static final long DATE = pattern("2000-00-");
    private static final long DATE_LIMITS = limits("00990190");
    private static final long DAY_AND_MINUTE = pattern("00T00:00");
    private static final long DAY_AND_MINUTE_LIMITS = limits("39029059");
    private static final long SECOND = pattern(":00");
    private static final long SECOND_LIMITS = limits("059");
    private static final long OFFSET = pattern("00:00");
    private static final long OFFSET_LIMITS = limits("19059");
    private static final long TOPS = 0x8080_8080_8080_8080L;

    private static final int SECOND_END = "2000-01-01T00:00:00".length();
    private static final int MAX_FRACTION_DIGITS = 9;
    private static final int MAX_OFFSET_HOURS = 14;

    /** The day number on which each month begins, from January 2000 to January 2100. */
    private static final long[] MONTH_STARTS = IntStream.rangeClosed(0, 100 * 12)
            .mapToLong(
                    months -> YearMonth.of(2000, 1).plusMonths(months).atDay(1).toEpochDay())
            .toArray();

    private UsualTimes() {}

    /** Puts the time's epoch milliseconds at that place, and tells where it ends, or declines. */
    static int read(JsonBytes json, int start, long[] into, int place) {
        long date = json.wordAt(start) ^ DATE;
        long clock = json.wordAt(start + Long.BYTES) ^ DAY_AND_MINUTE;
        long second = (json.wordAt(start + 2 * Long.BYTES) & 0xFF_FFFF) ^ SECOND;
        int month = pair(date, 5);
        if ((excess(date, DATE_LIMITS) | excess(clock, DAY_AND_MINUTE_LIMITS) | excess(second, SECOND_LIMITS)) != 0
                || month < 1
                || month > 12
                || pair(clock, 3) > 23) {
            return json.declined;
        }
        int months = 12 * pair(date, 2) + month - 1;
        long day = MONTH_STARTS[months] + pair(clock, 0) - 1;
        if (day < MONTH_STARTS[months] || day >= MONTH_STARTS[months + 1]) {
            return json.declined;
        }
        into[place] = (((day * 24 + pair(clock, 3)) * 60 + pair(clock, 6)) * 60 + pair(second, 1)) * 1000;
        return readOffset(json, readFraction(json, start + SECOND_END, into, place), into, place);
    }

    private static int readFraction(JsonBytes json, int start, long[] into, int place) {
        if (json.byteAt(start) != '.') {
            return start;
        }
        int end = json.skipDigits(start + 1);
        int digits = end - start - 1;
        long first = json.wordAt(start + 1) & (0x0F_0F0F >>> (Byte.SIZE * Math.max(0, 3 - digits)));
        into[place] += 10L * pair(first, 0) + (first >>> 16);
        return digits > 0 && digits <= MAX_FRACTION_DIGITS ? end : json.declined;
    }

    private static int readOffset(JsonBytes json, int start, long[] into, int place) {
        int sign = json.byteAt(start);
        if (sign == 'Z') {
            return start + 1;
        }
        long offset = (json.wordAt(start + 1) & 0xFF_FFFF_FFFFL) ^ OFFSET;
        if ((sign != '+' && sign != '-') || excess(offset, OFFSET_LIMITS) != 0 || pair(offset, 0) > MAX_OFFSET_HOURS) {
            return json.declined;
        }
        into[place] -= (sign == '+' ? 60_000L : -60_000L) * (60 * pair(offset, 0) + pair(offset, 3));
        return start + "+00:00".length();
    }

    /** The value of two digits, from that byte on. */
    private static int pair(long digits, int at) {
        int two = (int) (digits >>> (Byte.SIZE * at));
        return 10 * (two & 0xFF) + (two >>> Byte.SIZE & 0xFF);
    }

    /** Not zero if a byte is past its limit. */
    private static long excess(long digits, long limits) {
        return ((digits + limits) | digits) & TOPS;
    }

    /** In each byte, what takes a value past that digit to the top bit. */
    private static long limits(String digits) {
        return ~TOPS - (pattern(digits) & 0x0F0F_0F0F_0F0F_0F0FL);
    }

    private static long pattern(String text) {
        long word = 0;
        for (int i = 0; i < text.length(); i++) {
            word |= (long) text.charAt(i) << (Byte.SIZE * i);
        }
        return word;
    }
}
