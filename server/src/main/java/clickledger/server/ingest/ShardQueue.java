package clickledger.server.ingest;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The items that this node has under way to one click shard's leader. Safe for any thread. */
final class ShardQueue<P extends Part> {
    /** Leaves a second of the five within which every write is answered. */
    static final long TIMEOUT_MS = 4_000;

    /** A node that has just started loads classes for its first requests, which takes over that second on busy cores. */
    private static final long FIRST_TIMEOUT_MS = 2_000;

    /** A shard that has stored nothing for this long is failing, not just busy. */
    private static final long STALLED_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long RECENT_NS = TimeUnit.SECONDS.toNanos(3);
    private static final int MESSAGE_BYTES = 1 << 20;

    private final Shards shards;
    private final ShardId shard;
    private final Function<List<P>, Request<Stored>> join;
    private final ItemLimit limit;
    private final Refusal atCapacity;
    private final Refusal notAnswering;
    private final AtomicInteger unansweredItems = new AtomicInteger();
    private volatile long progressNs = System.nanoTime();
    private volatile long refusedNs = System.nanoTime() - RECENT_NS;

    /** Whether the last message failed while the shard was stalled. The queue that this empties is no progress. */
    private volatile boolean silent;

    ShardQueue(Shards shards, ShardId shard, Function<List<P>, Request<Stored>> join, int usualItems) {
        this.shards = shards;
        this.shard = shard;
        this.join = join;
        limit = new ItemLimit(usualItems, () -> shards.writeWayMs(shard));
        atCapacity = new Refusal(Refusal.Code.OVERLOADED, shard + " is at its capacity");
        notAnswering = new Refusal(Refusal.Code.UNAVAILABLE, shard + " is not answering");
    }

    /** Waits less for a shard that this node has yet to hear from. */
    static <R> CompletableFuture<R> callLeader(Shards shards, ShardId shard, Request<R> write, long timeoutMs) {
        return shards.callLeader(
                shard, write, shards.hasKnownLeader(shard) ? timeoutMs : Math.min(timeoutMs, FIRST_TIMEOUT_MS));
    }

    int unansweredItems() {
        return unansweredItems.get();
    }

    boolean isFull() {
        return unansweredItems.get() >= limit.items();
    }

    boolean isHalfFull() {
        return 2L * unansweredItems.get() >= limit.items();
    }

    /** The node has refused items of this shard, or a whole request. */
    void noteRefusal() {
        limit.refused();
        refusedNs = System.nanoTime();
    }

    boolean hasRefusedLately() {
        return System.nanoTime() - refusedNs < RECENT_NS;
    }

    boolean hasQueue() {
        return limit.hasQueue(System.nanoTime());
    }

    boolean isStalled() {
        return System.nanoTime() - progressNs > STALLED_NS;
    }

    /** Counts the part as under way, and then it must be sent; or refuses it. */
    boolean admit(P part) {
        if (isFull()) {
            if (isStalled()) {
                part.refused(notAnswering);
            } else {
                noteRefusal();
                part.refused(atCapacity);
            }
            return false;
        }
        if (unansweredItems.getAndAdd(part.items()) == 0 && !silent) {
            progressNs = System.nanoTime();
        }
        return true;
    }

    /** Sends the parts in as few messages as their size allows. */
    void send(List<P> parts) {
        for (int first = 0, end = 0; first < parts.size(); first = end) {
            int bytes = parts.get(end++).bytes();
            while (end < parts.size()
                    && parts.get(first).mayJoin(parts.get(end))
                    && bytes + parts.get(end).bytes() <= MESSAGE_BYTES) {
                bytes += parts.get(end++).bytes();
            }
            sendMessage(parts.subList(first, end), TIMEOUT_MS);
        }
    }

    /** Sends the part in a message of its own, or refuses it. */
    void sendAlone(P part, long timeoutMs) {
        if (admit(part)) {
            sendMessage(List.of(part), timeoutMs);
        }
    }

    /** The answer is shared out on the thread that brings it, which is cheaper than waking another. */
    private void sendMessage(List<P> parts, long timeoutMs) {
        long startNs = System.nanoTime();
        Futures.whenDone(
                CompletableFuture.completedFuture(parts)
                        .thenCompose(all -> callLeader(shards, shard, join.apply(all), timeoutMs)),
                (stored, failure) -> shareOut(parts, stored, failure, startNs));
    }

    private void shareOut(List<P> parts, Stored stored, @Nullable Throwable failure, long startNs) {
        Refusal refusal = failure == null ? null : Refusal.of(failure);
        silent = refusal != null && refusal.code() != Refusal.Code.OVERLOADED && isStalled();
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
