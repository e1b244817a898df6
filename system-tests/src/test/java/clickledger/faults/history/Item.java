package clickledger.faults.history;

/** One thing that a client sends. */
public sealed interface Item {
    String clickId();

    record Click(String clickId, long advertiser, long ad, long eventMs, long costMicros) implements Item {}

    /** A void or a retraction. {@code eventMs} and {@code advertiser} are null if the verdict doesn't give them. */
    record Verdict(String clickId, String verdictId, boolean retracts, Long eventMs, Long advertiser) implements Item {}
}
