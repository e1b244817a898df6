package clickledger.core.model;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;

/**
 * The borders of billing periods. A period is a day number (days since 1970-01-01 in the billing zone). The zone's
 * offsets are fixed as instants when the cluster is created, so that no replica consults its own time zone data.
 *
 * @param offsets the zone's offsets, in order; the first holds for all earlier times
 */
public record BillingCalendar(String zone, long graceMs, List<Offset> offsets) {
    public static final long DAY_MS = 86_400_000;

    private static final long PAST_MS = 400 * DAY_MS;
    private static final long FUTURE_MS = 100 * 366 * DAY_MS;

    /** From {@code fromMs} on, local time is {@code offsetMs} ahead of UTC. */
    public record Offset(long fromMs, int offsetMs) {}

    /** Fixes the zone's present rules for the hundred years from {@code createdAtMs}. */
    public static BillingCalendar of(ZoneId zone, long graceMs, long createdAtMs) {
        return new BillingCalendar(
                zone.getId(), graceMs, offsetsOf(zone, createdAtMs - PAST_MS, createdAtMs + FUTURE_MS));
    }

    /** Another zone's days, by its present rules. They hold between the two times, as far as this calendar's do. */
    public BillingCalendar inZone(ZoneId other, long fromMs, long toMs) {
        long firstMs = offsets.getFirst().fromMs();
        return new BillingCalendar(
                other.getId(),
                graceMs,
                offsetsOf(other, Math.max(fromMs, firstMs), Math.min(toMs, firstMs + PAST_MS + FUTURE_MS)));
    }

    private static List<Offset> offsetsOf(ZoneId zone, long fromMs, long toMs) {
        ZoneRules rules = zone.getRules();
        Instant from = Instant.ofEpochMilli(fromMs);
        List<Offset> offsets = new ArrayList<>();
        offsets.add(new Offset(from.toEpochMilli(), rules.getOffset(from).getTotalSeconds() * 1000));
        for (ZoneOffsetTransition next = rules.nextTransition(from);
                next != null && next.getInstant().toEpochMilli() < toMs;
                next = rules.nextTransition(next.getInstant())) {
            offsets.add(new Offset(
                    next.getInstant().toEpochMilli(), next.getOffsetAfter().getTotalSeconds() * 1000));
        }
        return List.copyOf(offsets);
    }

    /** The period that holds the time. Hot paths should keep the borders rather than call this for each click. */
    public int periodOf(long timeMs) {
        int period = (int) Math.floorDiv(timeMs + offsetMs(timeMs), DAY_MS);
        // A clock that is set back across midnight must not reopen the earlier day.
        return timeMs >= startMs(period + 1) ? period + 1 : period;
    }

    /** The first instant whose local date is the period's, or later. */
    public long startMs(int period) {
        long midnight = period * DAY_MS;
        for (int i = offsetIndex(midnight - DAY_MS); ; i++) {
            long start = midnight - offsets.get(i).offsetMs();
            if (i + 1 == offsets.size() || start < offsets.get(i + 1).fromMs()) {
                return i == 0 ? start : Math.max(start, offsets.get(i).fromMs());
            }
        }
    }

    /** The period's end plus grace. Nothing stamped at or after it is billed to the period. */
    public long cutMs(int period) {
        return startMs(period + 1) + graceMs;
    }

    /** The earliest period whose cut is after the stamp. */
    public int firstUncutPeriod(long stampMs) {
        return periodOf(stampMs - graceMs);
    }

    public int offsetMs(long timeMs) {
        return offsets.get(offsetIndex(timeMs)).offsetMs();
    }

    /** A period's name, such as {@code 2027-01-05}. */
    public static String name(int period) {
        return LocalDate.ofEpochDay(period).toString();
    }

    private int offsetIndex(long timeMs) {
        int low = 0;
        int high = offsets.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (offsets.get(middle).fromMs() <= timeMs) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
