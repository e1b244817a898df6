package clickledger.server.ingest;

import clickledger.core.clicks.Stored;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of many HTTP requests into few messages to one click shard's leader. A part that finds the queue
 * quiet leaves at once; otherwise one message leaves each linger. The first part of a message lends its network thread
 * for sending it and for sharing out the answer, so a lone request changes threads only to reach the replica. Safe for
 * any thread.
 */
final class ShardQueue<P extends Part> {
    private static final long LINGER_NS = TimeUnit.MILLISECONDS.toNanos(2);
    /** Leaves a second of the five within which every write is answered. */
    private static final long TIMEOUT_MS = 4_000;
    /** A shard that has stored nothing for this long is failing, not just busy. */
    private static final long STALLED_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int MESSAGE_BYTES = 1 << 20;

    private final Shards shards;
    private final ShardId shard;
    private final Function<List<P>, Request<Stored>> join;
    private final ItemLimit limit;
    private final AtomicInteger unansweredItems = new AtomicInteger();
    private volatile long progressNs = System.nanoTime();

    // Guarded by this.
    private List<P> gathered = new ArrayList<>();
    private long sentNs = System.nanoTime() - LINGER_NS;

    ShardQueue(Shards shards, ShardId shard, Function<List<P>, Request<Stored>> join, int maxItems) {
        this.shards = shards;
        this.shard = shard;
        this.join = join;
        limit = new ItemLimit(maxItems);
    }

    int unansweredItems() {
        return unansweredItems.get();
    }

    boolean isFull() {
        return unansweredItems.get() >= limit.items();
    }

    boolean isStalled() {
        return System.nanoTime() - progressNs > STALLED_NS;
    }

    /** The part's {@link Part#outcome} completes in any case. */
    void add(P part, ScheduledExecutorService loop) {
        if (isFull() && isStalled()) {
            part.refused(new Refusal(Refusal.Code.UNAVAILABLE, shard + " is not answering"));
            return;
        }
        if (unansweredItems.getAndAdd(part.items()) == 0) {
            progressNs = System.nanoTime();
        }
        long delayNs;
        synchronized (this) {
            gathered.add(part);
            if (gathered.size() > 1) {
                return;
            }
            delayNs = sentNs + LINGER_NS - System.nanoTime();
        }
        if (delayNs > 0) {
            loop.schedule(() -> flush(loop), delayNs, TimeUnit.NANOSECONDS);
        } else {
            loop.execute(() -> flush(loop));
        }
    }

    private void flush(ScheduledExecutorService loop) {
        List<P> parts;
        synchronized (this) {
            parts = gathered;
            gathered = new ArrayList<>();
            sentNs = System.nanoTime();
        }
        int first = 0;
        int bytes = 0;
        for (int i = 0; i < parts.size(); i++) {
            if (i > first && bytes + parts.get(i).bytes() > MESSAGE_BYTES) {
                send(parts.subList(first, i), loop);
                first = i;
                bytes = 0;
            }
            bytes += parts.get(i).bytes();
        }
        send(parts.subList(first, parts.size()), loop);
    }

    private void send(List<P> parts, ScheduledExecutorService loop) {
        long startNs = System.nanoTime();
        CompletableFuture.completedFuture(parts)
                .thenCompose(all -> shards.callLeader(shard, join.apply(all), TIMEOUT_MS))
                .whenCompleteAsync((stored, failure) -> shareOut(parts, stored, failure, startNs), loop);
    }

    private void shareOut(List<P> parts, Stored stored, @Nullable Throwable failure, long startNs) {
        Refusal refusal = failure == null ? null : Refusal.of(failure);
        if (refusal == null) {
            progressNs = System.nanoTime();
            limit.answered(stored.statuses().length, startNs, progressNs);
        }
        int first = 0;
        for (P part : parts) {
            unansweredItems.addAndGet(-part.items());
            if (refusal != null) {
                part.refused(refusal);
            } else {
                part.stored(stored, first);
            }
            first += part.items();
        }
    }
}
