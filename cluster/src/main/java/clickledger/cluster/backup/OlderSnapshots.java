package clickledger.cluster.backup;

import clickledger.cluster.files.NamedFile;
import clickledger.core.backup.Snapshot;
import clickledger.core.clicks.ClickShard;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The files that only older snapshots need, for their {@link BackupScrub}. It leaves out those that a restore rebuilds, and reads one
 * snapshot at a time.
 */
final class OlderSnapshots {
    /** @param backup has the snapshot's names for the shard's files, and knows what that left out */
    private record Source(String snapshot, ShardBackup backup) {}

    private final BackupSource source;
    private final BackupFolder folder;
    private final Map<ShardId, List<Source>> sources = new HashMap<>();
    private final Map<ShardId, List<BackupScrub.Listed>> listed = new HashMap<>();

    OlderSnapshots(BackupSource source, BackupFolder folder, String newestName, Snapshot newest) throws IOException {
        this.source = source;
        this.folder = folder;
        Set<String> seen = new HashSet<>();
        Offloaded offloaded = ControlSnapshot.offloaded(newest.of(ShardId.CONTROL));
        for (ShardId shard : newest.shardMap().allShards()) {
            BackedUpFiles files = folder.files(newest, shard);
            newest.of(shard).files().forEach(file -> isNew(seen, shard, file, files, offloaded));
        }
        for (String name : folder.snapshots().reversed()) {
            try {
                if (Long.parseLong(name) < Long.parseLong(newestName)) {
                    add(name, folder.read(name), seen);
                }
            } catch (DamagedFileException _) {
                // Pruning names it, and deletes it.
            }
        }
    }

    private void add(String name, Snapshot snapshot, Set<String> seen) {
        Offloaded offloaded = ControlSnapshot.offloaded(snapshot.of(ShardId.CONTROL));
        for (ShardId shard : snapshot.shardMap().allShards()) {
            BackedUpFiles files = folder.files(snapshot, shard);
            ShardBackup backup = new ShardBackup(source, files, false);
            backup.leaveOut(offloaded);
            sources.computeIfAbsent(shard, _ -> new ArrayList<>()).add(new Source(name, backup));
            for (FileRef file : snapshot.of(shard).files()) {
                if (isNew(seen, shard, file, files, offloaded) && !ClickShard.canRebuild(file)) {
                    listed.computeIfAbsent(shard, _ -> new ArrayList<>())
                            .add(new BackupScrub.Listed(files.path(file), file, backup));
                }
            }
        }
    }

    /** What a snapshot has left to the offload buckets doesn't count as seen: an older one may need it here. */
    private static boolean isNew(
            Set<String> seen, ShardId shard, FileRef file, BackedUpFiles files, Offloaded offloaded) {
        return !offloaded.covers(shard, file) && seen.add(files.path(file));
    }

    /** Gives the path of each file that is lost, and the newest snapshot that needs it. */
    SortedMap<String, String> scrub(List<ShardId> shards, Function<ShardId, Long> shareBytes) throws IOException {
        source.forEach(shards, shard -> {
            try {
                BackupScrub.runOnOlder(
                        folder.files(shard), listed.getOrDefault(shard, List.of()), shareBytes.apply(shard));
                return shard;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        SortedMap<String, String> lost = new TreeMap<>();
        for (ShardId shard : shards) {
            for (Source each : sources.getOrDefault(shard, List.of())) {
                for (NamedFile named : each.backup().lacking()) {
                    lost.putIfAbsent(each.backup().files().path(named.file()), each.snapshot());
                }
            }
        }
        if (!lost.isEmpty()) {
            // Another backup may have pruned one meanwhile.
            lost.values().retainAll(folder.snapshots());
        }
        return lost;
    }
}
