package clickledger.core.fraud;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.explain.Search;
import clickledger.core.model.Attempt;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds one rule's clicks, each exactly once, pass after pass. What it finds follows from the {@link Pass} and the click
 * shards' logs alone, so a new leader builds another from the logged pass and finds the very rest, but for
 * clicks that have meanwhile left the reach of a void.
 */
final class Sweep {
    /** With the longest ids and reasons, their voids still fit one request. */
    private static final int MAX_CLICKS_A_SHARD = 5000;

    /** A void reaches 60 days back, and is sent within the hour. */
    static final long VOID_REACH_MS = 60 * ClickRules.MAX_AGE_MS - 3_600_000;

    private final ClickLogs logs;
    private final BurstRoom.Seat seat;
    private final RuleTerms terms;
    private final LongUnaryOperator maxAgeMsFrom;

    /** The bursts over the limit that have clicks in this pass, and whether they have earlier clicks left to void. */
    private Map<BurstKey, Boolean> offenders = Map.of();

    /** It can't forget, so it is replaced once a day of what it has counted no longer matters. */
    private @Nullable BurstCounter counter;

    private long counterFromMs;
    private boolean prepared;
    private boolean lost;
    private Pass pass;
    private ClickFilter filter;
    private int @Nullable [] buckets;

    Sweep(ClickLogs logs, BurstRoom.Seat seat, RuleTerms terms, Pass pass, LongUnaryOperator maxAgeMsFrom) {
        this.maxAgeMsFrom = maxAgeMsFrom;
        this.logs = logs;
        this.seat = seat;
        this.terms = terms;
        this.pass = pass;
        this.filter = terms.filter();
    }

    Pass pass() {
        return pass;
    }

    /** Whether the last step found that a shard has lost rows which were passed. Others may have their positions. */
    boolean isLost() {
        return lost;
    }

    /** Moves the pass on, or starts the next, and gives each shard's clicks that it found on the way: about {@code maxClicks} in all. */
    CompletableFuture<ByShard<List<Attempt>>> step(int maxClicks) {
        return logs.ends().thenCompose(ends -> {
            long nowMs =
                    ends.values().stream().mapToLong(Search.End::stampMs).min().orElseThrow();
            return step(ends, nowMs, maxClicks).exceptionallyCompose(failure -> explain(Refusal.of(failure), nowMs));
        });
    }

    /** A search that was cut to the reach at {@code nowMs} is too old for a shard whose time has leapt since. The next is not. */
    private <T> CompletableFuture<T> explain(Refusal refusal, long nowMs) {
        if (refusal.code() != Refusal.Code.INVALID) {
            throw refusal;
        }
        return logs.ends().thenApply(ends -> {
            throw ends.values().stream().anyMatch(end -> end.stampMs() - nowMs > ClickRules.MAX_AGE_MS)
                    ? new Refusal(Refusal.Code.UNAVAILABLE, "the cluster time leapt during a search")
                    : refusal;
        });
    }

    private CompletableFuture<ByShard<List<Attempt>>> step(ByShard<Search.End> ends, long nowMs, int maxClicks) {
        return (pass.isComplete() ? beginPass(ends, nowMs) : resume(nowMs))
                .thenCompose(_ -> logs.each(shard -> select(shard, maxClicks)))
                .thenApply(found -> {
                    ByShard<List<Attempt>> clicks = ByShard.of(
                            found.shards(ShardId.Kind.CLICK),
                            shard -> found.get(shard).attempts().stream()
                                    .filter(click -> isWanted(click, pass.from().get(shard)))
                                    .map(StoredAttempt::attempt)
                                    .toList());
                    pass = pass.movedTo(found.map(Search.Attempts::nextPosition));
                    return clicks;
                });
    }

    private CompletableFuture<Void> beginPass(ByShard<Search.End> ends, long nowMs) {
        return logs.passAfter(pass, ClickLogs.positions(ends), nowMs).thenCompose(next -> {
            lost = next.isEmpty();
            if (next.isEmpty()) {
                return completedFuture(null);
            }
            pass = next.get();
            return prepare(nowMs).thenRun(() -> {
                if (offenders.containsValue(true)) {
                    pass = pass.movedTo(logs.starts());
                }
            });
        });
    }

    /** The pass may have stood still for days. What no void reaches by now is left out, and may be gone. */
    private CompletableFuture<Void> resume(long nowMs) {
        filter = filter.within(ClickRules.windowStartMs(nowMs - VOID_REACH_MS), Long.MAX_VALUE);
        return prepared ? completedFuture(null) : prepare(nowMs);
    }

    private CompletableFuture<Void> prepare(long nowMs) {
        // A click that arrives in this pass is only so much older than its start. Bursts count whole or not at all.
        long oldestMs = ClickRules.windowStartMs(
                Math.max(pass.fromMs() - maxAgeMsFrom.applyAsLong(pass.fromMs()), nowMs - VOID_REACH_MS));
        prepared = true;
        filter = terms.filter().within(oldestMs, Long.MAX_VALUE);
        Integer limit = terms.maxClicksPerMinute();
        if (limit == null) {
            return completedFuture(null);
        }
        if (counter == null
                || filter.fromEventMs() < counterFromMs
                || filter.fromEventMs() - counterFromMs >= ClickRules.MAX_AGE_MS) {
            counter = seat.lastingCounter(logs, limit);
            counterFromMs = filter.fromEventMs();
        }
        return counter.offenders(terms.counted().within(oldestMs, Long.MAX_VALUE), pass.from(), pass.end())
                .thenAccept(found -> {
                    offenders = found;
                    buckets = BurstCounter.bucketsOf(found.keySet());
                    filter = BurstCounter.narrow(filter, found.keySet());
                });
    }

    private CompletableFuture<Search.Attempts> select(ShardId shard, int maxClicks) {
        long at = pass.at().get(shard);
        long end = pass.end().get(shard);
        if (at == end || (buckets != null && buckets.length == 0)) {
            return completedFuture(new Search.Attempts(List.of(), end));
        }
        int limit = Math.min(
                MAX_CLICKS_A_SHARD, Math.ceilDiv(maxClicks, pass.at().values().size()));
        return logs.search(shard, new Search.SelectClicks(filter, buckets, at, end, limit));
    }

    private boolean isWanted(StoredAttempt click, long firstNewPosition) {
        if (terms.maxClicksPerMinute() == null) {
            return true;
        }
        Boolean hasEarlierClicks = offenders.get(BurstKey.of(click.attempt()));
        return hasEarlierClicks != null && (hasEarlierClicks || click.position() >= firstNewPosition);
    }
}
