package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.Step;
import clickledger.core.ledger.store.Row;
import clickledger.core.model.BillingCalendar;
import java.time.LocalDate;

/** The borders of a zone's minutes, hours, days or months. */
record CalendarSteps(Step step, BillingCalendar calendar) {
    private static final long HOUR_MS = Row.HOUR_MINUTES * Row.MINUTE_MS;

    /** Of the step that holds the minute. */
    long startMs(int minute) {
        long timeMs = minute * Row.MINUTE_MS;
        return switch (step) {
            case MINUTE -> timeMs;
            case HOUR -> hourStartMs(timeMs);
            case DAY -> calendar.startMs(calendar.periodOf(timeMs));
            case MONTH -> monthStartMs(timeMs, 0);
        };
    }

    /** The first minute after the step that starts at this time. */
    int endMinute(long startMs) {
        long earliestMs = switch (step) {
            case MINUTE, HOUR -> startMs;
            case DAY -> calendar.startMs(calendar.periodOf(startMs) + 1);
            case MONTH -> monthStartMs(startMs, 1);
        };
        int minute = (int) (earliestMs / Row.MINUTE_MS);
        while (startMs(minute) <= startMs) {
            minute++;
        }
        return minute;
    }

    /** Where the clocks change by part of an hour, the short hour begins at the change. */
    private long hourStartMs(long timeMs) {
        long offsetMs = calendar.offsetMs(timeMs);
        long startMs = timeMs - Math.floorMod(timeMs + offsetMs, HOUR_MS);
        while ((calendar.offsetMs(startMs) - offsetMs) % HOUR_MS != 0) {
            startMs += Row.MINUTE_MS;
        }
        return startMs;
    }

    private long monthStartMs(long timeMs, int monthsLater) {
        LocalDate first = LocalDate.ofEpochDay(calendar.periodOf(timeMs)).withDayOfMonth(1);
        return calendar.startMs((int) first.plusMonths(monthsLater).toEpochDay());
    }
}
