package clickledger.core.replica;

import clickledger.core.io.Format;

/** Asks any shard's leader to log an entry at which every replica takes a checkpoint, for a backup. */
@Format("replica.save-checkpoint")
public record SaveCheckpoint() implements Request<SaveCheckpoint.Logged> {
    /** The answer comes before the checkpoints are on disk. They will have this index or a later one. */
    @Format("replica.logged")
    public record Logged(long index) {}
}
