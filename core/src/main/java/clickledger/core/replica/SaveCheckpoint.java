package clickledger.core.replica;

import clickledger.core.io.Format;
import clickledger.core.io.Since;

/**
 * Asks any shard's leader to log an entry at which every replica takes a checkpoint, as for a backup.
 *
 * @param isForStart whether a replica can't start without it, and so won't confirm it
 */
@Format("replica.save-checkpoint")
public record SaveCheckpoint(@Since(4) boolean isForStart) implements Request<SaveCheckpoint.Logged> {
    public SaveCheckpoint() {
        this(false);
    }

    /** The answer comes before the checkpoints are on disk. They will have this index or a later one. */
    @Format("replica.logged")
    public record Logged(long index) {}
}
