package clickledger.core.fraud;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.explain.Search;
import clickledger.core.fraud.Rule.Outcome;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Goes over a rule's work again after clicks were mended: it finds the clicks that the rule should have voided, and its voids
 * that it should not have given. One click more or less can take a burst past the limit or back, so it goes over all that the
 * rule has passed. Nothing of it is logged but the voids, and a new leader starts it again.
 */
final class Review {
    /** How often a rule was told to review its work, and the latest period that was mended. */
    record Asked(long times, int period) {
        static Asked again(@Nullable Asked before, int period) {
            return before == null ? new Asked(1, period) : new Asked(before.times + 1, Math.max(before.period, period));
        }
    }

    /** What one step found on each shard. */
    record Found(ByShard<Part<Attempt>> wanted, ByShard<Part<VerdictRow>> surplusVoids) {
        ByShard<List<Attempt>> clicks() {
            return wanted.map(Part::rows);
        }
    }

    record Part<T>(List<T> rows, long nextPosition) {}

    private static final int ROWS_A_STEP = 10_000;

    private final ClickLogs logs;
    private final Rule rule;
    private final Asked asked;
    private ByShard<Long> clicksAt;
    private final ByShard<Long> clicksEnd;
    private ByShard<Long> voidsAt;
    private final ByShard<Long> voidsEnd;
    private final ClickFilter filter;

    /** A retraction waits until only a backfill can add to its minute, and all of the minute's clicks are checked. */
    private final long settledBeforeMs;

    /** Null for a rule with no limit. */
    private @Nullable Set<BurstKey> offenders;

    private int @Nullable [] buckets;
    private long clicks;
    private BigInteger costMicros = BigInteger.ZERO;

    private Review(ClickLogs logs, RuleTable.Stored stored, Asked asked, ByShard<Search.End> ends) {
        this.logs = logs;
        this.asked = asked;
        rule = stored.rule();
        settledBeforeMs = ClickRules.windowStartMs(
                logs.context().spec().calendar().cutMs(asked.period()) - ClickRules.MAX_AGE_MS);
        clicksAt = logs.starts();
        clicksEnd = stored.work().pass().end();
        voidsEnd = ClickLogs.positions(ends);
        voidsAt = stored.work().voidsFrom().isEmpty() ? voidsEnd : stored.work().voidsFrom();
        filter = rule.terms()
                .filter()
                .within(ClickRules.windowStartMs(latestMs(ends) - Sweep.VOID_REACH_MS), Long.MAX_VALUE);
    }

    /** A restored rule may have voids from beyond its pass. Once that is past the cut, none of them is in a settled minute. */
    static boolean canBegin(RuleTable.Stored stored, Asked asked, BillingCalendar calendar) {
        Pass pass = stored.work().pass();
        return pass.isComplete() && (!stored.rule().isVoiding() || pass.endMs() >= calendar.cutMs(asked.period()));
    }

    /** See {@link #canBegin}. The rule's voids must be stored. It fails while a shard's leader has not checked the period. */
    static CompletableFuture<Review> begin(
            ClickLogs unchecked, BurstRoom.Seat seat, RuleTable.Stored stored, Asked asked) {
        ClickLogs logs = unchecked.afterCheckOf(asked.period());
        return logs.ends().thenCompose(ends -> new Review(logs, stored, asked, ends).findOffenders(seat));
    }

    Asked asked() {
        return asked;
    }

    boolean isComplete() {
        return clicksAt.equals(clicksEnd) && voidsAt.equals(voidsEnd);
    }

    /** The rule's figures, counted afresh, unless some of its clicks were too old to be seen. */
    Outcome counted(Outcome before) {
        return filter.equals(rule.terms().filter())
                ? new Outcome(before.state(), clicks, costMicros, before.checkedThroughMs(), null)
                : before;
    }

