package clickledger.core.time;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/** Asks the control shard's leader for the cluster time, manual or real. */
@Format("time.get-cluster-time")
public record GetClusterTime() implements Request<GetClusterTime.Now> {
    /** The cluster time. */
    @Format("time.now")
    public record Now(long nowMs) {}
}
