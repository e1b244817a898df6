package clickledger.core.clicks;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.Verdict;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the voids that a restore has cost their click. A void with no time reaches back a horizon from its stamp, and one that is
 * sent again in the gap gets a later stamp than its first, which is lost. Nothing tells whether it took a click that has passed
 * out of reach since the snapshot. So it may neither take that click, nor be confirmed without it.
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

    /** The click ids for which a void needs its event time, among those of the voids that have neither that nor a click. */
    CompletableFuture<Set<String>> idsOutOfReach(List<Verdict> verdicts, VoidLookups.Result found) {
        OptionalLong gapFromMs = context.openGapFromMs();
        if (gapFromMs.isEmpty() || verdicts.stream().noneMatch(GapVoids::isUntimedVoid)) {
            return CompletableFuture.completedFuture(Set.of());
        }
        requireNoLeapSince(found.stampMs());
        List<AnyAttempt> seekers = IntStream.range(0, verdicts.size())
                .filter(place -> found.isBlind(verdicts.get(place), place))
                .mapToObj(place -> verdicts.get(place).clickId())
                .distinct()
                .map(id -> new AnyAttempt(id, gapFromMs.getAsLong() - HORIZON_MS, found.stampMs() - HORIZON_MS))
                .toList();
        if (seekers.isEmpty()) {
            return CompletableFuture.completedFuture(Set.of());
        }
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

    static boolean isUntimedVoid(Verdict verdict) {
        return verdict.action() == Verdict.Action.VOID && verdict.eventTimeMs() == null;
    }

    /** A click that was found before the leap may be out of reach at the stamp that the void would get. */
    private void requireNoLeapSince(long stampMs) {
        if (!context.spec().manualClock()
                && context.trustedNowMs().orElse(stampMs) - stampMs > ClickRules.MAX_AHEAD_MS) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the cluster time has just leapt; send it again");
        }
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
