package clickledger.recount;

import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Judges a table by source. */
final class SourceRows {
    private SourceRows() {}

    /** Each source that the table names has all its changes, and the rest has all others. */
    static void assertSumUp(List<SourceTable.Row> table, List<SourceTable.Row> changes) {
        Set<String> named = table.stream().map(SourceTable.Row::source).collect(Collectors.toSet());
        Map<List<Object>, SourceTable.Row> expected = new HashMap<>();
        for (SourceTable.Row change : changes) {
            SourceTable.Row none =
                    named.contains(change.source()) ? zero(change) : new SourceTable.Row(null, null, 0, ZERO, 0, ZERO);
            expected.compute(
                    Arrays.asList(none.source(), none.servicePeriod()),
                    (_, sum) -> plus(sum == null ? none : sum, change));
        }
        expected.values().removeIf(sum -> sum.source() != null && sum.equals(zero(sum)));
        assertThat(table).containsExactlyInAnyOrderElementsOf(expected.values());
    }

    private static SourceTable.Row zero(SourceTable.Row row) {
        return new SourceTable.Row(row.source(), row.servicePeriod(), 0, ZERO, 0, ZERO);
    }

    private static SourceTable.Row plus(SourceTable.Row sum, SourceTable.Row change) {
        return new SourceTable.Row(
                sum.source(),
                sum.servicePeriod(),
                sum.grossClicks() + change.grossClicks(),
                sum.grossMicros().add(change.grossMicros()),
                sum.voidedClicks() + change.voidedClicks(),
                sum.voidedMicros().add(change.voidedMicros()));
    }
}
