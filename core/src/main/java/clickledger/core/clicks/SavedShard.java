package clickledger.core.clicks;

import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.clicks.salting.HeavyHitters;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import org.jspecify.annotations.Nullable;

/** The state in a click shard's checkpoint. */
@Format("click.checkpoint")
public record SavedShard(
        ClickMachine.State machine,
        byte @Nullable [] ids,
        byte @Nullable [] verdicts,
        Outbox.State outbox,
        ArchiveState archive) {

    static SavedShard initial(ClusterSpec spec) {
        return new SavedShard(
                ClickMachine.State.initial(spec),
                null,
                null,
                Outbox.State.empty(spec.ledgerShards()),
                ArchiveState.EMPTY);
    }

    /** A shard that holds no verdict's history, and whose batches have all been delivered. */
    public static SavedShard idle(
            ClusterSpec spec,
            long stampMs,
            long batches,
            ClickShardStatus.Counters counters,
            byte[] ids,
            ArchiveState archive) {
        return new SavedShard(
                new ClickMachine.State(stampMs, batches, counters, HeavyHitters.State.empty()),
                ids,
                null,
                Outbox.State.after(batches, spec.ledgerShards()),
                archive);
    }

    static SavedShard decode(byte[] bytes) {
        return Wire.decode(bytes, SavedShard.class);
    }
}
