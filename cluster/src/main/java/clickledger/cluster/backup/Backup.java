package clickledger.cluster.backup;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterKeeper;
import clickledger.core.backup.Snapshot;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Takes one backup of a running cluster. It first copies the files of the checkpoints that exist, which may take hours.
 * Then a short round takes new checkpoints that fit together, and copies the little that they add. Nothing is pinned, so
 * a round starts again if a replica drops a file under it.
 */
public final class Backup {
    /** Of the {@code lostFiles}, neither the folder nor a replica has a sound copy. They are paths in the folder. */
    public record Result(
            String snapshot, String completeThrough, long copiedFiles, long copiedBytes, List<String> lostFiles) {
        /** The lost files in words. */
        public Optional<String> loss(BackupLocation location) {
            return lostFiles.stream()
                    .findFirst()
                    .map(first -> "snapshot " + snapshot + " was taken, but " + first + " in " + location
                            + " is missing or damaged, and no replica gives it"
                            + (lostFiles.size() == 1
                                    ? ""
                                    : ". So are " + (lostFiles.size() - 1) + " more, which backup --json lists"));
        }
    }

    private static final int MAX_ROUNDS = 8;
    private static final Duration HOLD = Duration.ofMinutes(2);
    private static final Duration CHECKPOINT_LIMIT = Duration.ofMinutes(2);

    private final BackupSource source;
    private final BackupFolder folder;
    private final Consumer<String> progress;
    private final ClusterSpec spec;
    private final Map<ShardId, ShardBackup> shards = new HashMap<>();
    private ShardMap map;
    private boolean rechecks;

    public Backup(BackupSource source, BackupFolder folder, Consumer<String> progress) {
        this.source = source;
        this.folder = folder;
        this.progress = progress;
        spec = source.spec();
        map = spec.initialMap();
    }

    /** With {@code recheck} it reads all the files that the folder has already, and otherwise a share. It fetches the damaged ones again. */
    public Result take(int keep, boolean recheck) throws IOException {
        long afterNumber = folder.newestNumber();
        try {
            return takeAfter(afterNumber, keep, recheck);
        } catch (ConfigException refusal) {
            // Another backup may have pruned what this one was reading.
            if (folder.newestNumber() != afterNumber) {
                throw folder.overtaken();
            }
            throw refusal;
        } finally {
            noteFilesIfOvertaken(afterNumber);
        }
    }

    private void noteFilesIfOvertaken(long afterNumber) {
        try {
            if (folder.store().isBucket() && !shards.isEmpty() && folder.newestNumber() > afterNumber + 1) {
                for (ShardBackup shard : shards.values()) {
                    shard.noteAgain();
                }
            }
        } catch (IOException e) {
            progress.accept("some unneeded files may stay, since " + e.getMessage());
        }
    }

