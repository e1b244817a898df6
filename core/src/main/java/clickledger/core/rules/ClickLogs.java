package clickledger.core.rules;

import clickledger.core.clicks.Search;
import clickledger.core.clicks.Search.ClickSum;
import clickledger.core.ids.ClickFilter;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * All click shards at once, for one piece of work.
 *
 * @param requireWanted throws once that work is no longer wanted, which ends a long scan
 */
record ClickLogs(ReplicaContext context, Runnable requireWanted) {
    private static final long TIMEOUT_MS = 10_000;

    <R> CompletableFuture<List<R>> each(IntFunction<CompletableFuture<R>> step) {
        return Futures.each(context.spec().shards(ShardId.Kind.CLICK), shard -> step.apply(shard.index()));
    }

    <R> CompletableFuture<R> ask(int shard, Request<R> request) {
        requireWanted.run();
        return context.shards()
                .callLeader(ShardId.click(shard), request, TIMEOUT_MS)
                .exceptionally(failure -> {
                    Refusal refusal = Refusal.of(failure);
                    throw new Refusal(refusal.code(), ShardId.click(shard) + ": " + refusal.getMessage());
                });
    }

    CompletableFuture<List<Search.End>> ends() {
        return each(shard -> ask(shard, new Search.ReadEnd()));
    }

    static List<Long> positions(List<Search.End> ends) {
        return ends.stream().map(Search.End::position).toList();
    }

    /** Gives partial sums of the clicks between two positions of each shard. A key may come many times. */
    CompletableFuture<?> sum(
            ClickFilter filter, boolean byBurst, List<Long> from, List<Long> end, Consumer<ClickSum> into) {
        return each(shard -> sum(shard, new Search.SumClicks(filter, byBurst, from.get(shard), end.get(shard)), into));
    }

    private CompletableFuture<Done> sum(int shard, Search.SumClicks request, Consumer<ClickSum> into) {
        if (request.fromPosition() >= request.endPosition()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        return ask(shard, request).thenCompose(part -> {
            part.sums().forEach(into);
            return sum(
                    shard,
                    new Search.SumClicks(
                            request.filter(), request.byBurst(), part.nextPosition(), request.endPosition()),
                    into);
        });
    }
}
