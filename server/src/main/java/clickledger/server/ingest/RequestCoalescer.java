package clickledger.server.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Joins the parts of many HTTP requests into one message for each click shard. The messages leave when the round ends. Safe for any thread.
 */
final class RequestCoalescer<P extends Part> {
    private final List<ShardQueue<P>> queues;

    /** Held while sending, so that rounds leave in order. Requests don't wait for it. */
    private final Object sending = new Object();

    // Guarded by this.
    private boolean awaitsEndOfRound;
    private List<ParsedBatch.Routed<P>> gathered = new ArrayList<>();

    RequestCoalescer(List<ShardQueue<P>> queues) {
        this.queues = queues;
    }

    /**
     * The outcome of each part completes in any case.
     *
     * @param endOfRound runs a task when the round ends
     */
    synchronized void add(List<ParsedBatch.Routed<P>> parts, Executor endOfRound) {
        for (ParsedBatch.Routed<P> routed : parts) {
            if (queues.get(routed.shard()).admit(routed.part())) {
                gathered.add(routed);
            }
        }
        if (!awaitsEndOfRound) {
            awaitsEndOfRound = true;
            endOfRound.execute(this::endRound);
        }
    }

    private void endRound() {
        synchronized (sending) {
            send(takeGathered());
        }
    }

    private synchronized List<ParsedBatch.Routed<P>> takeGathered() {
        awaitsEndOfRound = false;
        List<ParsedBatch.Routed<P>> taken = gathered;
        gathered = new ArrayList<>();
        return taken;
    }

    private void send(List<ParsedBatch.Routed<P>> round) {
        List<List<P>> byShard = new ArrayList<>();
        queues.forEach(_ -> byShard.add(new ArrayList<>()));
        round.forEach(routed -> byShard.get(routed.shard()).add(routed.part()));
        for (int shard = 0; shard < byShard.size(); shard++) {
            queues.get(shard).send(byShard.get(shard));
        }
    }
}
