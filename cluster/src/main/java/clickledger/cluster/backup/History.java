package clickledger.cluster.backup;

import clickledger.core.backup.Snapshot;
import clickledger.core.clicks.ClickProgress;
import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.ledger.budgets.SavedChanges;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How far a folder's cluster had got at a snapshot. Its id alone doesn't tell it from an empty one that was founded from the same
 * configuration, or from one that was put back, and their backups would prune the last snapshot of the real history.
 *
 * @param indexes of the checkpoints, in the snapshot's order
 * @param stored by each click shard. An idle shard's log grows too, so its length alone shows little
 * @param budgets the last budget change of each ledger shard that has any, in hex and by the shard's name; null if none has
 */
@Format(value = "backup.history", since = 2)
record History(
        String clusterId,
        @Nullable LastSeal seal,
        List<Long> indexes,
        ByShard<Stored> stored,
        ControlSnapshot.Extent control,
        @Since(5) @Nullable Map<String, String> budgets) {
    /** Its hash covers all the seals before it. */
    record LastSeal(int period, String hash) {}

    /**
     * So many attempts and verdicts. No other history has the files in which they end.
     *
     * @param lastFiles those of the last segment, or the part of the last day if that holds it
     */
    record Stored(long rows, long lastSegment, List<FileRef> lastFiles) {
        static Stored of(Checkpoint checkpoint) {
            ClickProgress click = ClickProgress.of(checkpoint);
            ArchiveState archive = click.archive();
            if (!archive.listed().isEmpty()) {
                ArchivedSegment last = archive.listed().getLast();
                return new Stored(
                        click.rows(),
                        last.number(),
                        last.files().stream().map(ArchiveFile::ref).toList());
            }
            return archive.days().isEmpty()
                    ? new Stored(click.rows(), -1, List.of())
                    : new Stored(
                            click.rows(),
                            archive.days().getLast().endSegment() - 1,
                            List.of(archive.days().getLast().part()));
        }

        Optional<String> lackedBy(ShardId shard, Checkpoint checkpoint, ShardBackup files) {
            ClickProgress now = ClickProgress.of(checkpoint);
            if (now.rows() < rows) {
                return Optional.of(shard + " has only stored " + now.rows() + " attempts and verdicts of " + rows);
            }
            boolean has = checkpoint.files().containsAll(lastFiles)
                    || now.archive().days().stream()
                            .filter(day -> day.endSegment() > lastSegment)
                            .limit(1)
                            .anyMatch(day -> files.peek(day.part()).containsAll(lastFiles));
            return has
                    ? Optional.empty()
                    : Optional.of(shard + " has other rows in place of "
                            + lastFiles.getFirst().name());
        }
    }

    static History of(Snapshot snapshot) {
        Map<String, String> budgets = new TreeMap<>();
        for (ShardId ledger : snapshot.shardMap().ledgerShards()) {
            SavedChanges changes = LedgerReplica.budgetChanges(snapshot.of(ledger));
            if (changes != null) {
                budgets.put(ledger.toString(), HexFormat.of().formatHex(changes.last()));
            }
        }
        return new History(
                snapshot.spec().clusterId(),
                ControlSnapshot.lastSeal(snapshot.of(ShardId.CONTROL))
                        .map(seal -> new LastSeal(seal.period(), seal.hash()))
                        .orElse(null),
                snapshot.checkpoints().stream().map(Checkpoint::index).toList(),
                ByShard.of(snapshot.shardMap().clickShards(), shard -> Stored.of(snapshot.of(shard))),
                ControlSnapshot.Extent.of(snapshot.of(ShardId.CONTROL)),
                budgets.isEmpty() ? null : budgets);
    }

    /** Both must be of one folder. */
    boolean isPast(History other) {
        return entries() > other.entries();
    }

    private long entries() {
        return indexes.stream().mapToLong(Long::longValue).sum();
    }

    boolean fitsIn(ShardMap map) {
        return !stored.has(map.nextClickShard());
    }

    /** What a cluster with this id lacks of it. Only a leader's word counts against it, since a replica may lag. */
    Optional<String> lackedBy(
            BackupSource source,
            ShardMap map,
            Function<ShardId, Checkpoint> takeCheckpoint,
            Function<ShardId, ShardBackup> files) {
        if (seal != null && !source.sealHash(seal.period()).equals(Optional.of(seal.hash()))) {
            return Optional.of("it lacks the seal " + seal.hash() + " of " + BillingCalendar.name(seal.period()));
        }
        if (!fitsIn(map)) {
            return Optional.of("it lacks " + map.nextClickShard());
        }
        List<ShardId> shards = map.allShards().stream()
                .filter(shard -> shard.kind() != ShardId.Kind.CLICK || stored.has(shard))
                .toList();
        return first(source.forEach(shards, shard -> shortfall(source, shard, indexes.get(shards.indexOf(shard)))))
                .or(() -> first(
                        source.forEach(shards, shard -> missing(source, shard, takeCheckpoint, files.apply(shard)))));
    }

    private static Optional<String> first(List<Optional<String>> lacks) {
        return lacks.stream().flatMap(Optional::stream).findFirst();
    }

    private Optional<String> missing(
            BackupSource source, ShardId shard, Function<ShardId, Checkpoint> takeCheckpoint, ShardBackup files) {
        String lastChange = budgets == null ? null : budgets.get(shard.toString());
        Function<Checkpoint, Optional<String>> lack;
        if (shard.equals(ShardId.CONTROL)) {
            lack = checkpoint -> control.lackedBy(checkpoint, files::borrow);
        } else if (lastChange != null) {
            lack = checkpoint -> {
                SavedChanges changes = LedgerReplica.budgetChanges(checkpoint);
                return changes != null && changes.has(HexFormat.of().parseHex(lastChange), files::borrow)
                        ? Optional.empty()
                        : Optional.of(shard + " lacks a budget change");
            };
        } else if (shard.kind() == ShardId.Kind.CLICK && stored.get(shard).rows() > 0) {
            lack = checkpoint -> stored.get(shard).lackedBy(shard, checkpoint, files);
        } else {
            return Optional.empty();
        }
        boolean shown = source.nodes(shard).stream()
                .flatMap(node -> source.checkpoint(shard, node).stream())
                .anyMatch(own -> lack.apply(own).isEmpty());
        return shown ? Optional.empty() : lack.apply(takeCheckpoint.apply(shard));
    }

    private static Optional<String> shortfall(BackupSource source, ShardId shard, long index) {
        // This spares the shard a checkpoint.
        for (int node : source.nodes(shard)) {
            if (source.checkpoint(shard, node)
                    .filter(own -> own.index() >= index)
                    .isPresent()) {
                return Optional.empty();
            }
        }
        long reached = source.askForCheckpoint(shard);
        return reached >= index
                ? Optional.empty()
                : Optional.of(shard + " has only reached entry " + reached + " of " + index);
    }
}
