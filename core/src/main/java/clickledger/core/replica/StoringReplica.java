package clickledger.core.replica;

import clickledger.core.io.FileRef;
import java.util.concurrent.CompletableFuture;

/**
 * What is left of a shard's logic where the log is only stored. It skips nearly all entries, and the host copies the checkpoints
 * that the other replicas have confirmed.
 */
public interface StoringReplica extends Replica {
    /** As {@link Replica.Factory#open}. */
    interface Opener {
        StoringReplica open(ReplicaContext context, Checkpoint checkpoint);
    }

    /** The answer to a request that needs the shard's present state. */
    static <T> CompletableFuture<T> refuse(ReplicaContext context) {
        return CompletableFuture.failedFuture(
                new Refusal(Refusal.Code.UNAVAILABLE, "node " + context.node() + " only stores " + context.shard()));
    }

    /** Whether it gets such a file by itself, so that the host need not copy it. For any thread. */
    default boolean fetches(FileRef file) {
        return false;
    }

    /** Whether a file that it {@link #fetches} is on its disk. For any thread. */
    default boolean holds(FileRef file) {
        return false;
    }

    /** Says that this is now its checkpoint. It has been given all entries up to there. */
    void stored(Checkpoint checkpoint);

    @Override
    default boolean canLead() {
        return false;
    }

    @Override
    default void leadershipChanged(boolean leading) {
        throw new IllegalStateException("a replica that only stores can't lead");
    }

    @Override
    default void close() {}
}
