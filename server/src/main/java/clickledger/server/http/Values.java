package clickledger.server.http;

import com.ethlo.time.Field;
import com.ethlo.time.ITU;
import com.ethlo.time.LeapSecondException;
import com.ethlo.time.MutableDateTimeBuffer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads ids, times and periods as the API takes them, in bodies and URLs alike. A bad value throws a {@link Problem}
 * that names the field and the cause.
 */
public final class Values {
    /** 1973 in milliseconds, and the year 5138 in seconds. */
    private static final long FIRST_EPOCH_MS = 100_000_000_000L;
    /** The end of the year 9999, past which RFC 3339 can't go. */
    private static final long LAST_EPOCH_MS = 253_402_300_799_999L;

    /** RFC 3339 allows this for a UTC time whose local offset is unknown, but the parser does not. */
    private static final String UTC_FROM_ELSEWHERE = "-00:00";

    private static final Pattern OFFSET_WITHOUT_COLON = Pattern.compile(":\\d\\d(\\.\\d+)?[+-]\\d\\d(\\d\\d)?$");
    private static final Pattern PAST_NANOSECONDS = Pattern.compile("(:\\d\\d\\.\\d{9})\\d+");
    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final int MAX_QUOTED_CHARS = 48;
    private static final long NOT_DIGITS = -1;
    private static final long OVERFLOW = -2;

    private Values() {}

    public static <T> T required(String field, @Nullable T value) {
        if (value == null) {
            throw missing(field);
        }
        return value;
    }

    public static Problem missing(String field) {
        return Problem.invalid(field + " is missing");
    }

    public static long unsigned(String field, String text, long most) {
        long number = digits(text.toCharArray(), 0, text.length());
        if (number < 0 || number > most) {
            throw Problem.invalid(field + " " + quote(text) + " must be a whole number from 0 to " + most);
        }
        return number;
    }

    public static boolean isId(long number) {
        return number > 0;
    }

    /** An advertiser's or an ad's id. */
    public static long id(String field, String text) {
        return id(field, text.toCharArray(), 0, text.length());
    }

    public static long id(String field, char[] text, int offset, int length) {
        long id = digits(text, offset, length);
        if (isId(id)) {
            return id;
        }
        String value = quote(new String(text, offset, length));
        throw Problem.invalid(
                id == OVERFLOW
                        ? field + " " + value + " is too large; the limit is " + Long.MAX_VALUE
                        : field + " must be a positive whole number, not " + value);
    }

    /** RFC 3339 with an offset, cut to whole milliseconds, or epoch milliseconds. */
    public static long timeMs(String field, String text) {
        return timeMs(field, text.toCharArray(), 0, text.length(), new MutableDateTimeBuffer());
    }

    public static long timeMs(String field, char[] text, int offset, int length, MutableDateTimeBuffer scratch) {
        long number = digits(text, offset, length);
        if (number != NOT_DIGITS) {
            return epochMs(field, number == OVERFLOW ? Long.MAX_VALUE : number);
        }
        String cause;
        try {
            ITU.parseLenient(text, offset, length, scratch);
            if (scratch.hasOffset() && scratch.includesGranularity(Field.SECOND)) {
                return scratch.toEpochMilli();
            }
            cause = incomplete(scratch);
        } catch (LeapSecondException e) {
            if (e.isVerifiedValidLeapYearMonth()) {
                return e.getNearestDateTime().toInstant().toEpochMilli();
            }
            cause = "names a leap second that there never was";
        } catch (DateTimeException e) {
            String time = new String(text, offset, length);
            String shorter = withoutExcessDigits(time);
            if (shorter.length() < length) {
                return timeMs(field, shorter);
            }
            if (time.endsWith(UTC_FROM_ELSEWHERE)) {
                return timeMs(field, time.substring(0, length - UTC_FROM_ELSEWHERE.length()) + "Z");
            }
            cause = OFFSET_WITHOUT_COLON.matcher(time).find()
                    ? "needs an offset like +09:00, with a colon"
                    : "is not a valid time";
        }
        throw Problem.invalid(field + " " + quote(new String(text, offset, length)) + " " + cause
                + "; send RFC 3339, such as 2027-01-05T12:00:03Z, or epoch milliseconds");
    }

    /** RFC 3339 allows any number of digits in a second, and parsers stop at nanoseconds. */
    public static String withoutExcessDigits(String time) {
        return PAST_NANOSECONDS.matcher(time).replaceFirst("$1");
    }

    public static boolean isEpochMs(long number) {
        return number >= FIRST_EPOCH_MS && number <= LAST_EPOCH_MS;
    }

