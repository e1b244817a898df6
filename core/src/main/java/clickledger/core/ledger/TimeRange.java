package clickledger.core.ledger;

import clickledger.core.model.BillingCalendar;

/** Selects the windows that start at or after {@code fromMs} and before {@code toMs}. */
public record TimeRange(long fromMs, long toMs) {
    public static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public static TimeRange ofPeriod(BillingCalendar calendar, int period) {
        return new TimeRange(calendar.startMs(period), calendar.startMs(period + 1));
    }
}
