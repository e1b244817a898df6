package clickledger.core.clicks;

import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.growth.Ownership;
import clickledger.core.clicks.growth.Seed;
import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.clicks.salting.HeavyHitters;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import clickledger.core.mending.DecisionChecks;
import clickledger.core.model.Birth;
import clickledger.core.model.ClusterSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state in a click shard's checkpoint.
 *
 * @param checks null if no period was checked yet
 * @param ownership null if the shard has had no part in a hand-over
 * @param seed of its last child, until the release
 */
@Format("click.checkpoint")
public record SavedShard(
        ClickMachine.State machine,
        byte @Nullable [] ids,
        byte @Nullable [] verdicts,
        Outbox.State outbox,
        ArchiveState archive,
        @Since(1) DecisionChecks.@Nullable Saved checks,
        @Since(3) Ownership.@Nullable State ownership,
        @Since(3) @Nullable Seed seed) {

    static SavedShard initial(ClusterSpec spec) {
        return new SavedShard(
                ClickMachine.State.initial(spec),
                null,
                null,
                Outbox.State.empty(spec.initialMap().ledgerShards()),
                ArchiveState.EMPTY,
                null,
                null,
                null);
    }

    /** A shard that holds no verdict's history, whose batches have all been delivered, and whose past days are checked. */
    public static SavedShard idle(
            ClusterSpec spec,
            long stampMs,
            long batches,
            ClickShardStatus.Counters counters,
            byte[] ids,
            ArchiveState archive) {
        return new SavedShard(
                new ClickMachine.State(stampMs, batches, counters, HeavyHitters.State.empty(), 0, null),
                ids,
                null,
                Outbox.State.after(batches, spec.initialMap().ledgerShards()),
                archive,
                new DecisionChecks.Saved(spec.calendar().firstUncutPeriod(stampMs), 0, 0),
                null,
                null);
    }

    static SavedShard decode(byte[] bytes) {
        return Wire.decode(bytes, SavedShard.class);
    }

    List<Birth> births() {
        return ownership == null ? List.of() : ownership.births();
    }

    SavedShard keeping(@Nullable Seed kept) {
        return new SavedShard(machine, ids, verdicts, outbox, archive, checks, ownership, kept);
    }
}
