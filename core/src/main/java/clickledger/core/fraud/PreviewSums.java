package clickledger.core.fraud;

import clickledger.core.explain.Search.ClickSum;
import clickledger.core.fraud.RuleRequests.PeriodShare;
import clickledger.core.fraud.RuleRequests.SourceShare;
import clickledger.core.fraud.RuleRequests.Touched;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Refusal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one preview has found so far. */
final class PreviewSums {
    private static final int MAX_SOURCES = 100_000;
    private static final int SOURCES_SHOWN = 1000;

    private final BillingCalendar calendar;
    private final boolean bySource;
    private final boolean withVoidCost;
    private final SortedMap<Integer, PeriodShare> periods = new TreeMap<>();
    private final Map<@Nullable String, SourceShare> sources = new HashMap<>();

    PreviewSums(BillingCalendar calendar, boolean bySource, boolean withVoidCost) {
        this.withVoidCost = withVoidCost;
        this.calendar = calendar;
        this.bySource = bySource;
    }

    void add(ClickSum sum) {
        int period = calendar.periodOf(sum.burst().startMs()) + sum.periodsLate();
        BigInteger costMicros = BigInteger.valueOf(sum.costMicros());
        periods.merge(
                period,
                new PeriodShare(
                        period,
                        sum.clicks(),
                        costMicros,
                        sum.voidClicks(),
                        withVoidCost ? BigInteger.valueOf(sum.voidCostMicros()) : null),
                (one, other) -> new PeriodShare(
                        period,
                        one.clicks() + other.clicks(),
                        one.costMicros().add(other.costMicros()),
                        one.alreadyVoid() + other.alreadyVoid(),
                        PeriodShare.voidCostOf(List.of(one, other))));
        if (bySource && sum.clicks() > 0) {
            String source = sum.burst().source();
            sources.merge(
                    source,
                    new SourceShare(source, sum.clicks(), costMicros),
                    (one, other) -> new SourceShare(
                            source,
                            one.clicks() + other.clicks(),
                            one.costMicros().add(other.costMicros())));
            if (sources.size() > MAX_SOURCES) {
                throw new Refusal(
                        Refusal.Code.INVALID,
                        "over " + MAX_SOURCES + " sources match; narrow the rule, or don't group by source");
            }
        }
    }

    Touched touched() {
        List<SourceShare> dearest = sources.values().stream()
                .sorted(Comparator.comparing(SourceShare::costMicros)
                        .reversed()
                        .thenComparing(share -> String.valueOf(share.source())))
                .limit(SOURCES_SHOWN)
                .toList();
        return new Touched(List.copyOf(periods.values()), bySource ? dearest : null, sources.size());
    }
}
