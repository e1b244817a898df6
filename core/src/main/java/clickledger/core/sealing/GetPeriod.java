package clickledger.core.sealing;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/** Asks the control shard's leader about a period. {@code NOT_FOUND} before the first period and after today's. */
@Format("periods.get-period")
public record GetPeriod(int period) implements Request<PeriodStatus> {}
