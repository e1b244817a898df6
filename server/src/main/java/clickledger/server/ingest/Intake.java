package clickledger.server.ingest;

import clickledger.core.clicks.Stored;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Request;
import clickledger.core.replica.Shards;
import clickledger.server.http.Call;
import clickledger.server.http.Problem;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** The way of one kind of item from a request's body to the click shards, and of the results back. */
final class Intake<P extends Part> {
    private static final long RECENT_NS = TimeUnit.SECONDS.toNanos(3);

    private final ShardMap map;
    private final List<ShardQueue<P>> queues;
    private final RequestCoalescer<P> coalescer;
    private final boolean countsPending;
    private final LongAdder refusedRequests = new LongAdder();
    private volatile long refusedNs = System.nanoTime() - RECENT_NS;

    Intake(
            ShardMap map,
            Shards shards,
            Function<List<P>, Request<Stored>> join,
            int usualItemsPerShard,
            boolean countsPending) {
        this.countsPending = countsPending;
        this.map = map;
        queues = map.clickShards().stream()
                .map(shard -> new ShardQueue<>(shards, shard, join, usualItemsPerShard))
                .toList();
        coalescer = new RequestCoalescer<>(queues);
    }

    /**
     * Refuses a request whole, before any work is spent on it, while a shard is working as fast as it can. A shard
     * that is failing costs only its own items, so that the others go on.
     */
    void admit() {
        boolean allFull = true;
        for (ShardQueue<P> queue : queues) {
            boolean full = queue.isFull();
            if (full && !queue.isStalled()) {
                throw counted(
                        Problem.overloaded("the cluster is at its capacity; nothing was stored, so send it again"));
            }
            allFull &= full;
        }
        if (allFull) {
            throw counted(Problem.unavailable("no click shard is answering; nothing was stored, so send it again"));
        }
    }

    CompletableFuture<WriteAnswer> take(Call call, ItemReader<P> reader) {
        String contentType = call.header(HttpHeaderNames.CONTENT_TYPE);
        BodyFormat format = BodyFormat.of(contentType);
        ParsedBatch<P> batch = new ParsedBatch<>(reader, map, call.body().length());
        BatchParser.parse(BodyFormat.toUtf8(call.body(), contentType), format, batch);

        Results results = new Results(batch.parts().size(), batch.invalid());
        batch.parts().forEach(routed -> routed.part().reportTo(results));
        coalescer.add(batch.parts(), call.loop().endOfRound());
        int items = batch.items();
        return results.all().thenApplyAsync(all -> WriteAnswer.of(items, all, countsPending), call.loop());
    }

    int unansweredItems() {
        return queues.stream().mapToInt(ShardQueue::unansweredItems).sum();
    }

    GatewayReport report() {
        return new GatewayReport(refusedRequests.sum(), System.nanoTime() - refusedNs < RECENT_NS);
    }

    private Problem counted(Problem refusal) {
        refusedRequests.increment();
        queues.forEach(ShardQueue::noteRefusal);
        refusedNs = System.nanoTime();
        return refusal;
    }
}
