package clickledger.core.ledger.budgets;

import clickledger.core.io.Bisection;
import clickledger.core.ledger.budgets.BudgetStatement.Table;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rule of budgets. In order of days, a campaign bills the least of the day's cost, its daily limit, and what the earlier days have
 * left of its lifetime limit. Seals, pacing and reads all call this. It is fastest if campaigns come in order, and belongs to one thread.
 */
final class CampaignBilling {
    /** A campaign takes about as long to bill as this many entries to sum. */
    static final int WORK = 50;

    /**
     * @param days from the first that was asked for on
     * @param limits the changes that they rest on, newest first
     */
    record Billed(List<CampaignDay> days, CampaignTotal total, List<BudgetChange> limits) {
        int today(BillingCalendar calendar, long nowMs) {
            return calendar.periodOf(Math.max(nowMs, limits.getFirst().stampMs()));
        }

        /** Zero if the day has no row. */
        BigInteger micros(int day, Function<CampaignDay, BigInteger> figure) {
            for (CampaignDay row : days) {
                if (row.day() == day) {
                    return figure.apply(row);
                }
            }
            return BigInteger.ZERO;
        }

        CampaignStanding spendAt(BillingCalendar calendar, long nowMs) {
            BudgetChange newest = limits.getFirst();
            int today = today(calendar, nowMs);
            return new CampaignStanding(
                    newest.advertiserId(),
                    newest.id(),
                    newest.version(),
                    calendar.startMs(today + 1),
                    newest.limits().dailyMicros(),
                    newest.limits().lifetimeMicros(),
                    micros(today, CampaignDay::costMicros),
                    total.billedMicros());
        }
    }

    private final BillingCalendar periods;
    private final List<BudgetStatement> newestFirst;
    private final List<KeyedCursor> oldDays = new ArrayList<>();
    private final @Nullable KeyedCursor oldTotals;
    private final ChangeCursor campaigns;

    /** {@code earlier} are the statements of all closed periods that have budgets, oldest first. */
    CampaignBilling(BillingCalendar periods, List<BudgetStatement> earlier, ChangeView changes) {
        this.periods = periods;
        newestFirst = earlier.reversed();
        oldTotals = earlier.isEmpty() ? null : earlier.getLast().open(Table.CAMPAIGN_TOTALS);
        campaigns = changes.open(BudgetChange.Kind.CAMPAIGN, 0);
    }

    /** Works the days out anew from the first that is touched, or from {@code fromDay} if that is earlier. */
    Billed bill(DayCosts costs, int fromDay) {
        BillingCalendar calendar = costs.calendar();
        int firstDay = Math.max(costs.dayOfBirth(), Math.min(fromDay, costs.firstDay()));
        List<BudgetChange> limits =
                campaigns.since(costs.advertiserId(), costs.campaignId(), calendar.startMs(firstDay));
        Int2ObjectSortedMap<CampaignDay> old = oldDays(costs, firstDay);
        BigInteger billedBefore = billedBefore(costs);
        BigInteger earlier = billedBefore;
        for (CampaignDay day : old.values()) {
            earlier = earlier.subtract(day.billedMicros());
        }
        IntSortedSet all = new IntAVLTreeSet(old.keySet());
        all.addAll(costs.added().keySet());
        List<CampaignDay> days = new ArrayList<>(all.size());
        for (int day : all.toIntArray()) {
            days.add(billDay(costs, day, old.get(day), limits, earlier));
            earlier = earlier.add(days.getLast().billedMicros());
        }
        return new Billed(
                days, new CampaignTotal(costs.advertiserId(), costs.campaignId(), billedBefore, earlier), limits);
    }

    private static CampaignDay billDay(
            DayCosts costs, int day, @Nullable CampaignDay old, List<BudgetChange> limits, BigInteger earlier) {
        long startMs = costs.calendar().startMs(day);
        long endMs = costs.calendar().startMs(day + 1);
        long daily = 0;
        long lifetime = 0;
        int newest = (int)
                Bisection.first(0, limits.size(), at -> limits.get((int) at).stampMs() < endMs);
        for (BudgetChange change : limits.subList(newest, limits.size())) {
            daily = Math.max(daily, change.limits().dailyMicros());
            lifetime = Math.max(lifetime, change.limits().lifetimeMicros());
            if (change.stampMs() < startMs) {
                break;
            }
        }
        BigInteger costBefore = old == null ? BigInteger.ZERO : old.costMicros();
        Sum added = costs.added().get(day);
        BigInteger cost = added == null ? costBefore : costBefore.add(added.costMicros());
        BigInteger billed = daily == BudgetChange.NO_LIMIT ? cost : cost.min(BigInteger.valueOf(daily));
        if (lifetime != BudgetChange.NO_LIMIT) {
            billed = billed.min(BigInteger.valueOf(lifetime).subtract(earlier).max(BigInteger.ZERO));
        }
        return new CampaignDay(
                costs.advertiserId(),
                costs.campaignId(),
                day,
                startMs,
                endMs,
                daily,
                lifetime,
                earlier,
                cost,
                billed,
                costBefore,
                old == null ? BigInteger.ZERO : old.billedMicros());
    }

    /** The newest row of each day from one on. A statement has all of a campaign's days from its first on, and none that begins after its period. */
    private Int2ObjectSortedMap<CampaignDay> oldDays(DayCosts costs, int firstDay) {
        Int2ObjectSortedMap<CampaignDay> days = new Int2ObjectAVLTreeMap<>();
        int firstPeriod = periods.periodOf(costs.calendar().startMs(firstDay));
        long known = Long.MAX_VALUE;
        for (int age = 0;
                age < newestFirst.size() && newestFirst.get(age).period() >= firstPeriod && known > firstDay;
                age++) {
            if (age == oldDays.size()) {
                oldDays.add(newestFirst.get(age).open(Table.CAMPAIGN_DAYS));
            }
            KeyedCursor rows = oldDays.get(age);
            long end = known;
            for (rows.seek(costs.advertiserId(), costs.campaignId(), KeyedCursor.FIRST);
                    rows.isOn(costs.advertiserId(), costs.campaignId()) && rows.order() < end;
                    rows.next()) {
                known = Math.min(known, rows.order());
                if (rows.order() >= firstDay) {
                    days.put((int) rows.order(), CampaignDay.at(rows));
                }
            }
        }
        return days;
    }

    private BigInteger billedBefore(DayCosts costs) {
        return oldTotals != null
                        && oldTotals.seek(costs.advertiserId(), costs.campaignId(), 0)
                        && oldTotals.isOn(costs.advertiserId(), costs.campaignId())
                ? CampaignTotal.at(oldTotals).billedMicros()
                : BigInteger.ZERO;
    }
}
