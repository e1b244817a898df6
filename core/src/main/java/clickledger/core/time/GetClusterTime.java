package clickledger.core.time;

import clickledger.core.replica.Request;

/** Asks the control shard's leader for the cluster time, manual or real. */
public record GetClusterTime() implements Request<GetClusterTime.Now> {
    /** The cluster time. */
    public record Now(long nowMs) {}
}
