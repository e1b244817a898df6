package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.PeriodReads;
import clickledger.core.ledger.PeriodReads.Bills;
import clickledger.core.ledger.PeriodReads.Tally;
import clickledger.core.ledger.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares running totals, and the changes after a seal, with the model's. */
record BillingChecks(TestShard shard, LedgerModel model) {
    /** Whatever happens between its steps, it has the figures of its start. */
    void tally(int period, int top, Runnable betweenSteps) {
        Map<Long, Amounts> billed = billedTo(period);
        Map<Long, Amounts> before = billedTo(period - 1);
        List<Bills> all = Stream.concat(billed.keySet().stream(), before.keySet().stream())
                .distinct()
                .sorted()
                .map(id -> new Bills(id, billed.getOrDefault(id, Amounts.ZERO), before.getOrDefault(id, Amounts.ZERO)))
                .sorted(Comparator.comparing(bills -> bills.changeMicros().abs().negate()))
                .toList();
        Tally expected = new Tally(
                shard.status().watermarkMs(),
                billed.values().stream().reduce(Amounts.ZERO, Amounts::plus),
                before.values().stream().reduce(Amounts.ZERO, Amounts::plus),
                all.stream()
                        .filter(bills -> bills.changeMicros().signum() > 0)
                        .limit(top)
                        .toList(),
                all.stream()
                        .filter(bills -> bills.changeMicros().signum() < 0)
                        .limit(top)
                        .toList(),
                null);
        assertThat(shard.tally(period, top, betweenSteps)).isEqualTo(expected);
    }

    void laterChanges(long advertiserId, Long adId, int day) {
        Amounts billed = Amounts.ZERO;
        Map<Integer, Map<Reason, Amounts>> later = new TreeMap<>();
        for (LedgerEntry entry : model.entries) {
            if (entry.advertiserId() != advertiserId
                    || (adId != null && entry.adId() != adId)
                    || shard.spec().calendar().periodOf(entry.windowStartMs()) != day) {
                continue;
            }
            if (entry.billingPeriod() == day) {
                billed = billed.plus(entry.delta());
            } else {
                later.computeIfAbsent(entry.billingPeriod(), _ -> new TreeMap<>())
                        .merge(entry.reason(), entry.delta(), Amounts::plus);
            }
        }
        List<PeriodReads.LaterChange> changes = new ArrayList<>();
        later.forEach((period, sums) ->
                sums.forEach((reason, sum) -> changes.add(new PeriodReads.LaterChange(period, reason, sum))));
        assertThat(shard.call(new PeriodReads.ReadLaterChanges(advertiserId, adId, day)))
                .isEqualTo(new PeriodReads.LaterChanges(shard.status().watermarkMs(), billed, changes));
    }

    private Map<Long, Amounts> billedTo(int period) {
        return LedgerModel.sumBy(
                model.entries.stream()
                        .filter(entry -> entry.billingPeriod() == period)
                        .toList(),
                LedgerEntry::advertiserId);
    }
}
