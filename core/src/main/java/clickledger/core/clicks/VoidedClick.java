package clickledger.core.clicks;

import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;
import static clickledger.core.model.ClickRules.VOID_WAIT_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import org.jspecify.annotations.Nullable;

/**
 * Seeks the attempt by which a lost history's void with no time found its click: the last up to its stamp, or else the first that it
 * waited for.
 */
final class VoidedClick implements IdHistory.Seeker {
    private final String clickId;
    private final long stampMs;
    private final long storedByMs;
    private @Nullable StoredAttempt found;

    /** Whether the id has an attempt that the void may not have reached, but would reach now. */
    private boolean hasOther;

    /** The void had {@code stampMs}, and gets a new stamp of at most {@code storedByMs}. */
    VoidedClick(String clickId, long stampMs, long storedByMs) {
        this.clickId = clickId;
        this.stampMs = stampMs;
        this.storedByMs = storedByMs;
    }

    @Override
    public String clickId() {
        return clickId;
    }

    @Override
    public long fromMs() {
        return stampMs - HORIZON_MS;
    }

    @Override
    public long toMs() {
        return storedByMs;
    }

    @Override
    public void take(StoredAttempt stored) {
        if (stored.decision() == Decision.INVALID) {
            return;
        }
        if (!wasSurelyInReach(stored)) {
            hasOther = true;
        } else if (found == null || stored.stampMs() <= stampMs) {
            found = stored;
        }
    }

    @Override
    public boolean isDone() {
        return found != null && found.stampMs() > stampMs && neededTimeMs() != null;
    }

    /** The event time without which the void would miss its click now, or might take another; or null. */
    @Nullable
    Long neededTimeMs() {
        return found != null && (hasOther || found.stampMs() <= storedByMs - HORIZON_MS)
                ? Long.valueOf(found.attempt().eventTimeMs())
                : null;
    }

    /** If so, storing the void might void a click that it never reached. */
    boolean isInDoubt() {
        return found == null && (hasOther || storedByMs > stampMs + VOID_WAIT_MS);
    }

    /** An attempt that is not older than the void may have been sent again. Then only its event time tells of its first stamp. */
    private boolean wasSurelyInReach(StoredAttempt stored) {
        Attempt attempt = stored.attempt();
        boolean wasOrdinary = attempt.backfill() == null || ResentRows.isMadeBackfill(attempt);
        long latestMs = wasOrdinary
                ? Math.min(stored.stampMs(), attempt.eventTimeMs() + MAX_AGE_MS)
                : attempt.eventTimeMs() - MAX_AHEAD_MS;
        return stored.stampMs() < stampMs
                || (attempt.eventTimeMs() - MAX_AHEAD_MS >= fromMs() && latestMs <= stampMs + VOID_WAIT_MS);
    }
}
