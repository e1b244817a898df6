package clickledger.server.counts;

import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.TimeRange;
import clickledger.core.model.BillingCalendar;
import clickledger.server.http.Call;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;

/**
 * The range of a read, and the zone in which its dates and steps begin.
 *
 * @param calendar of that zone, which may hold only around the range
 */
public record AskedRange(TimeRange range, BillingCalendar calendar, boolean isBillingZone) {
    static final Parameter FROM =
            Parameter.required("from", "Windows that start at or after this time, or the start of this date.");
    static final Parameter TO = Parameter.required("to", "Windows that start before this time, or before this date.");
    static final Parameter ZONE = Parameter.optional(
            "zone", "Where dates and steps begin, such as Asia/Tokyo or +09:00. By default, in the billing zone.");

    /** The range's first step may begin so long before it, and its last end so long after. */
    private static final long LONGEST_STEP_MS = 33 * BillingCalendar.DAY_MS;

    static AskedRange of(Call call, BillingCalendar billing) {
        String name = call.optionalText(ZONE.name());
        // The billing zone keeps the rules that it had when the cluster was created.
        ZoneId zone = name == null || name.equals(billing.zone()) ? null : Values.zone(ZONE.name(), name);
        TimeRange range = checked(call, timeMs(call, FROM, billing, zone), timeMs(call, TO, billing, zone));
        return zone == null
                ? new AskedRange(range, billing, true)
                : new AskedRange(
                        range,
                        billing.inZone(zone, range.fromMs() - LONGEST_STEP_MS, range.toMs() + LONGEST_STEP_MS),
                        false);
    }

    /** An end that is not given is open. */
    static TimeRange optional(Call call, BillingCalendar billing) {
        return checked(
                call,
                call.optionalText(FROM.name()) == null ? TimeRange.ALL.fromMs() : timeMs(call, FROM, billing, null),
                call.optionalText(TO.name()) == null ? TimeRange.ALL.toMs() : timeMs(call, TO, billing, null));
    }

    /** Null for the billing zone, which the ledger shards know. */
    @Nullable
    BillingCalendar otherZone() {
        return isBillingZone ? null : calendar;
    }

    /** Null unless the step is made of whole days. */
    @Nullable
    LocalDate dateOf(long startMs, CountReads.Step step) {
        return step == CountReads.Step.DAY || step == CountReads.Step.MONTH
                ? LocalDate.ofEpochDay(calendar.periodOf(startMs))
                : null;
    }

    /** In UTC, a day that begins east of Greenwich would read as the day before. */
    String withOffset(long timeMs) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                Instant.ofEpochMilli(timeMs).atOffset(ZoneOffset.ofTotalSeconds(calendar.offsetMs(timeMs) / 1000)));
    }

    private static long timeMs(Call call, Parameter end, BillingCalendar billing, @Nullable ZoneId zone) {
        if (!isDate(call, end)) {
            return call.timeMs(end.name());
        }
        int day = call.period(end.name());
        return zone == null
                ? billing.startMs(day)
                : LocalDate.ofEpochDay(day).atStartOfDay(zone).toInstant().toEpochMilli();
    }

    private static boolean isDate(Call call, Parameter end) {
        return Values.isDate(call.text(end.name()));
    }

    private static TimeRange checked(Call call, long fromMs, long toMs) {
        if (fromMs > toMs) {
            throw Problem.invalid("from is after to");
        }
        if (fromMs == toMs && isDate(call, FROM) && isDate(call, TO)) {
            throw Problem.invalid(
                    "from and to are the same date, and a range ends before to; for one day, give the next date as to");
        }
        return new TimeRange(fromMs, toMs);
    }
}
