package clickledger.cluster.time;

import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;

import clickledger.core.model.AttemptRows;

/**
 * How far the clicks that a node is offered pull its cluster time: to a goal that they have shown, in steps that make
 * none of them too old. An offset is a time less the monotonic clock.
 */
final class ClockCatchUp {
    /** The rest of the day is for senders whose order is not exact. */
    private static final long MAX_STEP_MS = MAX_AGE_MS - 30 * 60_000;

    /** A sender that retries this often has its turn before the next step. */
    private static final long STEP_EVERY_MS = 60_000;

    /** A leap may be this many times as long as the clicks have asked for it, since a burst soon passes. */
    private static final long LEAP_PER_WAIT = 60;

    /** Enough for any leap, and less than the time for which the client retries. */
    private static final long LONGEST_WAIT_MS = 5 * 60_000;

    /** After a leap, so that a backlog which comes in parts doesn't wait anew for each. */
    private static final long LONGEST_LATER_WAIT_MS = 30_000;

    /** The same for a few clicks, whose only proof is that no others come. */
    private static final long LONGEST_SILENCE_MS = 15 * 60_000;

    private static final long NONE = Long.MIN_VALUE;

    private final boolean local;
    private final EarlyClicks earlyClicks = new EarlyClicks();
    private final RecentClicks recent = new RecentClicks();
    private final RecentLows tenths = new RecentLows(LONGEST_WAIT_MS);

    /** The times that must stay valid. The cluster time is one, as any node may have refused a click just past it. */
    private final RecentLows keptValid = new RecentLows(STEP_EVERY_MS);

    private long goalOffsetMs = NONE;
    private long longestWaitMs = LONGEST_WAIT_MS;
    private long tenthOffsetMs = NONE;
    private boolean offered;
    private long onlyEarlySinceMs = NONE;
    private long oldestEarlyOffsetMs;

    /** @param local whether any one click sets the goal */
    ClockCatchUp(boolean local) {
        this.local = local;
    }

    /** Attempts past {@code latestMs} are rejected, and say nothing. */
    void note(AttemptRows attempts, long latestMs, long offsetMs, long elapsedMs) {
        long nowMs = elapsedMs + offsetMs;
        long oldestValidMs = nowMs;
        while (attempts.next()) {
            long timeMs = attempts.eventTimeMs();
            if (timeMs > latestMs) {
                continue;
            }
            if (!local) {
                count(attempts, timeMs > nowMs + MAX_AHEAD_MS, elapsedMs);
            } else if (timeMs >= nowMs - MAX_AGE_MS) {
                oldestValidMs = Math.min(oldestValidMs, timeMs);
                goalOffsetMs = Math.max(goalOffsetMs, timeMs - elapsedMs);
            }
        }
        if (oldestValidMs < nowMs) {
            keptValid.add(oldestValidMs, elapsedMs);
        }
    }

    /** Call it with each round of heartbeats. */
    void review(long offsetMs, long elapsedMs) {
        keptValid.add(elapsedMs + offsetMs, elapsedMs);
        if (!offered) {
            return;
        }
        offered = false;
        recent.oldestFrom(offsetMs - MAX_AGE_MS, elapsedMs)
                .ifPresent(oldestMs -> keptValid.add(elapsedMs + oldestMs, elapsedMs));
        tenthOffsetMs = recent.reachedByATenth().orElse(offsetMs);
        tenths.add(tenthOffsetMs, elapsedMs);
        tenths.stream()
                .filter(low ->
                        elapsedMs - low.sinceMs() >= waitMs(low.value() - offsetMs - MAX_AHEAD_MS, longestWaitMs))
                .forEach(low -> goalOffsetMs = Math.max(goalOffsetMs, low.value()));
        // A sender may send nothing newer while its oldest click gets retry, and so never make up a tenth.
        if (onlyEarlySinceMs != NONE
                && elapsedMs - onlyEarlySinceMs >= waitMs(oldestEarlyOffsetMs - offsetMs, LONGEST_SILENCE_MS)) {
            goalOffsetMs = Math.max(goalOffsetMs, oldestEarlyOffsetMs);
        }
    }

    /** Gives the cluster time's new offset, which is not past the wall clock's unless the old one is. */
    long step(long offsetMs, long wallOffsetMs, long elapsedMs) {
        keptValid.add(elapsedMs + offsetMs, elapsedMs);
        long goalMs = Math.min(goalOffsetMs, wallOffsetMs);
        long nextMs = Math.max(offsetMs, Math.min(goalMs, keptValid.lowest() + MAX_STEP_MS - elapsedMs));
        if (nextMs == goalMs && nextMs - offsetMs > MAX_AHEAD_MS && tenthOffsetMs <= nextMs + MAX_AHEAD_MS) {
            // The clicks that still wait were less than a tenth, and now count anew.
            clear();
            longestWaitMs = LONGEST_LATER_WAIT_MS;
        }
        return nextMs;
    }

    /** Forgets what the clicks have shown. */
    void clear() {
        earlyClicks.clear();
        recent.clear();
        tenths.clear();
        goalOffsetMs = NONE;
        longestWaitMs = LONGEST_WAIT_MS;
        offered = false;
        onlyEarlySinceMs = NONE;
    }

    private void count(AttemptRows attempt, boolean early, long elapsedMs) {
        offered = true;
        if (earlyClicks.counts(attempt, early)) {
            recent.add(attempt.eventTimeMs(), elapsedMs);
        }
        long eventOffsetMs = attempt.eventTimeMs() - elapsedMs;
        if (!early) {
            onlyEarlySinceMs = NONE;
        } else if (onlyEarlySinceMs == NONE) {
            onlyEarlySinceMs = elapsedMs;
            oldestEarlyOffsetMs = eventOffsetMs;
        } else {
            oldestEarlyOffsetMs = Math.min(oldestEarlyOffsetMs, eventOffsetMs);
        }
    }

    private static long waitMs(long leapMs, long longestMs) {
        return Math.min(leapMs / LEAP_PER_WAIT, longestMs);
    }
}
