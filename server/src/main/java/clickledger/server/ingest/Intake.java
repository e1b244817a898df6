package clickledger.server.ingest;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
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

    private final Shards shards;
    private final Function<ShardId, ShardQueue<P>> newQueue;
    private final boolean countsPending;
    private final LongAdder refusedRequests = new LongAdder();
    private volatile Routing<P> routing;

    /** A queue for each click shard of a map. */
    private record Routing<P extends Part>(ShardMap map, List<ShardQueue<P>> queues, RequestCoalescer<P> coalescer) {}

    Intake(
            ShardMap map,
            Shards shards,
            Function<List<P>, Request<Stored>> join,
            int usualItemsPerShard,
            boolean countsPending) {
        this.countsPending = countsPending;
        this.shards = shards;
        newQueue = shard -> new ShardQueue<>(shards, shard, join, usualItemsPerShard);
        routing = routingOf(map, List.of());
    }

    /**
     * Refuses a request whole, before any work is spent on it, while most shards are short of room. Taking it in part would
     * then feed the overload, since many senders repeat all of a request. A few shards that are full or failing cost only their own
     * items.
     */
    void admit() {
        List<ShardQueue<P>> queues = routing.queues();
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

    CompletableFuture<WriteAnswer> take(Call call, ItemReader<P> reader, OnRejected onRejected) {
        // The room may have gone while the body came.
        admit();
        ItemBody body = reader.open(call.body(), call.header(HttpHeaderNames.CONTENT_TYPE));
        call.takeRoom(body.jsonBytes());
        Routing<P> current = currentRouting();
        ParsedBatch<P> batch = new ParsedBatch<>(reader, current.map(), body.jsonBytes());
        if (onRejected == OnRejected.CONTINUE) {
            batch.takeAnyNumberOfInvalid();
        }
        body.readInto(batch);
        call.takeRoom(batch.invalidBytes());

        PartSender<P> sender = new PartSender<>(
                ShardQueue.TIMEOUT_MS,
                first -> current.coalescer().add(first, call.loop()::atEndOfRound),
                (further, leftMs) -> current.queues().get(further.shard()).sendAlone(further.part(), leftMs));
        int items = batch.items();
        return sender.send(batch)
                .inTimeFor(call, call.loop())
                .thenApply(all -> WriteAnswer.of(items, all, countsPending));
    }

    /** Whether the next request might be refused, or stand in a queue. */
    boolean isCrowded() {
        return routing.queues().stream()
                .anyMatch(queue -> queue.isHalfFull() || queue.hasRefusedLately() || queue.hasQueue());
    }

    int unansweredItems() {
        return routing.queues().stream().mapToInt(ShardQueue::unansweredItems).sum();
    }

    boolean hasQueue() {
        return routing.queues().stream().anyMatch(ShardQueue::hasQueue);
    }

    GatewayReport report() {
        return new GatewayReport(
                refusedRequests.sum(), routing.queues().stream().anyMatch(ShardQueue::hasRefusedLately));
    }

    /** What was cut for an older map still arrives, since the router passes it on. */
    private Routing<P> currentRouting() {
        Routing<P> known = routing;
        ShardMap heard = shards.heardMap().orElse(known.map());
        return heard.version() > known.map().version() ? routeBy(heard) : known;
    }

    private synchronized Routing<P> routeBy(ShardMap map) {
        Routing<P> known = routing;
        Routing<P> newest = map.version() > known.map().version() ? routingOf(map, known.queues()) : known;
        routing = newest;
        return newest;
    }

    private Routing<P> routingOf(ShardMap map, List<ShardQueue<P>> existing) {
        List<ShardQueue<P>> queues = map.clickShards().stream()
                .map(shard -> shard.index() < existing.size() ? existing.get(shard.index()) : newQueue.apply(shard))
                .toList();
        return new Routing<>(map, queues, new RequestCoalescer<>(queues));
    }

    private Problem counted(Problem refusal) {
        refusedRequests.increment();
        routing.queues().forEach(ShardQueue::noteRefusal);
        return refusal;
    }
}
