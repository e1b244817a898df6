package clickledger.core.clicks;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;

/** Seeks a valid attempt that a row of a lost history would have repeated at its stamp, or that would have repeated the row. */
final class SameClick implements IdHistory.Seeker {
    private final Attempt row;
    private final long stampMs;
    private boolean isFound;

    SameClick(Attempt row, long stampMs) {
        this.row = row;
        this.stampMs = stampMs;
    }

    @Override
    public String clickId() {
        return row.clickId();
    }

    @Override
    public long fromMs() {
        return (row.backfill() == null ? stampMs : row.eventTimeMs() - ClickRules.MAX_AHEAD_MS) - HORIZON_MS;
    }

    /** A backfill may bring a near attempt until then. */
    @Override
    public long toMs() {
        return row.eventTimeMs() + ClickRules.BACKFILL_WAIT_MS;
    }

    @Override
    public void take(StoredAttempt stored) {
        long laterByMs = stampMs - stored.stampMs();
        isFound |= stored.decision() != Decision.INVALID
                && (laterByMs >= 0
                        ? row.repeats(stored.attempt(), laterByMs)
                        : stored.attempt().repeats(row, -laterByMs));
    }

    /** Whether it has found one. */
    @Override
    public boolean isDone() {
        return isFound;
    }
}
