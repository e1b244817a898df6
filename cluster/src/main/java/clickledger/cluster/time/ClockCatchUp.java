package clickledger.cluster.time;

import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;

import clickledger.core.model.AttemptRows;

/**
 * How far the clicks that a node is offered pull its cluster time: to a goal that they have shown, in steps that make
 * neither them too old, nor the late clicks that wait behind them. An offset is a time less the monotonic clock.
 */
final class ClockCatchUp {
    /** How inexact a sender's order may be. */
    private static final long DISORDER_MS = 30 * 60_000;

    /** A backlog is in the order of arrival, so clicks that are this much older than its front may still follow. */
    private static final long LATE_MS = 6 * 3_600_000;

    /** How far the time may be past a backlog's front. */
    static final long MAX_STEP_MS = MAX_AGE_MS - DISORDER_MS - LATE_MS;

    /** Fewer clicks of one time are stragglers, and no backlog's front. */
    private static final int LEAST_FRONT_CLICKS = 5;

    /** Each sender makes a request this often. */
    private static final long TURN_MS = 60_000;

    /** A leap may be this many times as long as the clicks have asked for it, since a burst soon passes. */
    private static final long LEAP_PER_WAIT = 60;

    /** Enough for any leap, and less than the time for which the client retries. */
    private static final long LONGEST_WAIT_MS = 5 * 60_000;

    /** After a leap, so that a backlog which comes in parts doesn't wait anew for each. */
    private static final long LONGEST_LATER_WAIT_MS = 30_000;

    /** The same for a few clicks, whose only proof is that no others come. */
    private static final long LONGEST_SILENCE_MS = 15 * 60_000;

    /** With no click for so long nobody waits for a step, and the senders may all be away. */
    private static final long QUIET_AFTER_MS = 15_000;

    private static final long NONE = Long.MIN_VALUE;

    private final boolean local;
    private final EarlyClicks earlyClicks = new EarlyClicks();
    private final TakenClicks taken = new TakenClicks();
    private final RecentClicks recent = new RecentClicks();
    private final RecentLows tenths = new RecentLows(LONGEST_WAIT_MS);

    /** The valid clicks that are over a step behind the wall clock. */
    private final RecentClicks old = new RecentClicks();

    /** The event times that must stay valid. */
    private final RecentLows keptValid;

    /** The lowest of them since this node last saw every backlog. One that it can't see may have got no further. */
    private long lastSeenLowMs;

    private boolean seesEveryBacklog;

    /** How long the time has been held for backlogs that this node can't see. After a day it goes by those that it can. */
    private final HeldTime heldUnseen = new HeldTime();

    private boolean awaitsUnseen = true;

    private final HeldTime held = new HeldTime();

    /** Older clicks have held the time for too long, and no longer do. */
    private long awaitedFromOffsetMs = NONE;

    private long offeredAtMs;
    private long goalOffsetMs = NONE;
    private long longestWaitMs = LONGEST_WAIT_MS;
    private long tenthOffsetMs = NONE;
    private boolean offered;
    private boolean oldOffered;
    private long onlyEarlySinceMs = NONE;
    private long oldestEarlyOffsetMs;

    /** @param local whether any one click sets the goal */
    ClockCatchUp(boolean local) {
        this.local = local;
        keptValid = new RecentLows(longestUnseenMs(local));
        // A backlog from before this node's start may be of any age, but a local cluster's first click pulls at once.
        lastSeenLowMs = local ? Long.MAX_VALUE : 0;
    }

    /**
     * One turn for a sender to repeat its waiting rows, which may reach a single leader, and one to show its next. A local
     * cluster pulls from its very start, and a second turn would delay every catch-up.
     */
    static long longestUnseenMs(boolean local) {
        return (local ? 1 : 2) * TURN_MS;
    }

    /** Attempts past {@code latestMs} are rejected, and say nothing. */
    void note(AttemptRows attempts, long latestMs, long offsetMs, long elapsedMs) {
        long nowMs = elapsedMs + offsetMs;
        while (attempts.next()) {
            long timeMs = attempts.eventTimeMs();
            if (timeMs > latestMs) {
                continue;
            }
            offered = true;
            offeredAtMs = elapsedMs;
            long hash = earlyClicks.hash(attempts);
            boolean early = timeMs > nowMs + MAX_AHEAD_MS;
            if (!early && !taken.add(hash)) {
                continue;
            }
            boolean isAwaited = timeMs >= nowMs - MAX_AGE_MS && timeMs - elapsedMs >= awaitedFromOffsetMs;
            if (!early && isAwaited && timeMs < latestMs - MAX_STEP_MS) {
                old.add(timeMs, elapsedMs);
                oldOffered = true;
            }
            if (local) {
                goalOffsetMs = Math.max(goalOffsetMs, timeMs - elapsedMs);
            } else {
                count(hash, timeMs, early, elapsedMs);
            }
        }
    }

