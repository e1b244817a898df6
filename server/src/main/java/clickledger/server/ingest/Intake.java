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
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** The way of one kind of item from a request's body to the click shards, and of the results back. */
final class Intake<P extends Part> {
    private final Problem atCapacity =
            Problem.overloaded("the cluster is at its capacity; nothing was stored, so send it again");
    private final Problem notAnswering =
            Problem.unavailable("no click shard is answering; nothing was stored, so send it again");

    private final ShardMap map;
    private final List<ShardQueue<P>> queues;
    private final RequestCoalescer<P> coalescer;
    private final boolean countsPending;
    private final LongAdder refusedRequests = new LongAdder();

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
     * Refuses a request whole, before any work is spent on it, while most shards are short of room. Taking it in part would
     * then feed the overload, since many senders repeat all of a request. A few shards that are full or failing cost only their own
     * items.
     */
    void admit() {
        int halfFull = 0;
        int full = 0;
        boolean anyAtCapacity = false;
        for (ShardQueue<P> queue : queues) {
            halfFull += queue.isHalfFull() ? 1 : 0;
            if (queue.isFull()) {
                full++;
                anyAtCapacity |= !queue.isStalled();
            }
        }
        if (anyAtCapacity && 2 * halfFull > queues.size()) {
            throw counted(atCapacity);
        }
        if (full == queues.size()) {
            throw counted(notAnswering);
        }
    }

    CompletableFuture<WriteAnswer> take(Call call, ItemReader<P> reader) {
        // The room may have gone while the body came.
        admit();
        String contentType = call.header(HttpHeaderNames.CONTENT_TYPE);
        BodyFormat format = BodyFormat.of(contentType);
        ParsedBatch<P> batch = new ParsedBatch<>(reader, map, call.body().length());
        BatchParser.parse(BodyFormat.toUtf8(call.body(), contentType), format, batch);

        Results results = new Results(batch.parts().size(), batch.invalid());
        batch.parts().forEach(routed -> routed.part().reportTo(results));
        coalescer.add(batch.parts(), call.loop()::atEndOfRound);
        int items = batch.items();
        return results.all().thenApplyAsync(all -> WriteAnswer.of(items, all, countsPending), call.loop());
    }

    int unansweredItems() {
        return queues.stream().mapToInt(ShardQueue::unansweredItems).sum();
    }

    GatewayReport report() {
        return new GatewayReport(refusedRequests.sum(), queues.stream().anyMatch(ShardQueue::hasRefusedLately));
    }

    private Problem counted(Problem refusal) {
        refusedRequests.increment();
        queues.forEach(ShardQueue::noteRefusal);
        return refusal;
    }
}
