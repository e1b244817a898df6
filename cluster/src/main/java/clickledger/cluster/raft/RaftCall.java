package clickledger.cluster.raft;

import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;

/**
 * One of Ratis's requests, on our transport.
 *
 * @param commitIndex the leader's, which the request itself may have to understate
 * @param resumeIndex if above zero, the leader's log no longer reaches the follower's and can continue only from here
 */
record RaftCall(ShardId shard, Kind kind, byte[] proto, long commitIndex, long resumeIndex)
        implements Request<RaftCall.Answer> {
    enum Kind {
        APPEND,
        HEARTBEAT,
        VOTE,
        STAND
    }

    /** @param fit whether the follower would make a good leader now */
    record Answer(byte[] proto, boolean fit, boolean diskLow) {}

    @Override
    public Lane lane() {
        return kind == Kind.APPEND ? Lane.DATA : Lane.URGENT;
    }
}
