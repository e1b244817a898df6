package clickledger.simulation.world;

import clickledger.cluster.files.offload.OffloadStores;
import clickledger.core.replica.ShardId;
import java.util.Optional;

/** Where a world's old files go. */
public interface SimulatedBuckets {
    /** As a node that starts now reaches them. */
    OffloadStores of(SimulatedNode node);

    /** What both have truly held at some time, whatever they or the cluster say. A replica may do without only such a file. */
    Optional<byte[]> heldTwice(ShardId shard, String name);
}
