package clickledger.core.replica;

import clickledger.core.io.FileStore;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that a replica is about to drop, and that its shard lacks. If another replica's disk went back unnoticed, they
 * may be the only copy of what was confirmed. It blocks, and is for any thread.
 */
public interface Salvage {
    Salvage NONE = (_, _, _, _) -> {};

    /** A checkpoint, and where its files are. */
    record State(Checkpoint checkpoint, FileStore files) {}

    /**
     * A request that stores such writes again, and is safe to repeat.
     *
     * @param notBeforeMs the stamp that the shard must have reached
     * @param committed whether they are known to have been committed. If not, they may have been
     */
    record Lot(Request<?> request, long notBeforeMs, boolean committed) {}

    /** How a lot reaches the leaders of shards. */
    interface Leaders {
        <R> CompletableFuture<R> ask(ShardId shard, Request<R> request);
    }

    /**
     * Gives them to {@code keep}, in their order.
     *
     * @param own the state that it gives up, if any
     * @param entries the commands that it drops, in order
     * @param next the state that it takes instead, if any
     */
    void find(@Nullable State own, Iterator<byte[]> entries, @Nullable State next, Consumer<Lot> keep);
}
