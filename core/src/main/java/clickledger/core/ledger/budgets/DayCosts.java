package clickledger.core.ledger.budgets;

import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.jspecify.annotations.Nullable;

/** What some entries add to each day of one campaign, and the first day that they or its changes touch. */
final class DayCosts {
    private final long advertiserId;
    private final long campaignId;
    private final long firstStampMs;
    private final BillingCalendar calendar;

    /** Nearly always of a day or two, and pacing holds a million of these. */
    private final Int2ObjectMap<Sum> added = new Int2ObjectArrayMap<>();

    private int firstDay = Integer.MAX_VALUE;

    /** The sum of the day that was added to last, and that day's borders. */
    private @Nullable Sum recent;

    private long recentFromMs;
    private long recentEndMs;

    /** Any of the campaign's changes will do. */
    DayCosts(BudgetChange campaign, BillingCalendar calendar) {
        advertiserId = campaign.advertiserId();
        campaignId = campaign.id();
        firstStampMs = campaign.firstStampMs();
        this.calendar = calendar;
    }

    /** A window is under no budget unless the campaign existed before its minute began. */
    void add(Row entry) {
        long startMs = entry.windowStartMs();
        if (firstStampMs >= startMs) {
            return;
        }
        if (recent == null || startMs < recentFromMs || startMs >= recentEndMs) {
            int day = calendar.periodOf(startMs);
            recentFromMs = calendar.startMs(day);
            recentEndMs = calendar.startMs(day + 1);
            recent = sumOf(day);
        }
        recent.add(entry);
    }

    void addAll(DayCosts other) {
        other.added.forEach((day, sum) -> sumOf(day).add(sum));
        touch(other.firstDay);
    }

    void touch(int day) {
        firstDay = Math.min(firstDay, day);
    }

    boolean isTouched() {
        return firstDay != Integer.MAX_VALUE;
    }

    long advertiserId() {
        return advertiserId;
    }

    long campaignId() {
        return campaignId;
    }

    BillingCalendar calendar() {
        return calendar;
    }

    int firstDay() {
        return firstDay;
    }

    int dayOfBirth() {
        return calendar.periodOf(firstStampMs);
    }

    Int2ObjectMap<Sum> added() {
        return added;
    }

    private Sum sumOf(int day) {
        touch(day);
        return added.computeIfAbsent(day, _ -> new Sum());
    }
}
