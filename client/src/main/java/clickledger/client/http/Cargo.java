package clickledger.client.http;

/** What a batch holds. */
public enum Cargo {
    CLICKS,
    /** Clicks that may be sent a second time while their first try is late. */
    HEDGED_CLICKS,
    /** Credits too. Never hedged, since a repeat gets another answer than its first try. */
    VERDICTS
}
