package clickledger.bench.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilencesTest {
    private final Silences silences = new Silences(0);

    @Test
    void anOutageCountsWholeThoughANewRequestEndsIt() {
        assertThat(gapMs(90, 100)).isEqualTo(10);
        assertThat(gapMs(5_090, 5_100)).isEqualTo(10);
        assertThat(gapMs(2_000, 5_101)).isEqualTo(3_100);
        assertThat(gapMs(95, 5_102)).isEqualTo(5_000);
    }

    @Test
    void aTimeInWhichNothingWasDueIsNoGap() {
        assertThat(gapMs(9_000, 9_010)).isEqualTo(10);
        assertThat(gapMs(9_005, 9_012)).isEqualTo(5);
    }

    private long gapMs(long dueMs, long nowMs) {
        return NANOSECONDS.toMillis(silences.confirmed(MILLISECONDS.toNanos(dueMs), MILLISECONDS.toNanos(nowMs)));
    }
}
