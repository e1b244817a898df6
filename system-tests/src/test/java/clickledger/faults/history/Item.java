package clickledger.faults.history;

/** One thing that a client sends. */
public sealed interface Item {
    String clickId();

    record Click(String clickId, long advertiser, long ad, long eventMs, long costMicros) implements Item {}

    /** A void or a retraction. {@code eventMs} is null if the verdict doesn't give its click's time. */
    record Verdict(String clickId, String verdictId, boolean retracts, Long eventMs) implements Item {}
}
