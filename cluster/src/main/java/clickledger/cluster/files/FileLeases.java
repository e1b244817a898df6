package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Refusal;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * The checkpoints of one replica whose files a backup is copying. The replica puts off deleting those, unless its disk is low. Leases
 * are granted and end on the node's loop.
 */
final class FileLeases {
    private static final int MAX_LEASES = 4;

    /** A renewal makes a new one, which the end of the last must not remove. */
    private record Lease(Set<String> names, long endMs, DiskSpace space) {}

    private final ShardFolder folder;
    private final ConcurrentSkipListMap<Long, Lease> byIndex = new ConcurrentSkipListMap<>();

    FileLeases(ShardFolder folder) {
        this.folder = folder;
    }

    /** Replaces any lease of that checkpoint, so no time ends it. A new one must be of the stored checkpoint. */
    void grant(long index, long forMs, NodeLoop loop, DiskSpace space) {
        if (forMs <= 0) {
            byIndex.remove(index);
            return;
        }
        Lease last = byIndex.get(index);
        Set<String> names = last != null
                ? last.names()
                : folder.listedFiles().stream().map(FileRef::name).collect(Collectors.toUnmodifiableSet());
        long endMs = loop.elapsedMs() + forMs;
        byIndex.put(index, new Lease(names, endMs, space));
        // Only now, since another thread may be storing the next checkpoint, and deleting this one's files.
        StoredCheckpoint stored = folder.checkpoint();
        if (space.isLow() || (last == null && (stored == null || stored.index() != index))) {
            byIndex.remove(index);
            throw new Refusal(Refusal.Code.CONFLICT, folder.shard() + " can't keep the files of checkpoint " + index);
        }
        if (byIndex.size() > MAX_LEASES) {
            byIndex.pollFirstEntry();
        }
        loop.schedule(forMs, () -> byIndex.computeIfPresent(index, (_, now) -> now.endMs() == endMs ? null : now));
    }

    /** Ask it after seeing that the stored checkpoint doesn't need the file. For any thread. */
    boolean keeps(String name) {
        return byIndex.values().stream()
                .anyMatch(
                        lease -> lease.names().contains(name) && !lease.space().isLow());
    }
}
