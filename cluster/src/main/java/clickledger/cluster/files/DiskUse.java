package clickledger.cluster.files;

import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * How a node's data disk is used, for planning where replicas go.
 *
 * @param spareBytes how much more it would copy onto it
 */
@Format(value = "files.disk-use", since = 3)
public record DiskUse(long spareBytes, List<OfReplica> replicas) {
    /** Of its checkpoint's files, but for the days that are cold. */
    public record OfReplica(ShardId shard, long bytes) {}

    @Format(value = "files.read-disk-use", since = 3)
    public record Read() implements Request<DiskUse> {}

    /** It waits for the disk. */
    public static DiskUse of(DiskSpace space, List<ShardFolder> folders) throws IOException {
        List<OfReplica> replicas = new ArrayList<>();
        for (ShardFolder folder : folders) {
            replicas.add(new OfReplica(folder.shard(), hotBytes(folder)));
        }
        return new DiskUse(space.spareBytes(), replicas);
    }

    private static long hotBytes(ShardFolder folder) throws IOException {
        List<FileRef> listed = folder.listedFiles();
        long bytes = listed.stream().mapToLong(FileRef::sizeBytes).sum();
        for (FileRef part :
                listed.reversed().stream().filter(CheckpointPart::isPart).toList()) {
            List<FileRef> day = folder.disk()
                    .read(folder.pathOf(part.name()))
                    .map(content -> CheckpointPart.namedIn(part.name(), content))
                    .orElse(List.of());
            if (!day.isEmpty()
                    && folder.disk().writtenAtMs(folder.pathOf(day.getFirst().name())) == 0) {
                break;
            }
            bytes += day.stream().mapToLong(FileRef::sizeBytes).sum();
        }
        return bytes;
    }
}
