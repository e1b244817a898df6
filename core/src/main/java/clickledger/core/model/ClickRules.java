package clickledger.core.model;

/** The time limits in the rules of counting. Every limit includes its border. */
public final class ClickRules {
    /** The version of the rules that new verdicts are stored with. A stored row keeps the meaning of its own. */
    public static final int VERSION = 2;

    public static final long WINDOW_MS = 60_000;
    public static final long MAX_AGE_MS = 86_400_000;
    public static final long MAX_BACKFILL_AGE_MS = 14 * MAX_AGE_MS;
    public static final long MAX_AHEAD_MS = 300_000;
    public static final long HORIZON_MS = MAX_AGE_MS + MAX_AHEAD_MS;

    /** How long a void waits for its click. */
    public static final long VOID_WAIT_MS = 86_400_000;

    /** After so long, no backfilled attempt is old enough for a void that waits. */
    public static final long BACKFILL_WAIT_MS = MAX_BACKFILL_AGE_MS + HORIZON_MS;

    /** For one click id, since each of its attempts is compared with them all. Concurrent requests can pass it. */
    public static final int MAX_WAITING_VOIDS = 100;

    /** How far back a void reaches to its click, and a retraction to its void. */
    public static final long VERDICT_REACH_MS = 60 * 86_400_000L;

    /** How long a verdict holds its key. */
    public static final long KEY_MEMORY_MS = 62 * 86_400_000L;

    private static final long LATE_AFTER_MS = 60_000;

    private ClickRules() {}

    /** {@code ACCEPTED} for a valid attempt, which may still prove to be a duplicate. */
    public static ItemStatus validity(long eventTimeMs, boolean backfilled, long stampMs) {
        if (eventTimeMs < stampMs - (backfilled ? MAX_BACKFILL_AGE_MS : MAX_AGE_MS)) {
            return ItemStatus.TOO_OLD;
        }
        return eventTimeMs > stampMs + MAX_AHEAD_MS ? ItemStatus.IN_FUTURE : ItemStatus.ACCEPTED;
    }

    /** Whether two event times are within the horizon of each other. */
    public static boolean areNear(long eventTimeMs, long otherMs) {
        return Math.abs(eventTimeMs - otherMs) <= HORIZON_MS;
    }

    /** Whether an ordinary attempt from this stamp on may be near enough to a void's event time to end its wait. */
    public static boolean mayStillCome(long eventTimeMs, long stampMs) {
        return stampMs - eventTimeMs <= MAX_AGE_MS + HORIZON_MS;
    }

    /** The same for a backfilled attempt. */
    public static boolean mayBeBackfilled(long eventTimeMs, long stampMs) {
        return eventTimeMs >= stampMs - BACKFILL_WAIT_MS;
    }

    public static long windowStartMs(long eventTimeMs) {
        return Math.floorDiv(eventTimeMs, WINDOW_MS) * WINDOW_MS;
    }

    public static boolean isLate(long eventTimeMs, long stampMs) {
        return stampMs > windowStartMs(eventTimeMs) + WINDOW_MS + LATE_AFTER_MS;
    }
}
