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

    /** Each source that the table names has all its changes, unless it is partial. The rest and those have all others. */
    static void assertSumUp(List<SourceTable.Row> table, Set<String> partial, List<SourceTable.Row> changes) {
        Set<String> whole = table.stream()
                .map(SourceTable.Row::source)
                .filter(source -> !partial.contains(source))
                .collect(Collectors.toSet());
        assertThat(table)
                .map(row -> Arrays.asList(row.source(), row.servicePeriod()))
                .doesNotHaveDuplicates();
        assertThat(table).noneMatch(row -> row.source() != null && row.equals(zero(row)));
        assertThat(sums(whole, table)).isEqualTo(sums(whole, changes));
    }

    private static Map<List<Object>, SourceTable.Row> sums(Set<String> named, List<SourceTable.Row> changes) {
        Map<List<Object>, SourceTable.Row> expected = new HashMap<>();
        for (SourceTable.Row change : changes) {
            SourceTable.Row none =
                    named.contains(change.source()) ? zero(change) : new SourceTable.Row(null, null, 0, ZERO, 0, ZERO);
            expected.compute(
                    Arrays.asList(none.source(), none.servicePeriod()),
                    (_, sum) -> plus(sum == null ? none : sum, change));
        }
        expected.values().removeIf(sum -> sum.source() != null && sum.equals(zero(sum)));
        return expected;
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
