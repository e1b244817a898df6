package clickledger.cluster.compare;

import clickledger.core.replica.Derived;
import clickledger.core.replica.Quorum;
import clickledger.core.replica.ShardId;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One run of a replica, as its {@link DivergenceDetector} sees it. It is called on the node's loop. */
public interface ComparedReplica {
    ShardId shard();

    int node();

    /** The replicas that compute. One that only stores the log has no place in it. */
    Quorum quorum();

    long appliedIndex();

    boolean isLeading();

    boolean hasEnded();

    boolean checkpointIsOverdue();

    /** Reads a file of the stored checkpoint. It gives nothing if there is no such file, or it is damaged. */
    CompletableFuture<OptionalLong> secondChecksum(String file);

    /** Whether the file or other part of this name came from another replica. */
    boolean hasCopied(String name);

    /** A checkpoint may have been confirmed. It comes after each answer, and every few seconds. */
    void compared();

    /** Ends the run. The next starts from the stored checkpoint. */
    void replay();

    /**
     * Ends the run. The next starts from another replica's checkpoint.
     *
     * @param disguisedFile one that must be copied too, though it seems to be the listed one
     */
    void disown(Derived kind, String reason, @Nullable String disguisedFile);
}
