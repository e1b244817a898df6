package clickledger.core.ledger.store;

/** What a run holds, by which reads pass over most runs without opening them. All bounds are included. */
public record RunSummary(
        long firstPublish,
        long lastPublish,
        long firstWatermarkMs,
        long entries,
        int firstMinute,
        int lastMinute,
        int firstPeriod,
        int lastPeriod) {

    public boolean overlaps(int fromMinute, int throughMinute) {
        return firstMinute <= throughMinute && lastMinute >= fromMinute;
    }

    public boolean mayBill(int period) {
        return firstPeriod <= period && period <= lastPeriod;
    }

    public long publishes() {
        return lastPublish - firstPublish + 1;
    }
}
