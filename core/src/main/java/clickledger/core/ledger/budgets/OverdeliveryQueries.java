package clickledger.core.ledger.budgets;

import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.budgets.BudgetRequests.LaterOverdelivery;
import clickledger.core.ledger.budgets.BudgetRequests.OverdeliveryTally;
import clickledger.core.ledger.budgets.BudgetRequests.PeriodOverdelivery;
import clickledger.core.ledger.budgets.BudgetRequests.ReadLaterOverdelivery;
import clickledger.core.ledger.budgets.BudgetRequests.TallyOverdelivery;
import clickledger.core.ledger.budgets.BudgetStatement.Table;
import clickledger.core.ledger.read.View;
import clickledger.core.ledger.store.Row;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Sums of overdelivery lines. An open period has those that it would have if nothing more came. They wait for the disk. */
public final class OverdeliveryQueries {
    private OverdeliveryQueries() {}

    /** Sums about {@code stepSize} entries, before it lets others in. */
    public static OverdeliveryTally tally(View view, BudgetBasis ledger, TallyOverdelivery read, int stepSize) {
        int period = read.period();
        if (period <= ledger.closedThrough()) {
            return new OverdeliveryTally(
                    ledger.statements().stream()
                            .filter(statement -> statement.period() == period)
                            .map(statement -> sum(statement, read.afterAdvertiserId() + 1, Long.MAX_VALUE, _ -> true))
                            .findAny()
                            .orElse(null),
                    null);
        }
        View.Moment moment = view.moment(read.watermarkMs());
        Unclosed through = new Unclosed(ledger, moment, period, Long.MAX_VALUE);
        if (through.changes.isEmpty()) {
            return new OverdeliveryTally(null, null);
        }
        Unclosed before = new Unclosed(ledger, moment, period - 1, Long.MAX_VALUE);
        ChangeCursor campaigns = through.changes.open(Kind.CAMPAIGN, 0);
        BigInteger micros = BigInteger.ZERO;
        long last = read.afterAdvertiserId();
        for (long id = campaigns.advertiserAfter(last); id != ChangeCursor.NONE; id = campaigns.advertiserAfter(id)) {
            if (through.work + before.work >= stepSize) {
                return new OverdeliveryTally(micros, last);
            }
            micros = micros.add(through.sum(id, _ -> true)).subtract(before.sum(id, _ -> true));
            last = id;
        }
        return new OverdeliveryTally(micros, null);
    }

    public static LaterOverdelivery later(View view, BudgetBasis ledger, ReadLaterOverdelivery read) {
        long advertiserId = read.advertiserId();
        int day = read.day();
        List<PeriodOverdelivery> sums = new ArrayList<>();
        if (ledger.changes().open(Kind.CAMPAIGN, 0).idAfter(advertiserId, ChangeCursor.NONE) == ChangeCursor.NONE) {
            return new LaterOverdelivery(sums);
        }
        // A day's bill follows from the windows and the changes before its end, so only periods that have such can
        // change it.
        long endMs = ledger.changes().calendars().values().stream()
                .mapToLong(zone -> zone.startMs(day + 1))
                .max()
                .orElseThrow();
        int lastPeriod = view.runs(run -> run.firstMinute() * Row.MINUTE_MS < endMs).stream()
                .mapToInt(run -> run.summary().lastPeriod())
                .reduce(ledger.periods().firstUncutPeriod(endMs), Math::max);
        IntPredicate isTheDay = other -> other == day;
        for (BudgetStatement statement : ledger.statements()) {
            if (statement.period() > day && statement.period() <= lastPeriod) {
                sums.add(new PeriodOverdelivery(
                        statement.period(), sum(statement, advertiserId, advertiserId, isTheDay)));
            }
        }
        View.Moment moment = view.moment(read.watermarkMs());
        BigInteger before = BigInteger.ZERO;
        for (int period = ledger.closedThrough() + 1; period <= lastPeriod; period++) {
            BigInteger through = new Unclosed(ledger, moment, period, endMs).sum(advertiserId, isTheDay);
            sums.add(new PeriodOverdelivery(period, through.subtract(before)));
            before = through;
        }
        sums.removeIf(sum -> sum.period() <= day || sum.micros().signum() == 0);
        return new LaterOverdelivery(sums);
    }

    private static BigInteger sum(
            BudgetStatement statement, long firstAdvertiserId, long lastAdvertiserId, IntPredicate days) {
        BigInteger micros = BigInteger.ZERO;
        KeyedCursor rows = statement.open(Table.CAMPAIGN_DAYS);
        for (boolean more = rows.seek(firstAdvertiserId, 0, KeyedCursor.FIRST);
                more && rows.advertiserId() <= lastAdvertiserId;
                more = rows.next()) {
            if (days.test((int) rows.order())) {
                micros = micros.add(CampaignDay.at(rows).overdelivery().micros());
            }
        }
        return micros;
    }

    /** The lines of all open periods through one, as if they were closed as one. */
    private static final class Unclosed {
        final ChangeView changes;
        long work;
        private final boolean isEmpty;
        private final CampaignMeter meter;
        private final CampaignBilling billing;

        /** It is right for the days that end by {@code endMs}. */
        Unclosed(BudgetBasis ledger, View.Moment moment, int period, long endMs) {
            int closedThrough = ledger.closedThrough();
            isEmpty = period <= closedThrough;
            long knownMs = Math.max(moment.watermarkMs(), ledger.periods().cutMs(closedThrough));
            changes = ledger.changes().before(Math.min(knownMs, ledger.periods().cutMs(period)));
            meter = new CampaignMeter(
                    ledger.runs().stream()
                            .filter(run -> run.summary().firstPeriod() <= period)
                            .toList(),
                    entry -> {
                        work++;
                        return entry.period > closedThrough
                                && entry.period <= period
                                && entry.publish <= moment.publish();
                    },
                    endMs,
                    changes,
                    ledger.closedChanges(),
                    ledger.mostHeld());
            billing = new CampaignBilling(ledger.periods(), ledger.statements(), changes);
        }

        BigInteger sum(long advertiserId, IntPredicate days) {
            BigInteger[] micros = {BigInteger.ZERO};
            work += CampaignBilling.WORK;
            if (!isEmpty) {
                meter.measure(advertiserId, _ -> {}, costs -> {
                    work += CampaignBilling.WORK;
                    for (CampaignDay day : billing.bill(costs, costs.firstDay()).days()) {
                        if (days.test(day.day())) {
                            micros[0] = micros[0].add(day.overdelivery().micros());
                        }
                    }
                });
            }
            return micros[0];
        }
    }
}
