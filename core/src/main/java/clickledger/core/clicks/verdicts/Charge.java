package clickledger.core.clicks.verdicts;

/** The fields of a click that a void takes back. Among the clicks of one id, the event time names it. */
public record Charge(long advertiserId, long adId, long eventTimeMs, long costMicros) {}
