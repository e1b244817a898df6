package clickledger.core.mending;

import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;

/** Tells what is billed to one period. */
record Billed(int period, long startMs, long endMs, long previousCutMs, long cutMs) {
    static Billed to(int period, BillingCalendar calendar) {
        return new Billed(
                period,
                calendar.startMs(period),
                calendar.startMs(period + 1),
                calendar.cutMs(period - 1),
                calendar.cutMs(period));
    }

    boolean has(long stampMs, long eventTimeMs) {
        return stampMs < cutMs && eventTimeMs < endMs && (eventTimeMs >= startMs || stampMs >= previousCutMs);
    }

    boolean hasEveryValidAttemptOf(SegmentInfo segment) {
        return segment.firstStampMs() >= previousCutMs && segment.lastStampMs() + ClickRules.MAX_AHEAD_MS < endMs;
    }

    /** The clock may leap during a check. Rows and histories that have expired would then look like faults. */
    void requireKeptAt(long stampMs) {
        if (stampMs - ClickRules.VERDICT_REACH_MS >= startMs) {
            throw new Refusal(Refusal.Code.CONFLICT, name() + " has become too old to be checked");
        }
    }

    long firstStampMs() {
        return startMs - ClickRules.MAX_AHEAD_MS;
    }

    String name() {
        return BillingCalendar.name(period);
    }
}
