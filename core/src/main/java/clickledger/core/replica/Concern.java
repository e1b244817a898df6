package clickledger.core.replica;

import clickledger.core.io.FileRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One small state machine inside the control shard, with log entries, requests and saved state of its own. The rules
 * of {@link clickledger.core.replica.Replica} hold for it too.
 */
public interface Concern {
    /** Builds a concern from what {@link #state} gave, or from nothing. */
    interface Factory<C extends Concern> {
        C open(ControlContext context, byte @Nullable [] saved);
    }

    /** Applies what this concern gave to {@link ControlContext#propose}, and returns the proposer's result. */
    Object apply(Object entry);

    /** All that its entries have built, for a checkpoint. A checkpoint leaves out a concern that gives no bytes. */
    byte[] state();

    /** What a checkpoint holds of one concern. */
    record Saved(byte[] state, List<FileRef> files) {}

    /** Its {@link #state} as it is at the call, for a concern that keeps a part of it in files. One call at a time. */
    default CompletableFuture<Saved> save() {
        return CompletableFuture.completedFuture(new Saved(state(), List.of()));
    }

    /** Answers a request, or returns null if it is not one of its own. */
    @Nullable
    CompletableFuture<?> handle(Request<?> request);

    default void leadershipChanged(boolean leading) {}

    /** A checkpoint with these files is saved, so those that only earlier ones name may be deleted. */
    default void checkpointed(List<FileRef> files) {}

    /** As {@link Replica#isCongested}. */
    default boolean isCongested() {
        return false;
    }
}
