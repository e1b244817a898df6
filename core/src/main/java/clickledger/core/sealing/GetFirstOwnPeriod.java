package clickledger.core.sealing;

import clickledger.core.replica.Request;

/** Asks the control shard's leader for the first period whose seal did not come with a restore. */
public record GetFirstOwnPeriod() implements Request<GetFirstOwnPeriod.Found> {
    /** It may not be sealed yet. */
    public record Found(int period) {}
}
