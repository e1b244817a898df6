package clickledger.core.fraud;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.explain.Search;
import clickledger.core.explain.Search.ClickSum;
import clickledger.core.io.FormatGate;
import clickledger.core.mending.AfterCheck;
import clickledger.core.model.ByShard;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Futures;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All click shards at once, for one piece of work.
 *
 * @param map the one for which the work is cut. A shard that has other keys by now refuses its searches
 * @param requireWanted throws once that work is no longer wanted, which ends a long scan
 * @param checkedPeriod if given, only a replica that has compared this period with the recount answers
 */
record ClickLogs(
        ReplicaContext context,
        ShardMap map,
        SearchTurns turns,
        Runnable requireWanted,
        @Nullable Integer checkedPeriod) {
    private static final long TIMEOUT_MS = 10_000;
    private static final int VERDICTS_A_PAGE = 5000;

    ClickLogs(ReplicaContext context, SearchTurns turns, Runnable requireWanted) {
        this(context, context.shardMap(), turns, requireWanted, null);
    }

    /**
     * Keeps the searches in flight within an eighth of the heap, here and on a node that leads every shard. There are
     * two at least, and no caller gets all, so that one whose searches hang stops no other. The line needs no limit: a piece of work has a few searches a shard.
     */
    static FairQueue turnsFor(ReplicaContext context, long heapBytes) {
        int atOnce = Math.clamp(heapBytes / 8 / Search.STEP_BYTES, 2, Integer.MAX_VALUE);
        return new FairQueue(
                context.loop(), new FairQueue.Limits(atOnce, atOnce - 1, Integer.MAX_VALUE, Long.MAX_VALUE));
    }

    ClickLogs afterCheckOf(int period) {
        return new ClickLogs(context, map, turns, requireWanted, period);
    }

    ClickLogs onNewestMap() {
        return new ClickLogs(context, turns, requireWanted);
    }

    <R> CompletableFuture<ByShard<R>> each(Function<ShardId, CompletableFuture<R>> step) {
        return Futures.each(map.clickShards(), step).thenApply(ByShard::inIdOrder);
    }

    /** Any that are of a new shard by now are passed on to that. */
    CompletableFuture<Stored> store(ShardId shard, List<FraudVerdict> verdicts) {
        return call(shard, new StoreVerdicts(verdicts, List.of(), true));
    }

    private <R> CompletableFuture<R> ask(ShardId shard, Request<R> request) {
        return call(shard, OfKeys.in(map, shard, request));
    }

    private <R> CompletableFuture<R> call(ShardId shard, Request<R> request) {
        requireWanted.run();
        return context.shards()
                .callLeader(
                        shard, checkedPeriod == null ? request : new AfterCheck<>(checkedPeriod, request), TIMEOUT_MS)
                .exceptionally(failure -> {
                    Refusal refusal = Refusal.of(failure);
                    throw new Refusal(
                            refusal.code() == Refusal.Code.MOVED ? Refusal.Code.UNAVAILABLE : refusal.code(),
                            shard + ": " + refusal.getMessage());
                });
    }

    /** Asks, in its turn, for something that reads rows. */
    <R> CompletableFuture<R> search(ShardId shard, Request<R> request) {
        return turns.run(() -> ask(shard, request));
    }

    CompletableFuture<ByShard<Search.End>> ends() {
        return each(shard -> ask(shard, new Search.ReadEnd()));
    }

    /** The pass that follows one, up to these positions. Empty if a shard has lost rows that the earlier has passed. */
    CompletableFuture<Optional<Pass>> passAfter(Pass last, ByShard<Long> end, long endMs) {
        Function<ByShard<Long>, Pass> next = marks -> new Pass(last.end(), last.end(), end, last.endMs(), endMs, marks);
        // One question for both, so that they are of one history.
        return each(shard -> ask(shard, new Search.ReadMarks(List.of(last.end().get(shard), end.get(shard)))))
                .thenApply(found -> found.shards(ShardId.Kind.CLICK).stream()
                                .allMatch(shard -> last.endsAt(
                                        shard, found.get(shard).marks().getFirst()))
                        ? Optional.of(next.apply(found.map(both -> both.marks().getLast())))
                        : Optional.empty());
    }

    /** Whether the shards that a pass has covered still have its rows. */
    CompletableFuture<Boolean> haveRowsOf(Pass pass) {
        return each(shard -> pass.end().has(shard)
                        ? search(shard, new Search.ReadMarks(List.of(pass.end().get(shard))))
                                .thenApply(found ->
                                        pass.endsAt(shard, found.marks().getFirst()))
                        : CompletableFuture.completedFuture(true))
                .thenApply(found -> !found.values().contains(false));
    }

    static ByShard<Long> positions(ByShard<Search.End> ends) {
        return ends.map(Search.End::position);
    }

    ByShard<Long> starts() {
        return Pass.starts(map);
    }

    /** Gives the bucket of each click between two positions of each shard, and perhaps of other attempts, in no order. */
    CompletableFuture<?> buckets(ClickFilter filter, ByShard<Long> from, ByShard<Long> end, IntConsumer into) {
        return each(shard -> SideBySideWalk.over(
                from.get(shard),
                end.get(shard),
                (at, to) -> search(shard, new Search.SelectBuckets(filter, at, to))
                        .thenApply(part -> {
                            Arrays.stream(part.buckets()).forEach(into);
                            return part.nextPosition();
                        })));
    }

    /** Gives partial sums as {@link Search.SumClicks} does, of void clicks too. A key may come many times. */
    CompletableFuture<?> sum(
            ClickFilter filter,
            int @Nullable [] buckets,
            ByShard<Long> from,
            ByShard<Long> end,
            Consumer<ClickSum> into) {
        return sum(filter, buckets, false, false, from, end, into);
    }

    /** The same from the start of the logs, with the clicks that are void now counted apart. */
    CompletableFuture<?> sumWithVoidApart(
            ClickFilter filter,
            int @Nullable [] buckets,
            boolean bySource,
            ByShard<Long> end,
            Consumer<ClickSum> into) {
        return sum(filter, buckets, true, bySource, starts(), end, into);
    }

    private CompletableFuture<?> sum(
            ClickFilter filter,
            int @Nullable [] buckets,
            boolean voidApart,
            boolean bySource,
            ByShard<Long> from,
            ByShard<Long> end,
            Consumer<ClickSum> into) {
        if (buckets != null && buckets.length == 0) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        return each(shard -> SideBySideWalk.over(
                from.get(shard),
                end.get(shard),
                (at, to) -> search(
                                shard,
                                new Search.SumClicks(
                                        filter,
                                        buckets,
                                        voidApart,
                                        at,
                                        to,
                                        bySource,
                                        voidApart && context.allows(FormatGate.COST_OF_VOID_CLICKS)))
                        .thenApply(part -> {
                            part.sums().forEach(into);
                            return part.nextPosition();
                        })));
    }

    /** Gives one author's verdicts between two positions of a shard. */
    CompletableFuture<?> verdicts(ShardId shard, String author, long from, long end, Consumer<VerdictRow> into) {
        return walk(
                from,
                end,
                at -> search(shard, new Search.SelectVerdicts(author, at, end, VERDICTS_A_PAGE))
                        .thenApply(part -> {
                            part.verdicts().forEach(into);
                            return part.nextPosition();
                        }));
    }

    /** Repeats a step, which gives the next position, up to the end. */
    private static CompletableFuture<Done> walk(long from, long end, LongFunction<CompletableFuture<Long>> step) {
        return from >= end
                ? CompletableFuture.completedFuture(Done.DONE)
                : step.apply(from).thenCompose(next -> walk(next, end, step));
    }
}
