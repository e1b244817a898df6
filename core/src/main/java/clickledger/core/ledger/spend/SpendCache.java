package clickledger.core.ledger.spend;

import clickledger.core.ledger.PublishMark;
import clickledger.core.ledger.SpendReads.ReadSpend;
import clickledger.core.ledger.SpendReads.Spend;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.read.View;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Refusal;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The days whose spend a leader has been asked for. Only reads fill it, so it costs nothing while nobody asks, and any of it
 * may be dropped at any time. Safe for any thread.
 */
public final class SpendCache {
    private static final long KEPT_MS = 600_000;

    /** A day that is unread for this long gives up its room to any other. */
    private static final long FOLLOWED_MS = 10_000;

    private final BillingCalendar calendar;
    private final int mostAds;
    private final int stepRows;
    private final Map<Integer, Held> days = new ConcurrentSkipListMap<>();

    private record Held(DaySpend spend, long readAtMs) {}

    public SpendCache(BillingCalendar calendar, int mostAds, int stepRows) {
        this.calendar = calendar;
        this.mostAds = mostAds;
        this.stepRows = stepRows;
    }

    /** Sums one step of what is new in the view, and gives a page if that was all. Not for the loop. */
    public synchronized Spend read(View view, ReadSpend request, long nowMs) {
        view.require(Objects.requireNonNullElse(
                request.seen(), new PublishMark(request.after().publish() - 1, 0)));
        int day = request.day();
        // It is taken out meanwhile, so that a step that fails leaves no half-made sums.
        Held held = days.remove(day);
        DaySpend spend = held != null ? held.spend() : new DaySpend(TimeRange.ofPeriod(calendar, day));
        int room = mostAds
                - days.values().stream().mapToInt(other -> other.spend().ads()).sum();
        boolean isSummed = spend.advance(view, stepRows, room);
        if (spend.ads() > 0 || !isSummed || held != null) {
            days.put(day, new Held(spend, nowMs));
        }
        if (isSummed) {
            return spend.page(request.after(), request.limit());
        }
        if (spend.ads() > room) {
            makeRoomFor(day, nowMs);
        }
        return Spend.UNFINISHED;
    }

    /** It never waits for a read. */
    public void forgetUnread(long nowMs) {
        days.values().removeIf(held -> nowMs - held.readAtMs() > KEPT_MS);
    }

    /** A later day comes first, so that no report on the past takes today's totals from the ad server. */
    private void makeRoomFor(int day, long nowMs) {
        days.remove(days.entrySet().stream()
                .filter(other ->
                        other.getKey() < day || nowMs - other.getValue().readAtMs() > FOLLOWED_MS)
                .findFirst()
                .orElseThrow(
                        () -> new Refusal(
                                Refusal.Code.OVERLOADED,
                                "no room for the spend of " + BillingCalendar.name(day) + ": a ledger shard holds "
                                        + mostAds
                                        + " ads over all days that are being read; read fewer days at once, or raise memory.heap"))
                .getKey());
    }
}