    /** Call it with each round of heartbeats. */
    void review(long offsetMs, long elapsedMs, boolean seesEveryBacklog) {
        keepValid(offsetMs, elapsedMs);
        if (seesEveryBacklog) {
            heldUnseen.clear();
            awaitsUnseen = true;
        }
        this.seesEveryBacklog = seesEveryBacklog || !awaitsUnseen;
        lastSeenLowMs = this.seesEveryBacklog ? keptValid.lowest() : Math.min(lastSeenLowMs, keptValid.lowest());
        if (!offered || local) {
            return;
        }
        offered = false;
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
        if (elapsedMs - offeredAtMs > QUIET_AFTER_MS) {
            return offsetMs;
        }
        long goalMs = Math.min(goalOffsetMs, wallOffsetMs);
        keepValid(offsetMs, elapsedMs);
        long safeMs = farthestPast(Math.min(lastSeenLowMs, keptValid.lowest()));
        long nextMs = Math.max(offsetMs, Math.min(goalMs, safeMs - elapsedMs));
        if (nextMs < goalMs && !seesEveryBacklog && heldUnseen.isTooLong(nextMs, elapsedMs)) {
            awaitsUnseen = false;
        }
        if (nextMs < goalMs && seesEveryBacklog && held.isTooLong(nextMs, elapsedMs)) {
            // Only those that hold it now, since a backlog that does gain may be a little ahead of them.
            awaitedFromOffsetMs = nextMs - MAX_STEP_MS + 2 * DISORDER_MS;
            held.clear();
        }
        if (nextMs == goalMs && nextMs - offsetMs > MAX_AHEAD_MS && tenthOffsetMs <= nextMs + MAX_AHEAD_MS) {
            // The clicks that still wait were less than a tenth, and now count anew.
            clear();
            longestWaitMs = LONGEST_LATER_WAIT_MS;
        }
        return nextMs;
    }

    /** The latest time to which a leap costs the last minute's backlogs nothing. An operator answers for any others. */
    long farthestMs(long offsetMs, long elapsedMs) {
        keepValid(offsetMs, elapsedMs);
        return farthestPast(keptValid.lowestSince(elapsedMs - TURN_MS));
    }

    /** Call it while there is no lag. */
    void caughtUp() {
        taken.clear();
        held.clear();
        heldUnseen.clear();
        awaitsUnseen = true;
        awaitedFromOffsetMs = NONE;
        if (!local) {
            clear();
        }
    }

    /** Forgets the goal that the clicks have shown. */
    void clear() {
        earlyClicks.clear();
        recent.clear();
        tenths.clear();
        goalOffsetMs = NONE;
        longestWaitMs = LONGEST_WAIT_MS;
        offered = false;
        onlyEarlySinceMs = NONE;
    }

    private void keepValid(long offsetMs, long elapsedMs) {
        // The cluster time counts as a front, since any node may have refused a click just past it.
        long oldestMs = offsetMs - LATE_MS;
        if (oldOffered) {
            oldOffered = false;
            double strays = recent.count(elapsedMs) * earlyClicks.weight() / 100.0;
            long frontMs = old.oldestCrowd(Math.max(strays, LEAST_FRONT_CLICKS), DISORDER_MS, elapsedMs)
                    .orElse(offsetMs);
            oldestMs = Math.min(
                    Math.min(frontMs, offsetMs) - LATE_MS,
                    old.oldest(strays, elapsedMs).orElse(offsetMs));
        }
        keptValid.add(elapsedMs + oldestMs, elapsedMs);
    }

    private void count(long hash, long timeMs, boolean early, long elapsedMs) {
        if (earlyClicks.counts(hash, early)) {
            recent.add(timeMs, elapsedMs);
        }
        long eventOffsetMs = timeMs - elapsedMs;
        if (!early) {
            onlyEarlySinceMs = NONE;
        } else if (onlyEarlySinceMs == NONE) {
            onlyEarlySinceMs = elapsedMs;
            oldestEarlyOffsetMs = eventOffsetMs;
        } else {
            oldestEarlyOffsetMs = Math.min(oldestEarlyOffsetMs, eventOffsetMs);
        }
    }

    private static long farthestPast(long keptValidMs) {
        return keptValidMs + MAX_AGE_MS - DISORDER_MS;
    }

    private static long waitMs(long leapMs, long longestMs) {
        return Math.min(leapMs / LEAP_PER_WAIT, longestMs);
    }
}
