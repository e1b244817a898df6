package clickledger.core.ledger;

/** Selects the windows that start at or after {@code fromMs} and before {@code toMs}. */
public record TimeRange(long fromMs, long toMs) {
    public static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);
}
