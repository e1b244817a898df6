package clickledger.cluster.files;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.identity.EarlierFolders;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.Voters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Gives a founder of a restored cluster its first checkpoints, before it has ever started. The new logs begin behind
 * them, so a replica that joins later copies the checkpoint and can't replay the log onto an empty state.
 */
public record Seeding(NodeConfig config, Disk data) {
    public Seeding(NodeConfig config) {
        this(config, new LocalDisk(config.dataDir()));
    }

    /** Whether {@link #begin} would delete checkpoints of a restore for another cluster. */
    public boolean replacesRestore(long diskId) throws IOException {
        return DiskLabel.holdsOtherRestore(config, data, diskId);
    }

    /** Refuses a folder that a node has used, and marks it as this node's. See {@link DiskLabel#assignForRestore}. */
    public void begin(long diskId) throws IOException {
        DiskLabel.assignForRestore(config, data, shards(), diskId);
    }

    public Path filesFolder(ShardId shard) {
        return config.dataDir().resolve(ShardFolder.filesOf(shard));
    }

    /** The shards that this node founds. */
    public List<ShardId> shards() {
        return config.spec().initialMap().allShards().stream()
                .filter(shard -> config.definition().placement().nodes(shard).contains(config.nodeId()))
                .toList();
    }

    public Disk.Store openStore(ShardId shard) {
        return new ShardFolder(data, shard).openStore();
    }

    /** The files must be in the shard's {@link #openStore store} already. */
    public void install(ShardId shard, byte[] state, List<FileRef> files) throws IOException {
        EarlierFolders.delete(data, shard);
        // The founders' ids are drawn later, so whoever copies this checkpoint learns them from the next entry.
        StoredCheckpoint.write(data, shard, new StoredCheckpoint(new Base(1, 1, Voters.UNKNOWN), state, files));
    }
}
