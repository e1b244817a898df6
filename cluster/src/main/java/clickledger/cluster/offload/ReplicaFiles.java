package clickledger.cluster.offload;

import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.backup.ShardsBackupSource;
import clickledger.cluster.files.offload.OffloadStore;
import clickledger.cluster.files.offload.OffloadStores;
import clickledger.cluster.files.offload.Receipt;
import clickledger.core.clicks.ClickProgress;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.Birth;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The replicas' old files as the {@link Offloader} reaches them, from any node. Its calls block. */
record ReplicaFiles(ShardsBackupSource cluster, OffloadStores stores) {
    /** The newest in reach. */
    Checkpoint checkpoint(ShardId shard) throws IOException {
        return cluster.nodes(shard).stream()
                .flatMap(node -> cluster.checkpoint(shard, node).stream())
                .max(Comparator.comparingLong(Checkpoint::index))
                .orElseThrow(() -> awaitCheckpoint(shard, "has no checkpoint in reach"));
    }

    /**
     * The days up to the period of every click shard that was born by its cut. A later child has no file of those days that its parent
     * lacks. The map may not have a child yet, but its parent's checkpoint does.
     */
    Map<ShardId, List<ArchiveState.Day>> daysThrough(int period) throws IOException {
        long cutMs = cluster.spec().calendar().cutMs(period);
        Map<ShardId, List<ArchiveState.Day>> days = new LinkedHashMap<>();
        Deque<ShardId> due = new ArrayDeque<>(cluster.spec().initialMap().clickShards());
        while (!due.isEmpty()) {
            ShardId shard = due.removeFirst();
            ClickProgress progress = ClickProgress.of(checkpoint(shard));
            if (progress.stampMs() < cutMs
                    || progress.archive().listed().stream().anyMatch(segment -> segment.firstStampMs() < cutMs)) {
                throw awaitCheckpoint(shard, "has yet to close the manifest of " + BillingCalendar.name(period));
            }
            days.put(
                    shard,
                    progress.archive().days().stream()
                            .filter(day -> day.period() <= period)
                            .toList());
            for (Birth birth : progress.births()) {
                if (birth.stampMs() <= cutMs && !days.containsKey(birth.child()) && !due.contains(birth.child())) {
                    due.add(birth.child());
                }
            }
        }
        return days;
    }

    /** A voter that had yet to merge them would take the runs that it has in their place for offloaded too. */
    void requireOnAllVoters(ShardId shard, List<FileRef> runs) throws IOException {
        List<Integer> voters = cluster.voters(shard);
        if (voters.isEmpty()
                || !voters.stream()
                        .allMatch(node -> cluster.checkpoint(shard, node)
                                .filter(own -> Set.copyOf(own.files()).containsAll(runs))
                                .isPresent())) {
            throw awaitCheckpoint(
                    shard,
                    "has a replica that is away, or lacks " + runs.getLast().name());
        }
    }

    List<FileRef> namedBy(ShardId shard, FileRef part) throws IOException {
        for (int node : cluster.nodes(shard)) {
            ByteArrayOutputStream content = new ByteArrayOutputStream();
            if (read(shard, part, node, content).isPresent()) {
                return CheckpointPart.namedIn(part.name(), content.toByteArray());
            }
        }
        throw new FileNotFoundException("no replica of " + shard + " gives " + part.name());
    }

    /** A part comes after the files that it names. */
    List<FileRef> withNamed(ShardId shard, FileRef file) throws IOException {
        return CheckpointPart.isPart(file)
                ? Stream.concat(namedBy(shard, file).stream(), Stream.of(file)).toList()
                : List.of(file);
    }

    /**
     * Returns only once both buckets have given back a run, or a part and all the files that it names. They may be all that has one, if it was
     * offloaded before.
     *
     * @return the list's entries for those that it does without, since waiting won't bring them back
     */
    List<Offloaded.LostFile> secureAllOf(ShardId shard, FileRef listed) throws IOException {
        List<FileRef> files;
        try {
            files = withNamed(shard, listed);
        } catch (FileNotFoundException _) {
            return List.of(requireLost(shard, listed, listed));
        }
        List<Offloaded.LostFile> lost = new ArrayList<>();
        for (FileRef file : files) {
            if (!upload(shard, file) && !stores.mend(shard, file)) {
                lost.add(requireLost(shard, file, listed));
            }
        }
        return new Offloaded.LostFile(shard, listed).entriesFor(lost);
    }

    /** No replica repairs an offloaded file, and no backup takes it. So every witness must need it, and say that it has no sound copy. */
    private Offloaded.LostFile requireLost(ShardId shard, FileRef file, FileRef listed) throws IOException {
        List<Integer> witnesses = cluster.witnesses(shard);
        if (witnesses.isEmpty()
                || !witnesses.stream()
                        .allMatch(node -> lacks(shard, file, node)
                                && cluster.checkpoint(shard, node)
                                        .filter(own -> own.files().contains(listed))
                                        .isPresent())) {
            throw new IOException("no replica of " + shard + " gives a sound copy of " + file.name());
        }
        return new Offloaded.LostFile(shard, file);
    }

    private boolean lacks(ShardId shard, FileRef file, int node) {
        try {
            return !receipt(shard, file, node, OutputStream.nullOutputStream()).describes(file);
        } catch (FileNotFoundException | DamagedFileException _) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Says no if the replicas don't give it. A run's name has no hash, so a majority of them must agree on that. */
    boolean upload(ShardId shard, FileRef file) throws IOException {
        int needed = shard.kind() == ShardId.Kind.CLICK
                ? 1
                : Math.max(cluster.voters(shard).size(), cluster.nodes(shard).size()) / 2 + 1;
        List<Receipt> seen = new ArrayList<>();
        for (int node : cluster.nodes(shard)) {
            Optional<Receipt> receipt = read(shard, file, node, OutputStream.nullOutputStream());
            receipt.ifPresent(seen::add);
            if (receipt.isPresent() && Collections.frequency(seen, receipt.get()) >= needed) {
                for (OffloadStore store : stores.each()) {
                    store.secure(shard, receipt.get(), out -> BackupSource.download(cluster, shard, node, file, out));
                }
                return true;
            }
        }
        return false;
    }

    private Optional<Receipt> read(ShardId shard, FileRef file, int node, OutputStream into) {
        try {
            return Optional.of(receipt(shard, file, node, into)).filter(receipt -> receipt.describes(file));
        } catch (IOException | DamagedFileException _) {
            return Optional.empty();
        }
    }

    private Receipt receipt(ShardId shard, FileRef file, int node, OutputStream into) throws IOException {
        return Receipt.of(file, out -> BackupSource.download(cluster, shard, node, file, out), into);
    }

    /** An idle shard takes none unless it is asked. */
    private IOException awaitCheckpoint(ShardId shard, String why) {
        var _ = cluster.askForCheckpoint(shard);
        return new IOException(shard + " " + why);
    }
}
