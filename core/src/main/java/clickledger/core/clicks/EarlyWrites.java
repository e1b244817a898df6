package clickledger.core.clicks;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps from the {@link Leader} what is too far ahead of a cluster time that lags, but not of the wall clock. It may well
 * be right, so it must not be rejected for good, and is sent again until the lag has ended.
 */
record EarlyWrites(ReplicaContext context, ClickMachine machine, Leader leader) {
    CompletableFuture<Stored> store(StoreAttempts request) {
        long lagMs = followsWallClock() ? context.clockLagMs() : 0;
        if (lagMs == 0) {
            return leader.store(request);
        }
        LongPredicate isEarly = earlyTest(lagMs);
        if (isEarly == null) {
            return clockIsWrong();
        }
        for (AttemptRows row = new AttemptRows(request.rows()); row.next(); ) {
            if (isEarly.test(row.eventTimeMs())) {
                return storeTimely(request, isEarly);
            }
        }
        return leader.store(request);
    }

    /** A verdict would stop waiting for its click when the cluster time leaps. Its request is refused whole. */
    CompletableFuture<Stored> store(StoreVerdicts request) {
        long lagMs = followsWallClock() ? context.clockLagMs() : 0;
        if (lagMs == 0) {
            return leader.store(request);
        }
        LongPredicate isEarly = earlyTest(lagMs);
        if (isEarly == null) {
            return clockIsWrong();
        }
        return request.verdicts().stream()
                        .anyMatch(verdict -> verdict.eventTimeMs() != null && isEarly.test(verdict.eventTimeMs()))
                ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, Stored.WHY_EARLY))
                : leader.store(request);
    }

    private boolean followsWallClock() {
        return leader.isLeading() && !context.spec().manualClock();
    }

    /** Null if this node's clocks can't be trusted. */
    private @Nullable LongPredicate earlyTest(long lagMs) {
        long nowMs = context.trustedNowMs().orElse(Long.MIN_VALUE);
        if (nowMs == Long.MIN_VALUE) {
            return null;
        }
        long validThroughMs = Math.max(nowMs, machine.stampMs()) + ClickRules.MAX_AHEAD_MS;
        return timeMs -> timeMs > validThroughMs && timeMs <= nowMs + lagMs + ClickRules.MAX_AHEAD_MS;
    }

    private CompletableFuture<Stored> storeTimely(StoreAttempts request, LongPredicate isEarly) {
        List<Attempt> rows = new ArrayList<>();
        List<Integer> timely = new ArrayList<>();
        // A later copy of an id waits with an early one, since the first copy must win.
        Set<ByteBuffer> earlyIds = new HashSet<>();
        AttemptRows row = new AttemptRows(request.rows());
        for (int item = 0; row.next(); item++) {
            ByteBuffer id = ByteBuffer.wrap(row.array(), row.start(), row.idLength());
            if (isEarly.test(row.eventTimeMs())) {
                earlyIds.add(id);
            } else if (!earlyIds.contains(id)) {
                timely.add(item);
                rows.add(row.toAttempt());
            }
        }
        CompletableFuture<Stored> rest = timely.isEmpty()
                ? CompletableFuture.completedFuture(new Stored(machine.stampMs(), new byte[0]))
                : leader.store(new StoreAttempts(AttemptRows.pack(rows), rows.size()));
        return rest.thenApply(stored -> stored.among(request.count(), timely, ItemStatus.EARLY.code()));
    }

    private CompletableFuture<Stored> clockIsWrong() {
        return CompletableFuture.failedFuture(new Refusal(Refusal.Code.NOT_LEADER, Proposer.whyNoStamp(context)));
    }
}
