package clickledger.core.clicks.ids;

import clickledger.core.model.FraudVerdict;

/** A verdict as the shard stored it, a duplicate too. */
public record VerdictRow(long position, long stampMs, FraudVerdict verdict) {}
