package clickledger.core.clicks;

import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.clicks.salting.HeavyHitters;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A child's first checkpoint, which its parent makes at the fence and names in all its own until the release. */
public record Seed(byte[] state, List<FileRef> files) {
    /** The one that a checkpoint of the parent keeps for that child. */
    public static Optional<Seed> in(Checkpoint ofParent, ShardId child) {
        SavedShard saved = SavedShard.decode(ofParent.state());
        return Optional.ofNullable(saved.seed())
                .filter(_ -> saved.births().getLast().child().equals(child));
    }

    /** The child knows all that the parent did, and has counted nothing. The parent delivers its own batches. */
    static Seed of(ClusterSpec spec, SavedShard atFence, List<FileRef> files) {
        ClickMachine.State parent = atFence.machine();
        SavedShard child = new SavedShard(
                new ClickMachine.State(
                        parent.stampMs(),
                        0,
                        ClickShardStatus.Counters.ZERO,
                        HeavyHitters.State.empty(),
                        parent.turnsFrom(),
                        parent.withdrawals() == null ? null : List.of()),
                atFence.ids(),
                atFence.verdicts(),
                Outbox.State.empty(spec.initialMap().ledgerShards()),
                atFence.archive(),
                atFence.checks(),
                new Ownership.State(atFence.births(), 0, false),
                null);
        Set<FileRef> batches = Set.copyOf(atFence.outbox().files());
        return new Seed(
                Wire.encode(child),
                files.stream().filter(file -> !batches.contains(file)).toList());
    }
}
