package clickledger.core.clicks;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds the voids whose click a restore has put in doubt. A void with no time reaches back a horizon from its stamp, and its first
 * stamp, somewhere between the snapshot and now, is lost. If an attempt of its id has passed out of reach in that time, the void may
 * have taken that click, or none, or a later one with the same id. So it may neither take a click, nor be confirmed without one.
 */
final class GapVoids {
    private static final FairQueue.Limits READS = new FairQueue.Limits(2, 1, Integer.MAX_VALUE, Long.MAX_VALUE);

    private final ReplicaContext context;
    private final IdIndex ids;
    private final FairQueue readTurns;

    GapVoids(ReplicaContext context, IdIndex ids) {
        this.ids = ids;
        this.context = context;
        readTurns = new FairQueue(context.loop(), READS);
    }

    /** The click ids for which a void needs its event time, among those of the voids that have none. */
    CompletableFuture<Set<String>> idsOutOfReach(List<FraudVerdict> verdicts, long stampMs) {
        OptionalLong gapFromMs = context.openGapFromMs();
        if (gapFromMs.isEmpty() || verdicts.stream().noneMatch(GapVoids::isUntimedVoid)) {
            return CompletableFuture.completedFuture(Set.of());
        }
        long toMs = worldMs(stampMs) - HORIZON_MS;
        List<AnyAttempt> seekers = verdicts.stream()
                .filter(GapVoids::isUntimedVoid)
                .map(FraudVerdict::clickId)
                .distinct()
                .map(id -> new AnyAttempt(id, gapFromMs.getAsLong() - HORIZON_MS, toMs))
                .toList();
        return readTurns.run(verdicts.getFirst().author(), () -> seek(seekers));
    }

    private CompletableFuture<Set<String>> seek(List<AnyAttempt> seekers) {
        IdHistory history = ids.history();
        return context.loop()
                .search(() -> {
                    history.sweep(seekers, false);
                    return seekers.stream()
                            .filter(AnyAttempt::isDone)
                            .map(AnyAttempt::clickId)
                            .collect(Collectors.toSet());
                })
                .exceptionally(failure -> {
                    throw new Refusal(
                            Refusal.Code.UNAVAILABLE,
                            context.shard() + " cannot look up clicks now: "
                                    + Refusal.of(failure).getMessage());
                });
    }

    static boolean isUntimedVoid(FraudVerdict verdict) {
        return verdict.action() == FraudVerdict.Action.VOID && verdict.eventTimeMs() == null;
    }

    /** The latest that the void's first stamp can be, and also its next, whatever steps the cluster time takes meanwhile. */
    private long worldMs(long stampMs) {
        if (context.spec().manualClock()) {
            return stampMs;
        }
        // The lag first, so that a step between the two reads can only make it later.
        long lagMs = context.clockLagMs();
        return Math.max(stampMs, context.trustedNowMs().orElse(stampMs)) + lagMs;
    }

    /** It is done at the first valid one. */
    private static final class AnyAttempt implements IdHistory.Seeker {
        private final String clickId;
        private final long fromMs;
        private final long toMs;
        private boolean isFound;

        AnyAttempt(String clickId, long fromMs, long toMs) {
            this.clickId = clickId;
            this.fromMs = fromMs;
            this.toMs = toMs;
        }

        @Override
        public String clickId() {
            return clickId;
        }

        @Override
        public long fromMs() {
            return fromMs;
        }

        @Override
        public long toMs() {
            return toMs;
        }

        @Override
        public void take(StoredAttempt attempt) {
            isFound |= attempt.decision() != Decision.INVALID;
        }

        @Override
        public boolean isDone() {
            return isFound;
        }
    }
}
