package clickledger.cluster.backup;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.backup.Snapshot;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/** Compares a folder of backups with what its snapshots need, the slow way: it lists and reads everything. */
public final class BackupAudit {
    /** The file that tells how far the newest snapshot has got. */
    public static final String HISTORY = "history";

    private final SimulatedDisk disk;
    private final Set<String> needed = new TreeSet<>();
    private final Set<String> lacking = new TreeSet<>();

    public BackupAudit(SimulatedDisk disk) throws IOException {
        this.disk = disk;
        BackupFolder folder = new BackupFolder(disk);
        needed.add(HISTORY);
        needed.add(KeptNumbers.KEY);
        if (!folder.snapshots().isEmpty()
                && !(disk.exists(HISTORY) && folder.history().equals(History.of(folder.read(folder.newest()))))) {
            lacking.add(HISTORY);
        }
        for (String name : folder.snapshots()) {
            needed.add(name + ".snapshot");
            Snapshot snapshot = folder.read(name);
            for (ShardId shard : snapshot.shardMap().allShards()) {
                need(shard, snapshot.of(shard).files(), snapshot.numbersOf(shard));
            }
        }
    }

    /** The paths of files that are missing, damaged or out of date. */
    public Set<String> lacking() {
        return lacking;
    }

    public Set<String> surplus() {
        Set<String> surplus = new TreeSet<>(disk.paths(".*"));
        surplus.removeAll(needed);
        surplus.removeIf(path -> path.matches(BackedUpFiles.SCRUBBED + "/(older-)?[a-z]+-\\d+"));
        return surplus;
    }

    static String pathOf(ShardId shard, FileRef file) {
        return "%s/%d-%08x-%s".formatted(shard, file.sizeBytes(), file.crc32c(), file.name());
    }

    private void need(ShardId shard, List<FileRef> files, Map<FileRef, Long> numbers) {
        for (FileRef file : files) {
            long number = numbers.getOrDefault(file, 0L);
            String path = pathOf(shard, file) + (number == 0 ? "" : "." + number);
            needed.add(path);
            byte[] content = disk.peek(path);
            CRC32C crc = new CRC32C();
            crc.update(content == null ? new byte[0] : content);
            if (content == null || (int) crc.getValue() != file.crc32c()) {
                lacking.add(path);
            } else if (CheckpointPart.isPart(file)) {
                need(shard, CheckpointPart.namedIn(file.name(), content), Map.of());
            }
        }
    }
}
