package clickledger.cluster.backup;

import clickledger.core.backup.Snapshot;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.Format;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a folder's cluster had got at a snapshot. Its id alone doesn't tell it from an empty one that was founded from the same
 * configuration, or from one that was put back, and their backups would prune the last snapshot of the real history.
 *
 * @param indexes of the checkpoints, in the snapshot's order
 */
@Format(value = "backup.history", since = 2)
record History(String clusterId, @Nullable LastSeal seal, List<Long> indexes) {
    /** Its hash covers all the seals before it. */
    record LastSeal(int period, String hash) {}

    static History of(Snapshot snapshot) {
        return new History(
                snapshot.spec().clusterId(),
                ControlSnapshot.lastSeal(snapshot.of(ShardId.CONTROL))
                        .map(seal -> new LastSeal(seal.period(), seal.hash()))
                        .orElse(null),
                snapshot.checkpoints().stream().map(Checkpoint::index).toList());
    }

    /** What a cluster with this id lacks of it. Only a leader's word counts against it, since a replica may lag. */
    Optional<String> lackedBy(BackupSource source, List<ShardId> shards) {
        if (seal != null && !source.sealHash(seal.period()).equals(Optional.of(seal.hash()))) {
            return Optional.of("it lacks the seal " + seal.hash() + " of " + BillingCalendar.name(seal.period()));
        }
        return source.forEach(shards, shard -> shortfall(source, shard, indexes.get(shards.indexOf(shard)))).stream()
                .flatMap(Optional::stream)
                .findFirst();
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
