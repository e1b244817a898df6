package clickledger.core.mending;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.DecidedSegment;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks one click replica's decisions against the recount of each sealed period in turn, and mends them. Every replica
 * does so for itself, since a follower's wrong value shows in no bill until it leads. Any step may be repeated, so the only
 * state is the next period. It is saved with the files that it vouches for, and so holds for a copy or a backup too.
 */
public final class DecisionChecks {
    /**
     * What a checkpoint holds.
     *
     * @param node whose replica saved it
     * @param reviewThrough rules are reviewed after each period up to this one, whatever its check finds
     */
    public record Saved(int nextPeriod, int node, int reviewThrough) {}

    private static final Logger LOG = LoggerFactory.getLogger(DecisionChecks.class);

    private static final long PAUSE_MS = 2000;
    private static final long TIMEOUT_MS = 10_000;
    private static final long LAST_RECOUNT_TIMEOUT_MS = 1_800_000;

    private final ReplicaContext context;
    private final Mendable shard;
    private final BillingCalendar calendar;
    private final int reviewThrough;
    private int nextPeriod;
    private long dueMs;

    /** A recount takes minutes, but a lost message shouldn't: it doubles whenever a check fails after as long. */
    private long recountTimeoutMs = TIMEOUT_MS;

    public DecisionChecks(ReplicaContext context, Mendable shard, @Nullable Saved saved) {
        this.context = context;
        this.shard = shard;
        calendar = context.spec().calendar();
        nextPeriod = nextPeriodOf(context.spec(), saved);
        dueMs = calendar.cutMs(nextPeriod);
        // The state that a copy or a replay replaced may have misled rules as leader, and can no longer be checked.
        boolean replaced = context.replaysAfterDispute() || (saved != null && saved.node() != context.node());
        reviewThrough = replaced ? calendar.periodOf(shard.stampMs()) + 2 : saved == null ? 0 : saved.reviewThrough();
    }

    /** A replica that starts from this state will check the segments that reach this stamp. */
    public static long uncheckedFromMs(ClusterSpec spec, @Nullable Saved saved, long stampMs) {
        int period = Math.max(nextPeriodOf(spec, saved), oldestCheckable(spec.calendar(), stampMs));
        return Billed.to(period, spec.calendar()).firstStampMs();
    }

    private static int nextPeriodOf(ClusterSpec spec, @Nullable Saved saved) {
        return saved == null ? spec.firstPeriod() : saved.nextPeriod();
    }

    /** An older period's rows are leaving the index, and no void can name its clicks. */
    private static int oldestCheckable(BillingCalendar calendar, long stampMs) {
        return calendar.periodOf(stampMs - ClickRules.VERDICT_REACH_MS) + 1;
    }

    public Saved saved() {
        return new Saved(nextPeriod, context.node(), reviewThrough);
    }

    /** Call it after each entry. */
    public void startIfDue() {
        if (shard.stampMs() >= dueMs) {
            dueMs = Long.MAX_VALUE;
            context.loop().execute(this::checkNext);
        }
    }

    public void requireChecked(int period) {
        if (period >= nextPeriod) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "it has not compared " + BillingCalendar.name(period) + " with the recount yet");
        }
    }

    private void checkNext() {
        // A wrong value in a checkpoint may name a period before the first, which never gets a seal.
        int oldest = Math.max(context.spec().firstPeriod(), oldestCheckable(calendar, shard.stampMs()));
        nextPeriod = Math.max(nextPeriod, oldest);
        Billed billed = Billed.to(nextPeriod, calendar);
        long startMs = context.loop().elapsedMs();
        // A period that was cut before its birth has only rows that it has inherited.
        ShardId recounted = shard.ancestry().storerAt(billed.cutMs() - 1);
        CompletableFuture<?> checked = context.shards()
                .callLeader(ShardId.CONTROL, new Judged.Get(recounted, nextPeriod), TIMEOUT_MS)
                .thenCompose(seal -> seal.judged() == null ? completedFuture(Done.DONE) : check(billed, seal.judged()));
        context.loop().whenDone(checked, (_, failure) -> {
            if (failure == null) {
                dueMs = calendar.cutMs(++nextPeriod);
                recountTimeoutMs = TIMEOUT_MS;
                startIfDue();
                return;
            }
            if (!(Refusal.unwrap(failure) instanceof Refusal)) {
                LOG.warn(
                        "Comparing {} with the recount of {} failed, and is tried again: {}",
                        context.shard(),
                        billed.name(),
                        Refusal.of(failure).getMessage());
            }
            long tookMs = context.loop().elapsedMs() - startMs;
            if (tookMs >= recountTimeoutMs) {
                recountTimeoutMs = Math.min(2 * recountTimeoutMs, LAST_RECOUNT_TIMEOUT_MS);
            }
            context.loop().schedule(PAUSE_MS, this::checkNext);
        });
    }

    private CompletableFuture<Done> check(Billed billed, Judged recounted) {
        billed.requireKeptAt(shard.stampMs());
        DuplicateCheck duplicates = new DuplicateCheck(context, shard, billed, recountTimeoutMs);
        return duplicates.run(recounted.duplicates()).thenCompose(clicksAgree -> {
            if (!clicksAgree) {
                return giveUp("duplicates", billed);
            }
            return new VerdictCheck(context, shard, billed)
                    .run(recounted.voids(), duplicates.wasMended())
                    .thenCompose(agree -> agree ? completedFuture(Done.DONE) : giveUp("voids", billed))
                    .thenCompose(_ -> needsReview(billed) ? followMend(billed) : completedFuture(Done.DONE));
        });
    }

    /** Also a period after the mend, since only then can no late click change what a rule wants of that day. */
    private boolean needsReview(Billed billed) {
        return billed.period() <= reviewThrough
                || shard.segments(Billed.to(billed.period() - 1, calendar).firstStampMs(), billed.cutMs()).stream()
                        .anyMatch(DecidedSegment::isMended);
    }

    /** Without a checkpoint, a restart would bring the wrong locators back until they are mended again. */
    private CompletableFuture<Done> followMend(Billed billed) {
        return context.shards()
                .callLeader(context.shard(), new SaveCheckpoint(), TIMEOUT_MS)
                .thenCompose(_ ->
                        context.shards().callLeader(ShardId.CONTROL, new ReviewRules(billed.period()), TIMEOUT_MS));
    }

    /** The same code would fail in the same way again, and later periods must not wait for it. Their bills are right all the same. */
    private CompletableFuture<Done> giveUp(String what, Billed billed) {
        billed.requireKeptAt(shard.stampMs());
        LOG.error("The {} of {} still differ from the recount of {}", what, context.shard(), billed.name());
        context.mended(
                Derived.DECISION,
                "the " + what + " of " + billed.name() + " differ from the recount's, and not all could be mended");
        return completedFuture(Done.DONE);
    }
}
