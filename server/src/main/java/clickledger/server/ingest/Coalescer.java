package clickledger.server.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of many HTTP requests into one round of messages to the click shards. Waking a thread costs more than
 * parsing fifty clicks, so a round leaves with the first request that finds the last round old enough, on that request's
 * thread. A timer only picks up what no later request takes along. Safe for any thread.
 */
final class Coalescer<P extends Part> {
    private static final long LINGER_NS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final long MAX_LINGER_NS = TimeUnit.MILLISECONDS.toNanos(6);

    private final List<ShardQueue<P>> queues;

    /** Held while sending, so that rounds leave in order. Requests don't wait for it. */
    private final Object sending = new Object();

    // Guarded by this.
    private List<Batch.Routed<P>> gathered = new ArrayList<>();
    private long roundNs = System.nanoTime() - LINGER_NS;
    private @Nullable Future<?> timer;

    Coalescer(List<ShardQueue<P>> queues) {
        this.queues = queues;
    }

    /** The outcome of each part completes in any case. */
    void add(List<Batch.Routed<P>> parts, ScheduledExecutorService loop) {
        synchronized (this) {
            for (Batch.Routed<P> routed : parts) {
                if (queues.get(routed.shard()).admit(routed.part())) {
                    gathered.add(routed);
                }
            }
            long sinceRoundNs = System.nanoTime() - roundNs;
            if (sinceRoundNs < LINGER_NS) {
                if (timer == null) {
                    timer = loop.schedule(this::sendRound, MAX_LINGER_NS - sinceRoundNs, TimeUnit.NANOSECONDS);
                }
                return;
            }
            roundNs = System.nanoTime();
        }
        sendRound();
    }

    private void sendRound() {
        synchronized (sending) {
            List<List<P>> byShard = new ArrayList<>();
            queues.forEach(_ -> byShard.add(new ArrayList<>()));
            takeGathered().forEach(routed -> byShard.get(routed.shard()).add(routed.part()));
            for (int shard = 0; shard < byShard.size(); shard++) {
                queues.get(shard).send(byShard.get(shard));
            }
        }
    }

    private synchronized List<Batch.Routed<P>> takeGathered() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
        List<Batch.Routed<P>> taken = gathered;
        gathered = new ArrayList<>();
        roundNs = System.nanoTime();
        return taken;
    }
}
