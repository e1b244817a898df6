package clickledger.recount;

import java.time.LocalDate;
import java.util.List;

/**
 * The days whose clicks a period can bill or credit.
 *
 * @param startsMs of the period and of the days before it, latest first
 */
public record ServiceDays(LocalDate period, List<Long> startsMs) {
    /** A retraction reaches a void of 60 days before, and that a click of 60 days before it. */
    public static final int COUNT = 130;

    /** The start of the day that holds an instant. */
    long startOf(long instantMs) {
        for (long startMs : startsMs) {
            if (startMs <= instantMs) {
                return startMs;
            }
        }
        return startsMs.getLast() - 1;
    }

    /** SQL for the date of the day that holds a column's instant. */
    public String dayOf(String column) {
        return """
                CASE WHEN %1$s >= %2$s THEN DATE '%3$s'
                ELSE DATE '%3$s' - len(list_filter(%4$s, lambda start_ms: %1$s < start_ms))::INTEGER END""".formatted(column, startsMs.getFirst(), period, startsMs);
    }
}