    /** The clicks are all that the rule wants, whether they have its void or not. It changes nothing, so it can be repeated. */
    CompletableFuture<Found> step() {
        return logs.each(this::wantedClicks)
                .thenCompose(wanted -> logs.each(this::surplusVoids).thenApply(surplus -> new Found(wanted, surplus)))
                .thenCompose(
                        found -> logs.ends().thenAccept(this::requireClicksKept).thenApply(_ -> found));
    }

    /** Moves past a step whose voids and retractions are stored or logged. */
    void pass(Found found) {
        for (List<Attempt> wanted : found.clicks().values()) {
            clicks += wanted.size();
            costMicros = costMicros.add(BigInteger.valueOf(
                    wanted.stream().mapToLong(Attempt::costMicros).sum()));
        }
        clicksAt = found.wanted().map(Part::nextPosition);
        voidsAt = found.surplusVoids().map(Part::nextPosition);
    }

    /** The clock may leap during a review. The voids of clicks that have left the index would then look surplus. */
    private void requireClicksKept(ByShard<Search.End> ends) {
        if (latestMs(ends) - IdIndex.HISTORY_MS > filter.fromEventMs() - ClickRules.MAX_AHEAD_MS) {
            throw new Refusal(Refusal.Code.CONFLICT, "its oldest clicks have expired, so its review starts again");
        }
    }

    private static long latestMs(ByShard<Search.End> ends) {
        return ends.values().stream().mapToLong(Search.End::stampMs).max().orElseThrow();
    }

    private CompletableFuture<Review> findOffenders(BurstRoom.Seat seat) {
        Integer limit = rule.terms().maxClicksPerMinute();
        return limit == null
                ? completedFuture(this)
                : seat.passingCounter(logs, limit)
                        .offenders(
                                rule.terms()
                                        .counted()
                                        .within(ClickRules.windowStartMs(filter.fromEventMs()), Long.MAX_VALUE),
                                logs.starts(),
                                clicksEnd)
                        .thenApply(found -> {
                            offenders = found.keySet();
                            buckets = BurstCounter.bucketsOf(offenders);
                            return this;
                        });
    }

    private CompletableFuture<Part<Attempt>> wantedClicks(ShardId shard) {
        long end = clicksEnd.get(shard);
        if (clicksAt.get(shard) == end) {
            return completedFuture(new Part<>(List.of(), end));
        }
        return logs.search(shard, new Search.SelectClicks(filter, buckets, clicksAt.get(shard), end, rowsAShard()))
                .thenApply(found -> new Part<>(
                        found.attempts().stream()
                                .map(StoredAttempt::attempt)
                                .filter(this::isWanted)
                                .toList(),
                        found.nextPosition()));
    }

    private CompletableFuture<Part<VerdictRow>> surplusVoids(ShardId shard) {
        long end = voidsEnd.get(shard);
        if (voidsAt.get(shard) == end) {
            return completedFuture(new Part<>(List.of(), end));
        }
        return logs.search(shard, new Search.SelectVerdicts(rule.author(), voidsAt.get(shard), end, rowsAShard()))
                .thenCompose(found -> {
                    Map<ClickKey, VerdictRow> voids = new LinkedHashMap<>();
                    for (VerdictRow row : found.verdicts()) {
                        Long timeMs = row.verdict().eventTimeMs();
                        if (timeMs != null && filter.matchesTime(timeMs) && timeMs < settledBeforeMs) {
                            voids.put(new ClickKey(row.verdict().clickId(), timeMs), row);
                        }
                    }
                    return logs.search(shard, new Search.FindClicks(List.copyOf(voids.keySet())))
                            .thenApply(named -> {
                                named.clicks().stream()
                                        .filter(this::isWanted)
                                        .forEach(click ->
                                                voids.remove(new ClickKey(click.clickId(), click.eventTimeMs())));
                                return new Part<>(List.copyOf(voids.values()), found.nextPosition());
                            });
                });
    }

    private boolean isWanted(Attempt click) {
        return filter.matches(click) && (offenders == null || offenders.contains(BurstKey.of(click)));
    }

    private int rowsAShard() {
        return ROWS_A_STEP / Math.max(2, clicksEnd.values().size());
    }
}
