package clickledger.core.clicks;

import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import org.jspecify.annotations.Nullable;

/** The state in a click shard's checkpoint. */
record SavedShard(
        int format,
        ClickMachine.State machine,
        byte @Nullable [] ids,
        byte @Nullable [] verdicts,
        Outbox.State outbox,
        ArchiveState archive) {
    static final int FORMAT = 1;

    static SavedShard initial(ClusterSpec spec) {
        return new SavedShard(
                FORMAT,
                ClickMachine.State.initial(spec),
                null,
                null,
                Outbox.State.empty(spec.ledgerShards()),
                ArchiveState.EMPTY);
    }

    static SavedShard decode(byte[] bytes) {
        SavedShard saved = Wire.decode(bytes, SavedShard.class);
        FormatVersion.require("a click checkpoint", saved.format, FORMAT);
        return saved;
    }
}
