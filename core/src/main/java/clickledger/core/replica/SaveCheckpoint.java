package clickledger.core.replica;

/** Asks any shard's leader to log an entry at which every replica takes a checkpoint, for a backup. */
public record SaveCheckpoint() implements Request<SaveCheckpoint.Logged> {
    /** The answer comes before the checkpoints are on disk. They will have this index or a later one. */
    public record Logged(long index) {}
}
