package clickledger.core.sealing;

import clickledger.core.replica.Request;

/** Asks the control shard's leader about a period. {@code NOT_FOUND} before the first period and after today's. */
public record GetPeriod(int period) implements Request<PeriodStatus> {}
