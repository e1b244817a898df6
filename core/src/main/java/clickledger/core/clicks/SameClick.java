package clickledger.core.clicks;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;

/**
 * Seeks a valid attempt that a row of a lost history would have repeated at its stamp, or that would have repeated the row.
 *
 * <p>That can't always be told: a row that was sent again has lost its first stamp, and a duplicate that was left out may have linked
 * two attempts which are up to two horizons apart. A longer chain has such a link, so the sender of the rows holds back what follows one.
 */
final class SameClick implements IdHistory.Seeker {
    /** How far apart the event times of two such attempts can be. */
    private static final long DOUBT_MS = 3 * HORIZON_MS;

    private final Attempt row;
    private final long stampMs;
    private boolean isFound;
    private boolean mayBeFound;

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
        return (row.backfill() == null ? stampMs : row.eventTimeMs() - ClickRules.MAX_AHEAD_MS) - 2 * HORIZON_MS;
    }

    /** The row's own copy, or that of another row with its id, is stored until then. */
    @Override
    public long toMs() {
        return row.eventTimeMs() + ClickRules.BACKFILL_WAIT_MS + DOUBT_MS;
    }

    @Override
    public void take(StoredAttempt stored) {
        if (stored.decision() == Decision.INVALID) {
            return;
        }
        Attempt other = stored.attempt();
        if (row.backfill() == null && stored.stampMs() >= stampMs && ResentRows.isMadeBackfill(other)) {
            // Two stamps at which one event time is valid are within the horizon.
            note(other, ClickRules.validity(other.eventTimeMs(), false, stampMs) == ItemStatus.ACCEPTED);
        } else {
            compare(other, stored.stampMs());
        }
    }

    /** Takes a row with its id that is before it in the lost history, and is about to be stored. */
    void follow(SameClick earlier) {
        compare(earlier.row, earlier.stampMs);
    }

    /** Whether it has found one. */
    @Override
    public boolean isDone() {
        return isFound;
    }

    /** If so, storing the row might bill one click twice, or merge two. */
    boolean isInDoubt() {
        return mayBeFound && !isFound;
    }

    private void compare(Attempt other, long otherStampMs) {
        long laterByMs = stampMs - otherStampMs;
        note(other, laterByMs >= 0 ? row.repeats(other, laterByMs) : other.repeats(row, -laterByMs));
    }

    private void note(Attempt other, boolean isSame) {
        long apartMs = Math.abs(row.eventTimeMs() - other.eventTimeMs());
        isFound |= isSame || apartMs == 0;
        mayBeFound |= apartMs <= DOUBT_MS;
    }
}
