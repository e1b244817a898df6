package clickledger.cluster.backup;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterKeeper;
import clickledger.core.backup.Snapshot;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.FileRef;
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
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one backup of a running cluster. It first copies the files of the checkpoints that exist, which may take hours.
 * Then it takes new checkpoints that fit together, which takes seconds, and copies what they add while replicas keep their files. That
 * round starts again if they don't fit, or a file is gone all the same.
 */
public final class Backup {
    /**
     * Files are given by their paths in the folder.
     *
     * @param lostFiles neither the folder nor a replica has a sound copy of them
     * @param lostOfOlderSnapshots the same for files that only older snapshots need, each with the newest of those
     */
    public record Result(
            String snapshot,
            String completeThrough,
            long copiedFiles,
            long copiedBytes,
            List<String> lostFiles,
            SortedMap<String, String> lostOfOlderSnapshots) {
        /** The lost files in words. */
        public Optional<String> loss(BackupLocation location) {
            List<String> all = Stream.concat(lostFiles.stream(), lostOfOlderSnapshots.keySet().stream())
                    .distinct()
                    .toList();
            return all.stream()
                    .findFirst()
                    .map(first -> "snapshot " + snapshot + " was taken, but " + first + " in " + location
                            + " is missing or damaged, and no replica gives it"
                            + (lostFiles.isEmpty()
                                    ? ". Only snapshot " + lostOfOlderSnapshots.get(first) + " and older ones need it"
                                    : "")
                            + (all.size() == 1
                                    ? ""
                                    : ". So are " + (all.size() - 1) + " more, which backup --json lists"));
        }
    }

    /** A replica's checkpoint. */
    private record Offer(int node, Checkpoint checkpoint) {}

    private static final int OLDER_SHARE_DIVISOR = 4;
    private static final int NOTE_TRIES = 3;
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
    private @Nullable Snapshot last;

    /** What the names of the files that the last snapshot lacks end with, or 0. */
    private long newNumber;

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

    /** Nobody else knows the names that it has used, so one failure of the bucket must not end this. */
    private void noteFilesIfOvertaken(long afterNumber) {
        for (int tries = 1; ; tries++) {
            try {
                if (folder.store().isBucket() && !shards.isEmpty() && folder.newestNumber() > afterNumber + 1) {
                    for (ShardBackup shard : shards.values()) {
                        shard.noteAgain();
                    }
                }
                return;
            } catch (IOException e) {
                if (tries == NOTE_TRIES) {
                    progress.accept("some unneeded files may stay, since " + e.getMessage());
                    return;
                }
            }
        }
    }

