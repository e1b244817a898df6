package clickledger.core.clicks.backfill;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.io.Format;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The control shard's word that the rules will judge one request's backfilled attempts, although those are old. A click shard's
 * leader asks for it, and logs them only with a stamp that it {@link #covers}.
 */
public record BackfillNotice(long oldestEventMs, long untilMs) {
    /** How far a stamp may be from the control shard's time. That is far longer than a request takes. */
    public static final long LEASE_MS = 600_000;

    private static final long TIMEOUT_MS = 4000;

    /** Has the rules watch for these clicks, also those that are done. */
    @Format(value = "rules.expect-backfill", since = 3)
    public record Expect(ClickFilter clicks) implements Request<Expected> {}

    /** It covers the clicks that are stamped up to this time. */
    @Format(value = "rules.expected", since = 3)
    public record Expected(long untilMs) {}

    /** At least one row must be backfilled. */
    public static CompletableFuture<BackfillNotice> give(Shards shards, AttemptRows row) {
        LongSummaryStatistics times = new LongSummaryStatistics();
        Set<String> names = new HashSet<>();
        while (row.next()) {
            if (row.backfill() != null) {
                names.add(row.backfill());
                times.accept(row.eventTimeMs());
            }
        }
        ClickFilter clicks = new ClickFilter(
                null,
                null,
                null,
                times.getMin(),
                Math.min(times.getMax(), Long.MAX_VALUE - 1) + 1,
                names.size() == 1 ? names.iterator().next() : null);
        return shards.callLeader(ShardId.CONTROL, new Expect(clicks), TIMEOUT_MS)
                .thenApply(expected -> new BackfillNotice(times.getMin(), expected.untilMs()))
                .exceptionally(failure -> {
                    throw new Refusal(
                            Refusal.Code.UNAVAILABLE,
                            "the fraud rules can't be told of the backfill: "
                                    + Refusal.of(failure).getMessage());
                });
    }

    /** The rules expect no click before this event time, under a notice that ends then. */
    public static long earliestEventMs(long untilMs) {
        return untilMs - 2 * LEASE_MS - ClickRules.MAX_BACKFILL_AGE_MS;
    }

    /** A stamp that lags the control shard's time may make an older attempt valid than the rules expect. */
    public boolean covers(long stampMs) {
        return stampMs <= untilMs
                && Math.max(oldestEventMs, stampMs - ClickRules.MAX_BACKFILL_AGE_MS) >= earliestEventMs(untilMs);
    }
}
