package clickledger.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerEntryTest {
    /** An advertiser of the second of two ledger shards. Advertiser 0 is in the first. */
    private static final long SECOND_SHARDS = 14;

    private static final ClusterSpec FIRST = new ClusterSpec(
            "aaaaaaaa-0",
            0,
            true,
            BillingCalendar.of(ZoneOffset.UTC, 0, 0),
            "USD",
            2,
            1,
            2,
            ClusterSpec.Salting.HOT,
            42,
            8000);

    private static final ClusterSpec SECOND = FIRST.restoredAs("bbbbbbbb-0", List.of(10L, 20L));
    private static final ClusterSpec THIRD = SECOND.restoredAs("cccccccc-0", List.of(15L, 20L));

    @Test
    void anEntryKeepsItsIdThroughEveryRestoreThatHasIt() {
        assertThat(List.of(FIRST, SECOND, THIRD))
                .allMatch(spec -> idOf(0, 10, spec).equals("0-7-1-3"));
        assertThat(List.of(FIRST, SECOND, THIRD))
                .allMatch(spec -> idOf(SECOND_SHARDS, 20, spec).equals(SECOND_SHARDS + "-7-1-3"));
        assertThat(idOf(0, 15, THIRD)).isEqualTo(idOf(0, 15, SECOND)).isEqualTo("0-7-1-3-bbbbbbbb");
    }

    @Test
    void eachClusterHasItsOwnIdsForWhatFollowsItsSnapshot() {
        assertThat(List.of(idOf(0, 16, FIRST), idOf(0, 16, SECOND), idOf(0, 16, THIRD)))
                .containsExactly("0-7-1-3", "0-7-1-3-bbbbbbbb", "0-7-1-3-cccccccc");
        assertThat(idOf(SECOND_SHARDS, 21, THIRD)).endsWith("-cccccccc");
        assertThat(idOf(0, 11, SECOND.grownTo(SECOND.initialMap()))).endsWith("-bbbbbbbb");
    }

    private static String idOf(long advertiserId, long publish, ClusterSpec spec) {
        return new LedgerEntry(advertiserId, 7, 60_000, 3, Reason.LATE, Amounts.ZERO, Amounts.ZERO, 0, publish, 0, 0)
                .entryId(spec);
    }
}
