package clickledger.simulation;

import clickledger.core.ledger.Amounts;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import clickledger.testkit.CountingModel;
import clickledger.testkit.CountingModel.Change;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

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
        for (ArchiveRows.Row row : rows) {
            ItemStatus status = row.item() instanceof Attempt attempt
                    ? model.add(attempt, row.stampMs())
                    : model.add((Verdict) row.item(), row.stampMs());
            judged.add(new Judged(row.item(), row.stampMs(), status));
        }
        return new Truth(judged, model.changes());
    }

    static Amounts delta(Change change) {
        BigInteger cost = BigInteger.valueOf(change.click().costMicros());
        return switch (change.kind()) {
            case ON_TIME, LATE -> new Amounts(1, 0, cost);
            case VOID -> new Amounts(-1, 1, cost.negate());
            case REINSTATE -> new Amounts(1, -1, cost);
        };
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