    private Result takeAfter(long afterNumber, int keep, boolean recheck) throws IOException {
        prepare(afterNumber, recheck);
        boolean hasUnreadFiles = !recheck && !folder.snapshots().isEmpty();
        Set<String> suspects = folder.makeRoom(keep);
        source.forEach(map.allShards(), shard -> {
            Optional<Checkpoint> existing = offer(shard, 0).map(Offer::checkpoint);
            existing.ifPresent(checkpoint -> of(shard).copy(checkpoint));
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
        SortedMap<String, String> lostOfOlder = new OlderSnapshots(source, folder, name, snapshot)
                .scrub(
                        map.allShards(),
                        shard -> recheck
                                ? Long.MAX_VALUE
                                : Math.ceilDiv(scrubOf(shard).shareBytes(), OLDER_SHARE_DIVISOR));
        return new Result(
                name,
                Instant.ofEpochMilli(snapshot.completeThroughMs()).toString(),
                shards.values().stream().mapToLong(ShardBackup::copiedFiles).sum(),
                shards.values().stream().mapToLong(ShardBackup::copiedBytes).sum(),
                shards.entrySet().stream()
                        .flatMap(shard -> shard.getValue().lacking().stream()
                                .map(named -> shard.getValue().files().path(named.file())))
                        .distinct()
                        .sorted()
                        .toList(),
                lostOfOlder);
    }

    private ShardBackup of(ShardId shard) {
        return Objects.requireNonNull(shards.get(shard));
    }

    private BackupScrub scrubOf(ShardId shard) {
        return new BackupScrub(of(shard).files(), of(shard));
    }

    /** After the snapshot, so that it delays none. */
    private void scrub(Snapshot snapshot, boolean readsShare) {
        source.forEach(map.allShards(), shard -> {
            ShardBackup backup = of(shard);
            long before = backup.copiedFiles();
            try {
                scrubOf(shard).run(snapshot.of(shard), readsShare);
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

    private void prepare(long afterNumber, boolean recheck) throws IOException {
        Snapshot last;
        boolean mayPassOverSound = false;
        try {
            String sound = folder.newestSound().orElse(null);
            last = sound == null ? null : folder.read(sound);
        } catch (IOException failure) {
            last = folder.beforeNewest(failure).orElse(null);
            mayPassOverSound = true;
        }
        this.last = last;
        rechecks = recheck;
        cover(map);
        offer(ShardId.CONTROL, 0).map(Offer::checkpoint).ifPresent(this::coverMapOf);
        if (!folder.snapshots().isEmpty()) {
            try {
                requireToContinue(last == null || mayPassOverSound ? folder.history() : History.of(last));
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }
        if (folder.store().isBucket() || (last != null && last.numbers() != null)) {
            newNumber = afterNumber + 1;
        }
        // A sound newer one may have had the files of this one pruned.
        if (last != null && !mayPassOverSound && !recheck) {
            for (ShardId shard : last.shardMap().allShards()) {
                of(shard).buildOn(last.of(shard), Long.parseLong(folder.newest()));
            }
        }
    }

    private void coverMapOf(Checkpoint control) {
        ControlSnapshot.savedBy(RosterKeeper.NAME, control)
                .map(saved -> Wire.decode(saved, Roster.class))
                .ifPresent(roster -> cover(roster.shardMap(spec)));
        Offloaded offloaded = ControlSnapshot.offloaded(control);
        shards.values().forEach(shard -> shard.leaveOut(offloaded));
    }

    private void cover(ShardMap current) {
        map = current;
        for (ShardId shard : map.allShards()) {
            shards.computeIfAbsent(shard, _ -> {
                Map<FileRef, Long> numbers = last == null ? Map.of() : last.numbersOf(shard);
                return new ShardBackup(
                        source,
                        new BackedUpFiles(folder.store(), shard, file -> numbers.getOrDefault(file, newNumber)),
                        rechecks);
            });
        }
    }

    private void requireToContinue(History history) {
        if (!history.clusterId().equals(spec.clusterId())) {
            throw new ConfigException(folder.describe() + " holds the backups of another cluster");
        }
        if (!history.fitsIn(map)) {
            coverMapOf(takeCheckpoint(ShardId.CONTROL));
        }
        history.lackedBy(source, map, this::takeCheckpoint, this::of).ifPresent(lack -> {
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
            try (LeasedCheckpoints leases = new LeasedCheckpoints(source)) {
                long askedAtMs;
                try {
                    askedAtMs = spec.manualClock() ? 0 : source.earliestNowMs();
                    problem = takeAll(ShardId.Kind.LEDGER, taken, leases);
                    problem = problem.or(() -> takeAll(ShardId.Kind.CLICK, taken, leases));
                } finally {
                    source.hold(Duration.ZERO);
                }
                problem = problem.or(() -> takeControl(controlBefore, taken, leases));
                if (problem.isEmpty()) {
                    Snapshot snapshot = snapshotOf(taken, askedAtMs);
                    problem = snapshot.misfit()
                            .or(() -> copyLeased(snapshot, leases))
                            .or(() -> unsealedLoss(snapshot));
                    if (problem.isEmpty()) {
                        return snapshot;
                    }
                }
            }
            // Each new shard may have spoilt a round.
            if (round >= MAX_ROUNDS + map.version() - firstVersion) {
                throw new IOException("gave up after " + round + " rounds: " + problem.get());
            }
            progress.accept("starting the last round again: " + problem.get());
        }
    }

    private Snapshot snapshotOf(Map<ShardId, Checkpoint> taken, long askedAtMs) {
        return new Snapshot(
                spec.grownTo(map),
                map.allShards().stream().map(taken::get).toList(),
                spec.manualClock() ? 0 : source.leaptMs(),
                askedAtMs,
                newNumber == 0
                        ? null
                        : map.allShards().stream()
                                .map(shard -> Objects.requireNonNull(taken.get(shard)).files().stream()
                                        .map(of(shard).files()::numberOf)
                                        .toList())
                                .toList());
    }

    /** Takes new checkpoints of all shards of a kind, and says what went wrong. */
    private Optional<String> takeAll(ShardId.Kind kind, Map<ShardId, Checkpoint> taken, LeasedCheckpoints leases) {
        return firstProblem(map.shards(kind), shard -> {
            source.hold(HOLD);
            return secure(shard, takeOffer(shard), taken, leases);
        });
    }

    private Optional<String> takeControl(Checkpoint before, Map<ShardId, Checkpoint> taken, LeasedCheckpoints leases) {
        Offer after = takeOffer(ShardId.CONTROL);
        Optional<Checkpoint> joined = ControlSnapshot.between(before, after.checkpoint(), spec);
        return joined.isEmpty()
                ? Optional.of("a period was sealed meanwhile")
                : secure(ShardId.CONTROL, new Offer(after.node(), joined.get()), taken, leases);
    }

    /** Has the replica keep the checkpoint's files, or else copies them at once. */
    private Optional<String> secure(
            ShardId shard, Offer offer, Map<ShardId, Checkpoint> taken, LeasedCheckpoints leases) {
        taken.put(shard, offer.checkpoint());
        return leases.take(shard, offer.node(), offer.checkpoint().index())
                ? Optional.empty()
                : of(shard).copy(offer.checkpoint(), leases::renewIfDue);
    }

    private Optional<String> copyLeased(Snapshot snapshot, LeasedCheckpoints leases) {
        return firstProblem(
                map.allShards().stream().filter(leases::has).toList(),
                shard -> of(shard).copy(snapshot.of(shard), leases::renewIfDue));
    }

    private Optional<String> firstProblem(List<ShardId> some, Function<ShardId, Optional<String>> work) {
        return source.forEach(some, work).stream().flatMap(Optional::stream).findFirst();
    }

    private Checkpoint takeCheckpoint(ShardId shard) {
        return takeOffer(shard).checkpoint();
    }

    /** A checkpoint that holds all that the shard had stored before the call. */
    private Offer takeOffer(ShardId shard) {
        long minIndex = source.askForCheckpoint(shard);
        List<Offer> found = new ArrayList<>();
        if (!source.await(
                CHECKPOINT_LIMIT,
                () -> found.addAll(offer(shard, minIndex).stream().toList()))) {
            throw new IllegalStateException("no replica of " + shard + " has saved its checkpoint, while nodes "
                    + source.nodes(shard) + " serve it");
        }
        return found.getFirst();
    }

    /** Any replica's checkpoint at or past the index. */
    private Optional<Offer> offer(ShardId shard, long minIndex) {
        return of(shard).nodes().stream()
                .flatMap(node -> source.checkpoint(shard, node).map(checkpoint -> new Offer(node, checkpoint)).stream())
                .filter(offer -> offer.checkpoint().index() >= minIndex)
                .findFirst();
    }
}
