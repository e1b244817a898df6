package clickledger.faults.history;

/** One thing that a client sends. */
public sealed interface SentItem {
    String clickId();

    record Click(String clickId, long advertiser, long ad, long eventMs, long costMicros) implements SentItem {}

    /** A void or a retraction. {@code eventMs} and {@code advertiser} are null if the verdict doesn't give them. */
    record Verdict(String clickId, String verdictId, boolean retracts, Long eventMs, Long advertiser)
            implements SentItem {}
}
