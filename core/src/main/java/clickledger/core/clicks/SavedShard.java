package clickledger.core.clicks;

import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import org.jspecify.annotations.Nullable;

/** The state in a click shard's checkpoint. */
@Format("click.checkpoint")
record SavedShard(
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

    static SavedShard decode(byte[] bytes) {
        return Wire.decode(bytes, SavedShard.class);
    }
}
