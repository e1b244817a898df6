package clickledger.core.fraud;

import clickledger.core.clicks.Stored;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.model.Attempt;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tells the rules of some backfilled attempts before they are stored, so that none escapes a rule that is done. */
public final class BackfillNotice {
    private static final long TIMEOUT_MS = 4000;

    private final Shards shards;
    private final RuleRequests.ExpectBackfill request;
    private final CompletableFuture<RuleRequests.Expected> given;

    /** Gives the notice. There must be an attempt. */
    public BackfillNotice(Shards shards, List<Attempt> attempts) {
        this.shards = shards;
        LongSummaryStatistics times =
                attempts.stream().mapToLong(Attempt::eventTimeMs).summaryStatistics();
        String name = attempts.getFirst().backfill();
        request = new RuleRequests.ExpectBackfill(new ClickFilter(
                null,
                null,
                null,
                times.getMin(),
                Math.min(times.getMax(), Long.MAX_VALUE - 1) + 1,
                attempts.stream().allMatch(attempt -> Objects.equals(name, attempt.backfill())) ? name : null));
        given = shards.callLeader(ShardId.CONTROL, request, TIMEOUT_MS);
    }

    /** Has some of the attempts stored, once the rules know. */
    public CompletableFuture<Stored> before(Supplier<CompletableFuture<Stored>> store) {
        return given.thenCompose(expected -> store.get()
                .thenCompose(stored -> stored.stampMs() <= expected.untilMs()
                        ? CompletableFuture.completedFuture(stored)
                        : repeat().thenApply(_ -> stored)));
    }

    /** The cluster time has leapt, so a rule may have been done again before the attempts were stored. */
    private CompletableFuture<?> repeat() {
        return shards.callLeader(ShardId.CONTROL, request, TIMEOUT_MS).exceptionally(failure -> {
            throw new Refusal(
                    Refusal.Code.UNKNOWN, String.valueOf(Refusal.of(failure).getMessage()));
        });
    }
}
