package clickledger.core.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.SourcePosition;
import clickledger.core.ledger.shard.LedgerCommand.Gather;
import clickledger.core.ledger.shard.LedgerCommand.SourcedBatch;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which batches a ledger shard takes. Each here has one byte of rows. */
class PositionsTest {
    private final ClusterSpec spec = spec();
    private Positions positions = new Positions(spec, Positions.Saved.initial(spec));

    @Test
    void aResentBatchIsNotTakenAgainEvenAfterARestart() {
        assertThat(List.of(takes(1, 10), takes(2, 20), takes(3, 20))).containsOnly(true);
        assertThat(List.of(takes(1, 10), takes(2, 20), takes(3, 20))).containsOnly(false);

        positions.publish();
        positions = new Positions(spec, positions.save());

        assertThat(List.of(takes(1, 10), takes(2, 20), takes(3, 20))).containsOnly(false);
        assertThat(takes(5, 50)).as("after a gap").isFalse();
    }

    @Test
    void anOldNumberIsTakenOnceIfItIsNewerThanAllBefore() {
        assertThat(List.of(takes(1, 10), takes(2, 20), takes(3, 30))).containsOnly(true);

        assertThat(takes(2, 30)).isFalse();
        assertThat(takes(2, 31)).isTrue();
        assertThat(takes(2, 31)).isFalse();
        assertThat(positions.source(ShardId.click(0))).isEqualTo(new SourcePosition(2, 31, 2));
        assertThat(takes(3, 31)).isTrue();
    }

    @Test
    void aStandInWithNoTimeDoesNotMakeOldBatchesNew() {
        assertThat(List.of(takes(1, 10), takes(2, 0))).containsOnly(true);

        assertThat(takes(1, 10)).isFalse();
    }

    private boolean takes(long number, long throughMs) {
        long before = positions.appliedBytes();
        DeltaBatch batch = new DeltaBatch(number, throughMs, number, new byte[1]);
        positions.apply(new Gather(List.of(new SourcedBatch(0, batch, null)), false, true));
        return positions.appliedBytes() > before;
    }

    private static ClusterSpec spec() {
        BillingCalendar calendar = BillingCalendar.of(ZoneOffset.UTC, 0, 0);
        return new ClusterSpec("test", 0, true, calendar, "USD", 2, 1, 3, ClusterSpec.Salting.HOT, 42, 8000);
    }
}
