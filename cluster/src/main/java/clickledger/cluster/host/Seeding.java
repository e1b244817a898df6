package clickledger.cluster.host;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.DiskIdentity;
import clickledger.cluster.identity.PeerId;
import clickledger.cluster.raft.RaftMember;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Gives a founder of a restored cluster its first checkpoints, before it has ever started. The new logs begin behind
 * them, so a replica that joins later copies the checkpoint and can't replay the log onto an empty state.
 */
public record Seeding(NodeConfig config) {
    public Seeding {
        if (DiskIdentity.isLabelled(config.dataDir())) {
            throw new ConfigException(config.dataDir() + " has been used by a node; a restore needs an unused one");
        }
    }

    /** The shards that this node founds. */
    public List<ShardId> shards() {
        return config.spec().allShards().stream()
                .filter(shard -> config.definition().placement().nodes(shard).contains(config.nodeId()))
                .toList();
    }

    public Path filesFolder(ShardId shard) {
        return new ShardFolder(config.dataDir(), shard).files();
    }

    /** The files must be in {@link #filesFolder} already. */
    public void install(ShardId shard, byte[] state, List<FileRef> files) throws IOException {
        List<PeerId> founders = config.definition().placement().nodes(shard).stream()
                .map(node -> PeerId.founder(config.spec().clusterId(), node))
                .toList();
        new ShardFolder(config.dataDir(), shard)
                .writeManifest(new Manifest(RaftMember.seedBase(founders), state, files));
    }
}
