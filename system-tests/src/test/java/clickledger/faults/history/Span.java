package clickledger.faults.history;

/** When something happened and on which node, by the recorder's monotonic clock. */
public record Span(int node, long beganNs, long endedNs) {}
