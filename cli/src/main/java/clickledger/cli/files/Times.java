package clickledger.cli.files;

import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads times: epoch milliseconds, or year first in the usual spellings, or by the user's pattern. */
final class Times {
    /** The milliseconds of a timestamp that is before or after all times. */
    static final long INFINITY = Long.MAX_VALUE;

    private static final DateTimeFormatter YEAR_FIRST = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[uuuu-M-d][uuuu/M/d]['T'][ ]H:mm[:ss")
            .optionalStart()
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .optionalEnd()
            .appendPattern("][ ][XXX][XX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);
    private static final DateTimeFormatter DAY = DateTimeFormatter.ofPattern(
                    "[uuuu-M-d][uuuu/M/d][['T'][ ]0[0]:00[:00[.000]]['Z']]", Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** How programs begin what they write of {@link #YEAR_FIRST}, whose formatter takes longer than all the rest of a row. */
    private static final String USUAL = "0000-00-00T00:00:00";

    private static final Pattern EPOCH = Pattern.compile("(\\d+)([.,]\\d+)?");
    private static final Pattern EXPONENT = Pattern.compile("\\d([.,]\\d+)?[eE]\\+?\\d+");
    private static final Pattern UTC = Pattern.compile(" ?(UTC|GMT)$");
    private static final List<DateTimeFormatter> ZONE_NAMES = List.of(
            DateTimeFormatter.ofPattern("z", Locale.ENGLISH), DateTimeFormatter.ofPattern("zzzz", Locale.ENGLISH));

    private final DateTimeFormatter format;
    /** Null unless the pattern has a zone's name. */
    private final @Nullable DateTimeFormatter zoneIdFormat;

    private final @Nullable ZoneId zone;

    Times(@Nullable String pattern, @Nullable ZoneId zone) {
        TimePattern own = pattern == null ? null : new TimePattern(pattern);
        this.format = own == null ? YEAR_FIRST : own.formatter();
        this.zoneIdFormat = own != null && own.hasZoneName() ? own.zoneIdFormatter() : null;
        this.zone = zone;
    }

    Instant parse(String field, String text) {
        try {
            Instant usual = format == YEAR_FIRST ? usualInstant(field, text) : null;
            if (usual != null) {
                return usual;
            }
            if (format == YEAR_FIRST && Values.digits(text.toCharArray(), 0, text.length()) >= 0) {
                return Instant.ofEpochMilli(Values.timeMs(field, text));
            }
            Matcher epoch = EPOCH.matcher(text);
            if (format == YEAR_FIRST && epoch.matches()) {
                return Instant.ofEpochMilli(Values.timeMs(field, epoch.group(1)));
            }
            if (EXPONENT.matcher(text).matches()) {
                throw new BadRow(field + " " + Values.quote(text)
                        + " was rounded by a spreadsheet or another program; keep that column as text");
            }
            String spelt = format == YEAR_FIRST
                    ? Values.withoutExcessDigits(UTC.matcher(text).replaceFirst("Z"))
                    : text;
            return instant(field, text, format.parse(spelt)).truncatedTo(ChronoUnit.MILLIS);
        } catch (Problem problem) {
            throw new BadRow(problem.detail());
        } catch (DateTimeException _) {
            throw new BadRow(field + " " + Values.quote(text) + " is not a date with a time "
                    + (format == YEAR_FIRST
                            ? "like 2027-01-05T12:00:03Z; give its pattern with --time-format"
                            : "in the pattern of --time-format"));
        }
    }

    /** A spreadsheet may add a time to a date, which must then be midnight. */
    LocalDate parseDay(String field, String text) {
        try {
            return (format == YEAR_FIRST ? DAY : format).parse(text, LocalDate::from);
        } catch (DateTimeException _) {
            throw new BadRow(field + " " + Values.quote(text) + " is not a date "
                    + (format == YEAR_FIRST
                            ? "like 2027-01-05; give its pattern with --time-format"
                            : "in the pattern of --time-format"));
        }
    }

    Instant ofTimestamp(String field, Cell cell) {
        Instant time = asUtc(field, cell);
        if (cell.form() == Cell.Form.INSTANT) {
            return time;
        }
        LocalDateTime local = LocalDateTime.ofInstant(time, ZoneOffset.UTC);
        return zone != null && zone.getRules().isFixedOffset()
                ? local.atZone(zone).toInstant()
                : inZone(field, local.toString(), local, zone);
    }

    /** Data frames hold a date as a timestamp, which must then be midnight. */
    static LocalDate dayOf(String field, Cell cell) {
        Instant time = asUtc(field, cell);
        if (!time.equals(time.truncatedTo(ChronoUnit.DAYS))) {
            throw new BadRow(field + " " + time + " is not a date");
        }
        return LocalDate.ofInstant(time, ZoneOffset.UTC);
    }

    private static Instant asUtc(String field, Cell timestamp) {
        long timeMs = Long.parseLong(timestamp.text());
        if (timeMs == INFINITY) {
            throw new BadRow(field + " 'infinity' is no time");
        }
        return Instant.ofEpochMilli(timeMs);
    }

    /** Null unless it is {@link #USUAL}, perhaps with a fraction, and with Z, an offset like +01 or +01:00, or neither. */
    private @Nullable Instant usualInstant(String field, String text) {
        if (!hasShape(text, 0, USUAL)) {
            return null;
        }
        int end = USUAL.length();
        int nanos = 0;
        if (hasShape(text, end, ".0")) {
            for (int unit = 100; hasShape(text, ++end, "0"); unit /= 10) {
                nanos += 1_000_000 * unit * (text.charAt(end) - '0');
            }
        }
        int rest = text.length() - end;
        boolean isUtc = rest == 1 && text.charAt(end) == 'Z';
        if (rest > 0
                && !isUtc
                && !(rest == 3 ? hasShape(text, end, "+00") : rest == 6 && hasShape(text, end, "+00:00"))) {
            return null;
        }
        LocalDateTime local = LocalDateTime.of(
                100 * twoDigits(text, 0) + twoDigits(text, 2),
                twoDigits(text, 5),
                twoDigits(text, 8),
                twoDigits(text, 11),
                twoDigits(text, 14),
                twoDigits(text, 17),
                nanos);
        return rest == 0
                ? inZone(field, text, local, zone)
                : local.toInstant(isUtc ? ZoneOffset.UTC : ZoneOffset.of(text.substring(end)));
    }

    /** In a shape, 0 is any digit, T may be a space, and + a minus. */
    private static boolean hasShape(String text, int from, String shape) {
        if (from + shape.length() > text.length()) {
            return false;
        }
        for (int i = 0; i < shape.length(); i++) {
            char next = text.charAt(from + i);
            char wanted = shape.charAt(i);
            if (wanted == '0'
                    ? next < '0' || next > '9'
                    : next != wanted && !(wanted == 'T' && next == ' ') && !(wanted == '+' && next == '-')) {
                return false;
            }
        }
        return true;
    }

    private static int twoDigits(String text, int at) {
        return 10 * (text.charAt(at) - '0') + text.charAt(at + 1) - '0';
    }

    private Instant instant(String field, String text, TemporalAccessor parsed) {
        LocalDateTime local = LocalDateTime.from(parsed);
        ZoneOffset offset = parsed.query(TemporalQueries.offset());
        if (offset != null) {
            return local.toInstant(offset);
        }
        ZoneId in = parsed.query(TemporalQueries.zoneId());
        if (in == null) {
            in = zone;
        } else if (zoneIdFormat != null) {
            in = spelledOut(zoneIdFormat, text);
            if (in == null) {
                return byZoneName(field, text, local);
            }
        }
        return inZone(field, text, local, in);
    }

    private static Instant inZone(String field, String text, LocalDateTime local, @Nullable ZoneId in) {
        if (in == null) {
            throw new BadRow(field + " " + Values.quote(text) + " has no offset; name its time zone with --zone");
        }
        List<ZoneOffset> offsets = in.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw new BadRow(field + " " + Values.quote(text) + " falls in a change of the clocks in " + in
                    + "; give its offset");
        }
        return local.toInstant(offsets.getFirst());
    }

    /** The text's zone if it can mean only one thing. {@code CET} is an id too, but one with a summer time. */
    private static @Nullable ZoneId spelledOut(DateTimeFormatter zoneIdFormat, String text) {
        try {
            ZoneId id = zoneIdFormat.parse(text, ZoneId::from);
            return id.getId().contains("/") || id.getRules().isFixedOffset() ? id : null;
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Zones share names like {@code BST} and {@code CST}, and Java picks one of them. So the user must say which. */
    private Instant byZoneName(String field, String text, LocalDateTime local) {
        if (zone != null) {
            for (ZoneOffset offset : zone.getRules().getValidOffsets(local)) {
                ZonedDateTime time = ZonedDateTime.ofStrict(local, offset, zone);
                if (ZONE_NAMES.stream().anyMatch(name -> hasWord(text, name.format(time)))) {
                    return time.toInstant();
                }
            }
        }
        throw new BadRow(field + " " + Values.quote(text) + " has a zone's name, "
                + (zone == null
                        ? "and those are ambiguous; say which zone it is with --zone"
                        : "but not the one that " + zone + " had at that time"));
    }

    private static boolean hasWord(String text, String word) {
        return Pattern.compile("(?i)(?<!\\p{L})" + Pattern.quote(word) + "(?!\\p{L})")
                .matcher(text)
                .find();
    }
}
