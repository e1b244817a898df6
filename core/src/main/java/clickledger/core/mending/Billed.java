package clickledger.core.mending;

import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;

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

    long firstStampMs() {
        return startMs - ClickRules.MAX_AHEAD_MS;
    }

    String name() {
        return BillingCalendar.name(period);
    }
}
