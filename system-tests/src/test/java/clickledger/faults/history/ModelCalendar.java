package clickledger.faults.history;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/** A cluster's periods, worked out with the JDK's calendar alone. */
public record ModelCalendar(ZoneId zone, long graceMs) {
    public LocalDate period(long timeMs) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), zone);
    }

    public LocalDate billingPeriod(long eventMs, long stampMs) {
        return period(Math.max(eventMs, stampMs - graceMs));
    }

    public long cutMs(LocalDate period) {
        return period.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli() + graceMs;
    }
}
