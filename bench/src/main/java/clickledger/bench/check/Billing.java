package clickledger.bench.check;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/** The billing periods, worked out from the documented rules. */
public record Billing(ZoneId zone, Duration grace) {
    public LocalDate periodAt(long epochMs) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(epochMs), zone);
    }

    public long startMs(LocalDate period) {
        return period.atStartOfDay(zone).toInstant().toEpochMilli();
    }

    public long cutMs(LocalDate period) {
        return startMs(period.plusDays(1)) + grace.toMillis();
    }

    /** The first start of a period that is not before this time. */
    public long nextStartMs(long epochMs) {
        return startMs(periodAt(epochMs - 1).plusDays(1));
    }
}
