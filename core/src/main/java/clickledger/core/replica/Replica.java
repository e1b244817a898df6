package clickledger.core.replica;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.ClusterSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One shard's logic on one node. Every method is called on the replica's {@link Loop}. */
public interface Replica {
    /** Builds replicas. It is called on the loop, again after each failure and each catch-up by files. */
    interface Factory {
        /** The checkpoint's files are present, but perhaps for the {@link #oldFiles}. The store may hold others too, which the replica keeps or deletes. */
        Replica open(ReplicaContext context, @Nullable Checkpoint checkpoint);

        /** Says, again and again, how many replicas of its kind the node runs. It must not wait. */
        default void divideMemoryAmong(int replicas) {}

        /**
         * The last resort for files of a checkpoint that no replica has: makes again those that follow from others.
         * It blocks, and runs while the replica is stopped. The caller checks the files afterwards.
         *
         * @return the checkpoint to start from: the same, or one that names other files in place of lost ones
         */
        default Checkpoint restore(ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
            return checkpoint;
        }

        /**
         * Reads a checkpoint back, on any thread, and gives what to {@link ReplicaContext#report} of it. The host asks before it
         * stores one or starts from one.
         *
         * @throws clickledger.core.io.FormatException if the checkpoint can't be decoded, or contradicts itself
         */
        default List<StateDigest> digests(ShardId shard, Checkpoint checkpoint) {
            return List.of();
        }

        /**
         * Those of a checkpoint's list that a replica can open, apply today's entries and seal the open days without. A part among them
         * is needed, and stands for the files that it names, but for the verdicts that may wait for a backfill. They stay old, and every replica has the same. A read of one that has yet
         * to be copied fails with {@link Refusal.Code#OVERLOADED}.
         */
        default List<FileRef> oldFiles(ClusterSpec spec, ShardId shard, Checkpoint checkpoint) {
            return List.of();
        }

        /** Nothing for a kind of shard in which every replica computes. */
        default Optional<StoringReplica.Opener> storing(ShardId shard) {
            return Optional.empty();
        }

        /** Nothing for a kind of shard that stores no attempts or verdicts. */
        default Optional<OrphanScanner> orphanScanner() {
            return Optional.empty();
        }
    }

    /**
     * Applies a committed entry. Indexes rise but may have gaps. The new state depends on the entries alone, and no
     * entry's data may make this fail.
     *
     * @return what {@link ReplicaContext#propose} gives to the proposer, if it is on this node
     */
    Object apply(long index, byte[] entry);

    /** While true, the host applies no more entries, so that a long replay cannot outrun the work that it starts. */
    default boolean isCongested() {
        return false;
    }

    /**
     * Whether it has yet to fetch a file that its entries name, and that the log can't give again. Until it has, the host
     * doesn't call it caught up, or the last other copy could be lost next. For any thread.
     */
    default boolean awaitsFiles() {
        return false;
    }

    /** The names of such files that it has long tried to fetch in vain. It goes on trying when it no longer awaits them. For any thread. */
    default List<String> overdueFiles() {
        return List.of();
    }

    /**
     * Whether it has had to get its first state for seconds, and is still at it. It is then not said to serve, and is unfit to lead,
     * though it caught up while its log was empty. For any thread.
     */
    default boolean isSlowToOpen() {
        return false;
    }

    /** If not, it is never told that it leads, even if its member has won an election. The host asks again and again, on any thread. */
    default boolean canLead() {
        return true;
    }

    /** Called with true once this replica leads and has applied every entry of earlier terms. */
    void leadershipChanged(boolean leading);

    /** Answers a request. One that needs the leader fails with {@link Refusal.Code#NOT_LEADER} elsewhere. */
    CompletableFuture<?> handle(Request<?> request);

    /** The same for a read that {@linkplain Request#mayBeWitnessed may be witnessed}, but it needs no read barrier: the answer is only a claim. */
    default CompletableFuture<?> handleUnconfirmed(Query<?> query) {
        return handle(query);
    }

    /** Frees memory. It saves nothing: stopping is the same as crashing. */
    void close();
}
