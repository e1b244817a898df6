package clickledger.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeltaRowsTest {
    private record Delta(long advertiserId, long adId, int minute, int period, int kind, long count, long costMicros) {}

    private final Random random = new Random(1);

    @Test
    void rowsOfAllLengthsComeBackFromTheMiddleOfABatch() {
        List<Delta> written = new ArrayList<>();
        ByteWriter packed = new ByteWriter(0);
        for (int i = 0; i < 50_000; i++) {
            int minute = random.nextInt(4) == 0 ? (int) ofBits(31) : 29_985_120 + random.nextInt(3000);
            int period = minute / 1440 + random.nextInt(-17, 18);
            Delta row = new Delta(ofBits(63), ofBits(63), minute, period, random.nextInt(4), ofBits(9), ofBits(63));
            written.add(row);
            DeltaRows.append(packed, row.advertiserId, row.adId, minute, period, row.kind, row.count, row.costMicros);
        }

        List<Delta> read = new ArrayList<>();
        for (DeltaRows row = new DeltaRows(packed.toArray()); row.next(); ) {
            read.add(new Delta(
                    row.advertiserId(),
                    row.adId(),
                    row.minute(),
                    row.billingPeriod(),
                    row.kind(),
                    row.count(),
                    row.costMicros()));
        }
        assertThat(read).isEqualTo(written);
    }

    private long ofBits(int most) {
        return random.nextLong() >>> (Long.SIZE - 1 - random.nextInt(most));
    }
}
