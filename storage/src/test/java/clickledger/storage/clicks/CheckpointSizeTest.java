package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.testkit.KnownIssue;
import org.junit.jupiter.api.Test;

/** A checkpoint goes in one message of at most 128 MiB, and a hand-over takes one of at most 48. */
class CheckpointSizeTest {
    private static final int MEASURED_SEGMENTS = 50;
    private static final int INDEXED_DAYS = 62;
    private static final long HAND_OVER_BYTES = 48 << 20;

    /** One shard has all of 2.2 billion attempts, and a backup ends a segment every 90 s. */
    @Test
    void aFullSizeClusterCanGrow() {
        assertThat(bytesWithSegmentsADay(2200 + 960)).isLessThan(HAND_OVER_BYTES);
    }

    @Test
    @KnownIssue(failsWith = "the checkpoint with a backup every 5 s")
    void alsoWithVeryFrequentBackups() {
        assertThat(bytesWithSegmentsADay(17_280))
                .as("the checkpoint with a backup every 5 s")
                .isLessThan(HAND_OVER_BYTES);
    }

    /** It measures what a segment adds on its own day, and on each later one. */
    private static long bytesWithSegmentsADay(long segments) {
        LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 100));
        long emptyBytes = checkpointBytes(shard);
        for (int segment = 0; segment < MEASURED_SEGMENTS; segment++) {
            shard.store(new Attempt("c" + segment, 1, 1, LoneShard.START_MS, 1, null));
            shard.call(new SaveCheckpoint());
        }
        long ofOpenDay = checkpointBytes(shard) - emptyBytes;
        shard.advanceTo(LoneShard.START_MS + 3 * DAY_MS);
        shard.settle();
        long ofClosedDay = checkpointBytes(shard) - emptyBytes;
        return segments * (ofOpenDay + INDEXED_DAYS * ofClosedDay) / MEASURED_SEGMENTS;
    }

    private static long checkpointBytes(LoneShard shard) {
        shard.call(new SaveCheckpoint());
        shard.settle();
        return Wire.pack(shard.checkpoint).length;
    }
}
