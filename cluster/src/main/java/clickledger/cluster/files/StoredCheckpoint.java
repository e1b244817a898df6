package clickledger.cluster.files;

import clickledger.cluster.machine.Disk;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A checkpoint as it is stored and sent: the replica's state and files, and its place in the log. */
@Format("files.checkpoint")
public record StoredCheckpoint(Base base, byte[] state, List<FileRef> files) {
    public static void write(Disk disk, ShardId shard, StoredCheckpoint checkpoint) throws IOException {
        new ShardFolder(disk, shard).writeCheckpoint(checkpoint);
    }

    /** Nothing while a copy is replacing it. */
    public static Optional<StoredCheckpoint> read(Disk disk, ShardId shard) throws IOException {
        return new ShardFolder(disk, shard).usable();
    }

    public long index() {
        return base.index();
    }

    public Checkpoint checkpoint() {
        return new Checkpoint(base.index(), state, files);
    }
}
