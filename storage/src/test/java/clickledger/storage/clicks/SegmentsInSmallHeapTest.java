package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Segments are as large as the heap allows, whatever {@code segment.rows} says. */
class SegmentsInSmallHeapTest {
    @Test
    void longRowsRollASegmentAtItsShareOfTheBudget() {
        LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1_000_000));
        String source = "s".repeat(128);

        for (int first = 0; first < 60_000; first += 10_000) {
            shard.store(IntStream.range(first, first + 10_000)
                    .mapToObj(id -> new Attempt("c" + id, 17, 1, LoneShard.START_MS, 1, source))
                    .toArray(Attempt[]::new));
        }

        assertThat(shard.netClicks()).isEqualTo(60_000);
        assertThat(shard.files().list())
                .as("10 MB of rows, with 8 MiB for segments")
                .filteredOn(name -> name.endsWith(".parquet"))
                .hasSizeGreaterThanOrEqualTo(2);
    }
}
