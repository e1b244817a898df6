package clickledger.core.clicks.growth;

import clickledger.core.model.Birth;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.time.GetClusterTime;
import clickledger.core.time.SetClock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A fence raises the shard's stamp by a millisecond. A real clock has got there by the next write, but a manual one may stand still.
 * So the leader takes no write until that clock has followed, and moves it there itself if nobody else does.
 */
public final class StampAhead {
    private static final long PATIENCE_MS = 1000;
    private static final long TIMEOUT_MS = 1000;

    private final ReplicaContext context;
    private final Ownership ownership;
    private final LongSupplier stampMs;
    private long heardMs = Long.MIN_VALUE;
    private @Nullable Long standingSinceMs;
    private boolean asking;

    public StampAhead(ReplicaContext context, Ownership ownership, LongSupplier stampMs) {
        this.context = context;
        this.ownership = ownership;
        this.stampMs = stampMs;
    }

    public void clockHasReached(long nowMs) {
        if (nowMs > heardMs) {
            heardMs = nowMs;
            standingSinceMs = null;
        }
    }

    /** Whether a write must be sent again. Each one that is takes the wait a step further. */
    public boolean holdsWriteBack() {
        List<Birth> births = ownership.births();
        long wantedMs = stampMs.getAsLong();
        boolean isAhead = context.spec().manualClock()
                && !births.isEmpty()
                && births.getLast().stampMs() == wantedMs
                && heardMs < wantedMs;
        if (isAhead && !asking) {
            asking = true;
            context.loop()
                    .whenDone(moveIfStanding(wantedMs).thenCompose(_ -> ask(new GetClusterTime())), (now, failure) -> {
                        asking = false;
                        if (failure == null) {
                            clockHasReached(now.nowMs());
                        }
                    });
        }
        return isAhead;
    }

    /** The move is refused if the clock has passed that time meanwhile, and also if it is logged but some shard is away. */
    private CompletableFuture<?> moveIfStanding(long wantedMs) {
        long nowMs = context.loop().elapsedMs();
        if (standingSinceMs == null) {
            standingSinceMs = nowMs;
        }
        return nowMs - standingSinceMs < PATIENCE_MS
                ? CompletableFuture.completedFuture(Done.DONE)
                : ask(new SetClock(wantedMs)).exceptionally(_ -> Done.DONE);
    }

    private <R> CompletableFuture<R> ask(Request<R> request) {
        return context.shards().callLeader(ShardId.CONTROL, request, TIMEOUT_MS);
    }
}
