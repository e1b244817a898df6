package clickledger.cluster.files;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FetchPaceTest {
    private static final long SEGMENT_BYTES = 33_000_000;

    private final FetchPace pace = new FetchPace();

    @Test
    void rareFilesComeSlowlyAndFrequentOnesInAThirdOfTheirInterval() {
        assertThat(pace.bytesPerSecond(SEGMENT_BYTES, 0)).isEqualTo(FetchPace.SLOWEST_BYTES_PER_SECOND);
        assertThat(pace.bytesPerSecond(SEGMENT_BYTES, 20_000)).isEqualTo(FetchPace.SLOWEST_BYTES_PER_SECOND);
        assertThat(pace.bytesPerSecond(SEGMENT_BYTES, 21_000)).isEqualTo(3 * SEGMENT_BYTES);
    }

    @Test
    void aSmallFileNeitherWaitsNorHurriesTheNext() {
        assertThat(pace.bytesPerSecond(50_000, 0)).isEqualTo(Long.MAX_VALUE);
        assertThat(pace.bytesPerSecond(2_000_000, 0))
                .as("the segment for which a hand-over waits")
                .isEqualTo(Long.MAX_VALUE);
        assertThat(pace.bytesPerSecond(SEGMENT_BYTES, 1)).isEqualTo(FetchPace.SLOWEST_BYTES_PER_SECOND);
    }

    @Test
    void aBacklogIsSoonFetchedAtFullSpeed() {
        long nowMs = 0;
        for (int file = 0; file < 100; file++) {
            nowMs += SEGMENT_BYTES * 1000 / pace.bytesPerSecond(SEGMENT_BYTES, nowMs);
        }
        assertThat(nowMs).isLessThan(5000);
    }
}
