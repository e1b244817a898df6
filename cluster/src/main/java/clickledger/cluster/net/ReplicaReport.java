package clickledger.cluster.net;

import clickledger.core.replica.ShardId;
import java.util.List;

/**
 * What a node tells the others about one of its replicas.
 *
 * @param serving false while it starts, catches up or is repaired
 * @param leading true once it leads and can take requests
 * @param voters the nodes that vote in its group, as far as it knows
 */
public record ReplicaReport(
        ShardId shard, boolean serving, boolean leading, long term, long appliedIndex, List<Integer> voters) {}
