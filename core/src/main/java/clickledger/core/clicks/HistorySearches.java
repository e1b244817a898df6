package clickledger.core.clicks;

import clickledger.core.replica.Done;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a shard's searches of its history off the loop. One for thousands of unknown ids can take minutes, so large ones
 * run one at a time, and their wait gets only other large ones refused.
 */
final class HistorySearches {
    private static final int MAX_SMALL_VOIDS = 100;

    private final Loop loop;
    private final WriteBacklog small;
    private final WriteBacklog large;
    private CompletableFuture<Done> lastLarge = CompletableFuture.completedFuture(Done.DONE);

    HistorySearches(Loop loop) {
        this.loop = loop;
        small = new WriteBacklog(loop);
        large = new WriteBacklog(loop);
    }

    /**
     * The future completes on the loop.
     *
     * @param bytes of the request that waits for it
     */
    <T> CompletableFuture<T> run(int voids, int bytes, Callable<T> search) {
        boolean isSmall = voids <= MAX_SMALL_VOIDS;
        WriteBacklog backlog = isSmall ? small : large;
        if (backlog.isFull()) {
            throw new Refusal(Refusal.Code.OVERLOADED, "is still searching for the clicks of old voids");
        }
        CompletableFuture<T> found =
                isSmall ? loop.background(search) : lastLarge.thenCompose(_ -> loop.background(search));
        if (!isSmall) {
            lastLarge = found.handle((_, _) -> Done.DONE);
        }
        backlog.add(bytes, found);
        return found;
    }
}
