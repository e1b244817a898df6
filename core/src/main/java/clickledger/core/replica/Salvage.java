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
    Salvage NONE = (_, _, _, _, _) -> {};

    /** A checkpoint, and where its files are. */
    record State(Checkpoint checkpoint, FileStore files) {}

    /**
     * A request that stores such writes again, and is safe to repeat.
     *
     * @param notBeforeMs the stamp that the shard must have reached
     * @param committed whether they are known to have been committed. If not, they may have been
     */
    record Lot(Request<?> request, long notBeforeMs, boolean committed) {}

    /**
     * How far a search has got, so that one which has failed can go on. All attempts before the one position, and all verdicts
     * before the other, have been kept or are not lacking. It moves only when all that was kept lies before it. For one thread at a time.
     */
    final class Progress {
        public record Positions(long attempts, long verdicts) {}

        private Positions positions = new Positions(Long.MIN_VALUE, Long.MIN_VALUE);

        public Positions positions() {
            return positions;
        }

        public void reach(long attempts, long verdicts) {
            positions = new Positions(Math.max(positions.attempts, attempts), Math.max(positions.verdicts, verdicts));
        }
    }

    /** How a lot reaches the leaders of shards. */
    interface Leaders {
        <R> CompletableFuture<R> ask(ShardId shard, Request<R> request);
    }

    /**
     * Gives them to {@code keep}, in their order. A failure to read that is not damage ends it.
     *
     * @param own the state that it gives up, if any
     * @param entries the commands that it drops, in order
     * @param next the state that it takes instead, if any
     * @param progress that of earlier calls with the same {@code own} and {@code entries}
     */
    void find(
            @Nullable State own, Iterator<byte[]> entries, @Nullable State next, Consumer<Lot> keep, Progress progress);

    default void find(@Nullable State own, Iterator<byte[]> entries, @Nullable State next, Consumer<Lot> keep) {
        find(own, entries, next, keep, new Progress());
    }
}
