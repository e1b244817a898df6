package clickledger.core.sealing;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/** Asks the control shard's leader where the oldest unsealed period stands. Today's is never sealed, so there is one. */
@Format("periods.get-next")
public record GetNextSeal() implements Request<PeriodStatus> {}
