package clickledger.simulation;

import clickledger.core.ledger.Amounts;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.testkit.BudgetModel;
import clickledger.testkit.CountingModel;
import clickledger.testkit.CountingModel.Change;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the simple model of the rules makes of one click shard's archived rows. */
record Truth(List<Judged> rows, List<Change> changes) {
    record Judged(Object item, long stampMs, ItemStatus status) {}

    record Window(long advertiserId, long adId, long startMs) {
        static Window of(Change change) {
            return new Window(change.click().advertiserId(), change.click().adId(), change.windowStartMs());
        }
    }

    static Truth of(BillingCalendar calendar, List<ArchiveRows.Row> rows) {
        CountingModel model = new CountingModel(calendar);
        List<Judged> judged = new ArrayList<>();
        rows.forEach(row -> judged.add(judge(model, row)));
        return new Truth(judged, model.changes());
    }

    /** Takes the rows that each shard stored, and judges them all as one shard would have. So it knows nothing of what is inherited. */
    static List<Truth> ofAll(BillingCalendar calendar, List<List<ArchiveRows.Row>> stored) {
        record Placed(int shard, ArchiveRows.Row row) {}
        List<Truth> truths = Stream.generate(() -> new Truth(new ArrayList<>(), new ArrayList<>()))
                .limit(stored.size())
                .toList();
        CountingModel model = new CountingModel(calendar);
        IntStream.range(0, stored.size())
                .boxed()
                .flatMap(shard -> stored.get(shard).stream().map(row -> new Placed(shard, row)))
                .sorted(Comparator.comparingLong(placed -> placed.row().stampMs()))
                .forEach(placed -> truths.get(placed.shard()).add(model, placed.row()));
        return truths;
    }

    static Truth joined(List<Truth> truths) {
        return new Truth(
                truths.stream().flatMap(truth -> truth.rows().stream()).toList(),
                truths.stream().flatMap(truth -> truth.changes().stream()).toList());
    }

    private void add(CountingModel model, ArchiveRows.Row row) {
        int before = model.changes().size();
        rows.add(judge(model, row));
        changes.addAll(model.changes().subList(before, model.changes().size()));
    }

    private static Judged judge(CountingModel model, ArchiveRows.Row row) {
        ItemStatus status = row.item() instanceof Attempt attempt
                ? model.add(attempt, row.stampMs())
                : model.add((FraudVerdict) row.item(), row.stampMs());
        return new Judged(row.item(), row.stampMs(), status);
    }

    static Amounts delta(Change change) {
        BigInteger cost = BigInteger.valueOf(change.click().costMicros());
        return switch (change.kind()) {
            case ON_TIME, LATE -> new Amounts(1, 0, cost);
            case VOID -> new Amounts(-1, 1, cost.negate());
            case REINSTATE -> new Amounts(1, -1, cost);
        };
    }

    /** Of the changes that are billed through a period. */
    static List<BudgetModel.Cost> costs(List<Truth> truths, int period) {
        return joined(truths).changes().stream()
                .filter(change -> change.billingPeriod() <= period)
                .map(change -> new BudgetModel.Cost(
                        change.click().advertiserId(),
                        change.click().adId(),
                        change.windowStartMs(),
                        delta(change).costMicros()))
                .toList();
    }

    static Amounts sum(Collection<Change> changes) {
        return changes.stream().map(Truth::delta).reduce(Amounts.ZERO, Amounts::plus);
    }

    /** Without the keys whose changes cancel. */
    static <K> Map<K, Amounts> sumBy(Collection<Change> changes, Function<Change, K> key) {
        Map<K, Amounts> sums = new LinkedHashMap<>();
        changes.forEach(change -> sums.merge(key.apply(change), delta(change), Amounts::plus));
        sums.values().removeIf(Amounts.ZERO::equals);
        return sums;
    }
}
