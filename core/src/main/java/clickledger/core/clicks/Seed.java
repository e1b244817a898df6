package clickledger.core.clicks;

import clickledger.core.clicks.archive.DropInherited;
import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.clicks.salting.HeavyHitters;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.model.Birth;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.util.HashSet;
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

    /** As if the fence had come at that checkpoint. It is only fit for warming. */
    public static Seed forecast(ClusterSpec spec, Checkpoint ofParent, DropInherited tooOld) {
        return of(spec, SavedShard.decode(ofParent.state()), ofParent.files(), tooOld);
    }

    /** The child knows all that the parent did, and has counted nothing. The parent delivers its own batches. */
    static Seed of(ClusterSpec spec, SavedShard atFence, List<FileRef> files, DropInherited tooOld) {
        ClickMachine.State parent = atFence.machine();
        List<Birth> births = atFence.births();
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
                atFence.archive().withoutDaysThrough(tooOld.throughPeriod(spec.calendar(), parent.stampMs())),
                atFence.checks(),
                new Ownership.State(
                        births, births.isEmpty() ? 0 : births.getLast().position(), 0, false),
                null);
        Set<FileRef> leftBehind = new HashSet<>(atFence.outbox().files());
        leftBehind.addAll(atFence.archive().files());
        child.archive().files().forEach(leftBehind::remove);
        return new Seed(
                Wire.encode(child),
                files.stream().filter(file -> !leftBehind.contains(file)).toList());
    }
}
