package clickledger.cli.files;

import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads times: epoch milliseconds, or year first in the usual spellings, or by the user's pattern. */
final class Times {
    private static final DateTimeFormatter YEAR_FIRST = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[uuuu-M-d][uuuu/M/d]['T'][ ]H:mm[:ss]")
            .optionalStart()
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .optionalEnd()
            .appendPattern("[ ][XXX][XX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private final DateTimeFormatter format;
    private final @Nullable ZoneId zone;

    Times(@Nullable String pattern, @Nullable ZoneId zone) {
        this.format = pattern == null
                ? YEAR_FIRST
                : new DateTimeFormatterBuilder()
                        .parseCaseInsensitive()
                        .appendPattern(pattern)
                        .parseDefaulting(ChronoField.ERA, 1)
                        .toFormatter(Locale.ENGLISH)
                        .withResolverStyle(ResolverStyle.STRICT);
        this.zone = zone;
    }

    Instant parse(String field, String text) {
        try {
            if (format == YEAR_FIRST && text.matches("\\d{1,18}(\\.0+)?")) {
                return Instant.ofEpochMilli(Values.epochMs(field, Long.parseLong(text.replaceFirst("\\..*", ""))));
            }
            String spelt = format == YEAR_FIRST ? text.replaceFirst(" ?(UTC|GMT)$", "Z") : text;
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

    private Instant instant(String field, String text, TemporalAccessor parsed) {
        LocalDateTime local = LocalDateTime.from(parsed);
        ZoneId own = parsed.query(TemporalQueries.zone());
        ZoneId in = own == null ? zone : own;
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
}
