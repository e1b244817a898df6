package clickledger.core.clicks;

import clickledger.core.clicks.archive.DropInherited;
import clickledger.core.clicks.growth.Ownership;
import clickledger.core.clicks.growth.Seed;
import clickledger.core.clicks.growth.SeedFile;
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

/** Makes a {@link Seed} of a parent's {@link SavedShard}, and finds it there again. */
public final class Seeds {
    private Seeds() {}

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

    /** What a child's log holds in place of the seed: only its births, and where to find the rest. */
    static Seed standInFor(ClusterSpec spec, Seed seed) {
        SavedShard empty = SavedShard.initial(spec);
        Ownership.State ownership = SavedShard.decode(seed.state()).ownership();
        return new Seed(
                Wire.encode(new SavedShard(
                        empty.machine(), null, null, empty.outbox(), empty.archive(), null, ownership, null)),
                List.of(SeedFile.referenceTo(seed)));
    }
}
