package clickledger.core.fraud;

import clickledger.core.replica.Done;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a range of one shard's positions in steps, a few at a time. The wanted rows may all lie in one part of it, so a
 * walker that has ended takes half of what another has left. On the loop only.
 */
final class SideBySideWalk {
    /** Handles some rows from the start of a range, and gives the next position. */
    interface Step {
        CompletableFuture<Long> take(long from, long end);
    }

    static final int WALKERS = 4;

    /** Less takes only a step or two. */
    static final long LEAST_TO_SHARE = 2_000_000;

    private final Step step;
    private int idle = WALKERS - 1;
    private boolean failed;

    private SideBySideWalk(Step step) {
        this.step = step;
    }

    /** It fails only once no step is under way. */
    static CompletableFuture<Done> over(long from, long end, Step step) {
        return new SideBySideWalk(step).walk(from, end);
    }

    private CompletableFuture<Done> walk(long from, long end) {
        if (from >= end || failed) {
            idle++;
            return CompletableFuture.completedFuture(Done.DONE);
        }
        return CompletableFuture.completedFuture(from)
                .thenCompose(at -> step.take(at, end))
                .whenComplete((_, failure) -> failed |= failure != null)
                .thenCompose(next -> goOn(next, end));
    }

    private CompletableFuture<Done> goOn(long from, long end) {
        if (idle == 0 || end - from < LEAST_TO_SHARE) {
            return walk(from, end);
        }
        idle--;
        long middle = from + (end - from) / 2;
        return CompletableFuture.allOf(walk(from, middle), walk(middle, end)).thenApply(_ -> Done.DONE);
    }
}