    public static long epochMs(String field, long number) {
        if (isEpochMs(number)) {
            return number;
        }
        if (number < 0) {
            throw Problem.invalid(field + " " + number + " is negative; send epoch milliseconds");
        }
        if (number < FIRST_EPOCH_MS) {
            throw Problem.invalid(field + " " + number + " looks like epoch seconds; send epoch milliseconds");
        }
        throw Problem.invalid(field + " looks like epoch microseconds or nanoseconds; send epoch milliseconds");
    }

    /** Text of up to {@code maxCharacters} Unicode code points. */
    public static String text(String field, String text, int maxCharacters) {
        int characters = text.codePointCount(0, text.length());
        if (characters > maxCharacters) {
            throw Problem.invalid(field + " has " + characters + " characters; the limit is " + maxCharacters);
        }
        if (hasLoneSurrogate(text)) {
            throw Problem.invalid(field + " is not valid Unicode: it has half of a surrogate pair");
        }
        return text;
    }

    private static boolean hasLoneSurrogate(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (Character.isSurrogate(text.charAt(at)) && Character.isBmpCodePoint(text.codePointAt(at++))) {
                return true;
            }
        }
        return false;
    }

    /** The day number of a period's name. */
    public static int period(String field, String text) {
        try {
            return Math.toIntExact(LocalDate.parse(text).toEpochDay());
        } catch (DateTimeException | ArithmeticException e) {
            throw Problem.invalid(field + " must be a date such as 2027-01-05, not " + quote(text));
        }
    }

    /** Whether it has the form of a date with no time of day. */
    public static boolean isDate(String text) {
        return DATE.matcher(text).matches();
    }

    /** A zone's name, or an offset. A plus sign that a client didn't escape arrives as a space. */
    public static ZoneId zone(String field, String text) {
        try {
            ZoneId zone = ZoneId.of(text.replace(' ', '+'));
            if (zone.normalized() instanceof ZoneOffset offset && offset.getTotalSeconds() % 60 != 0) {
                throw Problem.invalid(
                        field + " " + quote(text) + " has seconds, but clicks are counted by whole minutes");
            }
            return zone;
        } catch (DateTimeException e) {
            throw Problem.invalid(
                    field + " must be a name such as Asia/Tokyo, or an offset such as +09:00, not " + quote(text));
        }
    }

    public static YearMonth month(String field, String text) {
        if (!text.matches("\\d{4}-(0[1-9]|1[0-2])")) {
            throw Problem.invalid(field + " must be a month such as 2027-01, not " + quote(text));
        }
        return YearMonth.parse(text);
    }

    /** The constant whose name, in lower case, is the text. */
    public static <E extends Enum<E>> E choice(String field, String text, Class<E> type) {
        return choice(field, text, Arrays.asList(type.getEnumConstants()));
    }

    public static <E extends Enum<E>> E choice(String field, String text, List<E> allowed) {
        for (E constant : allowed) {
            if (nameOf(constant).equals(text)) {
                return constant;
            }
        }
        String names = allowed.stream().map(Values::nameOf).collect(Collectors.joining(", "));
        throw Problem.invalid(field + " must be one of " + names + ", not " + quote(text));
    }

    public static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** A client's text, short enough to repeat in a message. */
    public static String quote(String text) {
        return "'" + (text.length() <= MAX_QUOTED_CHARS ? text : text.substring(0, MAX_QUOTED_CHARS) + "...") + "'";
    }

    private static String incomplete(MutableDateTimeBuffer time) {
        if (!time.includesGranularity(Field.MINUTE)) {
            return "has no time of day and no offset";
        }
        return time.hasOffset() ? "has no seconds" : "has no offset (Z or +09:00), so its time zone is unknown";
    }

    /** Negative unless the text is all digits, and fits in a long. */
    public static long digits(char[] text, int offset, int length) {
        long value = length == 0 ? NOT_DIGITS : 0;
        for (int i = offset; i < offset + length; i++) {
            int digit = text[i] - '0';
            if (digit < 0 || digit > 9) {
                return NOT_DIGITS;
            }
            boolean fits = value >= 0 && (value < Long.MAX_VALUE / 10 || value <= (Long.MAX_VALUE - digit) / 10);
            value = fits ? value * 10 + digit : OVERFLOW;
        }
        return value;
    }

    /** The name of a backfill. */
    public static String backfillName(String field, String text) {
        if (!text.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
            throw Problem.invalid(field
                    + " must be 1 to 64 letters, digits, dots, dashes or underscores, and start with a letter or digit, not "
                    + quote(text));
        }
        return text;
    }
}
