package clickledger.core.sealing;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/** Asks the control shard's leader for the first period whose seal did not come with a restore. */
@Format("periods.get-first-own-period")
public record GetFirstOwnPeriod() implements Request<GetFirstOwnPeriod.Found> {
    /** It may not be sealed yet. */
    @Format("periods.found")
    public record Found(int period) {}
}
