package clickledger.cluster.host;

import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.net.Peers;
import clickledger.core.io.FileRef;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import java.util.List;

/**
 * Says whether a copy of a shard's old days may go. A voter need not have them, so only its own word counts, and one that is down may
 * lack them. For any thread.
 */
final class OldDays {
    private final HostServices services;
    private final ShardFolder folder;
    private volatile boolean exist;

    OldDays(HostServices services, ShardFolder folder) {
        this.services = services;
        this.folder = folder;
    }

    /** None of a checkpoint that can't be decoded, from which no replica starts. */
    static List<FileRef> filesOf(
            StoredCheckpoint checkpoint, Replica.Factory factory, ClusterSpec spec, ShardId shard) {
        try {
            return factory.oldFiles(spec, shard, checkpoint.checkpoint());
        } catch (RuntimeException _) {
            return List.of();
        }
    }

    /** Whether all these nodes have them, or the shard has none yet. */
    boolean areSafeWith(List<Integer> nodes, Replica.Factory factory) {
        Peers peers = services.peers();
        ShardId shard = folder.shard();
        return (!nodes.isEmpty() && nodes.stream().allMatch(node -> peers.hasOldFiles(node, shard)))
                || (nodes.stream().noneMatch(node -> peers.lacksOldFiles(node, shard)) && !exist(factory));
    }

    /** The same for the voters, as their leader tells them. */
    boolean areSafeWithTheVoters(Replica.Factory factory) {
        return folder.checkpoint() == null
                || !services.shardMap().has(folder.shard())
                || areSafeWith(services.shards().votingNodes(folder.shard()), factory);
    }

    /** An old shard's checkpoint is long, so it is asked only once. */
    private boolean exist(Replica.Factory factory) {
        StoredCheckpoint own = folder.checkpoint();
        exist = exist
                || (own != null
                        && !filesOf(own, factory, services.config().spec(), folder.shard())
                                .isEmpty());
        return exist;
    }
}
