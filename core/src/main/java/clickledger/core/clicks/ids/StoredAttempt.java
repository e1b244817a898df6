package clickledger.core.clicks.ids;

import clickledger.core.model.Attempt;

/** An attempt as the shard stored it, with what the fast path made of it. */
public record StoredAttempt(long position, long stampMs, Attempt attempt, Decision decision) {}