    private Result takeAfter(long afterNumber, int keep, boolean recheck) throws IOException {
        prepare(recheck);
        boolean hasUnreadFiles = !recheck && !folder.snapshots().isEmpty();
        Set<String> suspects = folder.makeRoom(keep);
        source.forEach(map.allShards(), shard -> {
            Optional<Checkpoint> existing = checkpoint(shard, 0);
            existing.ifPresent(checkpoint -> copyFiles(shard, checkpoint));
            progress.accept("copied " + shard + " as of its last checkpoint");
            return existing;
        });
        Snapshot snapshot = fittingSnapshot();
        // First, or the pruning after a crash would take this snapshot for whole.
        for (Map.Entry<ShardId, ShardBackup> shard : shards.entrySet()) {
            folder.files(shard.getKey()).noteLost(shard.getValue().lacking());
        }
        String name = folder.add(snapshot, afterNumber);
        scrub(snapshot, hasUnreadFiles);
        // Otherwise only an older snapshot may be fit to restore.
        if (unsealedLoss(snapshot).isEmpty()) {
            folder.prune(keep, suspects, progress);
        }
        return new Result(
                name,
                Instant.ofEpochMilli(snapshot.completeThroughMs()).toString(),
                shards.values().stream().mapToLong(ShardBackup::copiedFiles).sum(),
                shards.values().stream().mapToLong(ShardBackup::copiedBytes).sum(),
                shards.entrySet().stream()
                        .flatMap(shard -> shard.getValue().lacking().stream()
                                .map(named -> folder.pathOf(shard.getKey(), named.file())))
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** After the snapshot, so that it delays none. */
    private void scrub(Snapshot snapshot, boolean readsShare) {
        source.forEach(map.allShards(), shard -> {
            ShardBackup backup = Objects.requireNonNull(shards.get(shard));
            long before = backup.copiedFiles();
            try {
                new BackupScrub(folder.files(shard), backup).run(snapshot.of(shard), readsShare);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (backup.copiedFiles() > before) {
                progress.accept("the folder had lost or damaged " + (backup.copiedFiles() - before)
                        + " of the files of " + shard + ", which have been copied again; check its disk");
            }
            return Done.DONE;
        });
    }

    private Optional<String> unsealedLoss(Snapshot snapshot) {
        SealedFiles sealed = new SealedFiles(snapshot);
        return shards.entrySet().stream()
                .flatMap(shard -> shard.getValue().lacking().stream()
                        .filter(named -> !sealed.contains(shard.getKey(), named))
                        .map(named -> "no replica of " + shard.getKey() + " has a sound copy of "
                                + named.file().name()))
                .min(Comparator.naturalOrder());
    }

    private void prepare(boolean recheck) throws IOException {
        String sound = folder.newestSound().orElse(null);
        Snapshot last = sound == null ? null : folder.read(sound);
        rechecks = recheck;
        cover(map);
        checkpoint(ShardId.CONTROL, 0).ifPresent(this::coverMapOf);
        if (!folder.snapshots().isEmpty()) {
            try {
                requireToContinue(last == null ? folder.history() : History.of(last));
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }
        if (last != null && !recheck) {
            for (ShardId shard : last.shardMap().allShards()) {
                Objects.requireNonNull(shards.get(shard)).buildOn(last.of(shard), Long.parseLong(folder.newest()));
            }
        }
    }

    private void coverMapOf(Checkpoint control) {
        ControlSnapshot.savedBy(RosterKeeper.NAME, control)
                .ifPresent(roster -> cover(Wire.decode(roster, Roster.class).shardMap(spec)));
        Offloaded offloaded = ControlSnapshot.offloaded(control);
        shards.values().forEach(shard -> shard.leaveOut(offloaded));
    }

    private void cover(ShardMap current) {
        map = current;
        for (ShardId shard : map.allShards()) {
            shards.computeIfAbsent(shard, _ -> new ShardBackup(source, folder.files(shard), rechecks));
        }
    }

    private void requireToContinue(History history) {
        if (!history.clusterId().equals(spec.clusterId())) {
            throw new ConfigException(folder.describe() + " holds the backups of another cluster");
        }
        Function<ShardId, ShardBackup> files = shard -> Objects.requireNonNull(shards.get(shard));
        if (!history.fitsIn(map)) {
            coverMapOf(takeCheckpoint(ShardId.CONTROL));
        }
        history.lackedBy(source, map, this::takeCheckpoint, files).ifPresent(lack -> {
            throw new ConfigException(
                    "the cluster doesn't continue the newest snapshot in " + folder.describe() + ": "
                            + lack
                            + ". It was founded anew, put back, or went on without lost disks, so the folder may hold the only copy"
                            + " of what it lacks. Nothing was changed. Keep the folder, and back this cluster up into a new one");
        });
    }

    private Snapshot fittingSnapshot() throws IOException {
        int firstVersion = map.version();
        for (int round = 1; ; round++) {
            Map<ShardId, Checkpoint> taken = new ConcurrentHashMap<>();
            Checkpoint controlBefore = takeCheckpoint(ShardId.CONTROL);
            coverMapOf(controlBefore);
            Optional<String> problem;
            long askedAtMs;
            try {
                problem = takeAll(ShardId.Kind.LEDGER, taken);
                askedAtMs = spec.manualClock() ? 0 : source.earliestNowMs();
                problem = problem.or(() -> takeAll(ShardId.Kind.CLICK, taken));
            } finally {
                source.hold(Duration.ZERO);
            }
            problem = problem.or(() -> takeControl(controlBefore, taken));
            if (problem.isEmpty()) {
                Snapshot snapshot = new Snapshot(
                        spec.grownTo(map),
                        map.allShards().stream().map(taken::get).toList(),
                        spec.manualClock() ? 0 : source.leaptMs(),
                        askedAtMs);
                problem = snapshot.misfit().or(() -> unsealedLoss(snapshot));
                if (problem.isEmpty()) {
                    return snapshot;
                }
            }
            // Each new shard may have spoilt a round.
            if (round >= MAX_ROUNDS + map.version() - firstVersion) {
                throw new IOException("gave up after " + round + " rounds: " + problem.get());
            }
            progress.accept("starting the last round again: " + problem.get());
        }
    }

    /** Takes and copies new checkpoints of all shards of a kind, and says what went wrong. */
    private Optional<String> takeAll(ShardId.Kind kind, Map<ShardId, Checkpoint> taken) {
        return source.forEach(map.shards(kind), shard -> takeOne(shard, taken)).stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<String> takeOne(ShardId shard, Map<ShardId, Checkpoint> taken) {
        source.hold(HOLD);
        Checkpoint checkpoint = takeCheckpoint(shard);
        taken.put(shard, checkpoint);
        return copyFiles(shard, checkpoint);
    }

    private Optional<String> takeControl(Checkpoint before, Map<ShardId, Checkpoint> taken) {
        Optional<Checkpoint> joined = ControlSnapshot.between(before, takeCheckpoint(ShardId.CONTROL), spec);
        if (joined.isEmpty()) {
            return Optional.of("a period was sealed meanwhile");
        }
        taken.put(ShardId.CONTROL, joined.get());
        return copyFiles(ShardId.CONTROL, joined.get());
    }

    private Optional<String> copyFiles(ShardId shard, Checkpoint checkpoint) {
        return Objects.requireNonNull(shards.get(shard)).copy(checkpoint);
    }

    /** A checkpoint that holds all that the shard had stored before the call. */
    private Checkpoint takeCheckpoint(ShardId shard) {
        long minIndex = source.askForCheckpoint(shard);
        List<Checkpoint> found = new ArrayList<>();
        if (!source.await(
                CHECKPOINT_LIMIT,
                () -> found.addAll(checkpoint(shard, minIndex).stream().toList()))) {
            throw new IllegalStateException("no replica of " + shard + " has saved its checkpoint");
        }
        return found.getFirst();
    }

    /** Any replica's checkpoint at or past the index. */
    private Optional<Checkpoint> checkpoint(ShardId shard, long minIndex) {
        return Objects.requireNonNull(shards.get(shard)).nodes().stream()
                .flatMap(node -> source.checkpoint(shard, node).stream())
                .filter(checkpoint -> checkpoint.index() >= minIndex)
                .findFirst();
    }
}
