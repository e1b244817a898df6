package clickledger.cluster.node;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.time.NodeClock;
import clickledger.core.backup.Gap;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;

/** Tells a restored node's clock when the gap has been accepted. Each start asks anew, so nothing is stored for it. */
record GapWatch(NodeClock clock, Shards shards, NodeLoop loop) {
    private static final long ASK_EVERY_MS = 1000;

    void ask() {
        Futures.orLog(shards.callLeader(ShardId.CONTROL, new Gap.Read(), ASK_EVERY_MS)
                .handle((gap, failure) -> {
                    if (failure == null && gap.acceptedBy() != null) {
                        clock.gapAccepted();
                    } else {
                        loop.schedule(ASK_EVERY_MS, this::ask);
                    }
                    return Done.DONE;
                }));
    }
}
