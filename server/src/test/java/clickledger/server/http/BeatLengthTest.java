package clickledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BeatLengthTest {
    private static final Tempo ONE_SITE = Tempo.of(5, 5, 5);
    private static final Tempo REGIONS = ONE_SITE.withRoundTrip(70);

    private final BeatLength length = new BeatLength(0);
    private long nowMs;

    @Test
    void inOneSiteItIsShortOnlyWhileWritesAreQuick() {
        assertThat(beatAfter(1, 3, ONE_SITE)).isEqualTo(5);
        assertThat(beatAfter(100, 8, ONE_SITE)).isEqualTo(10);
        assertThat(beatAfter(1, 3, ONE_SITE)).isEqualTo(5);
    }

    @Test
    void distanceDoesNotStretchItButWorkDoes() {
        assertThat(beatAfter(1, 23, REGIONS)).isEqualTo(5);
        assertThat(beatAfter(1, 30, REGIONS)).isEqualTo(10);
    }

    @Test
    void itLearnsOfALongerWayWithinAMinute() {
        assertThat(beatAfter(1, 23, REGIONS)).isEqualTo(5);
        assertThat(beatAfter(61, 143, REGIONS)).isEqualTo(5);
    }

    private long beatAfter(int seconds, long tookMs, Tempo tempo) {
        for (long endMs = nowMs + seconds * 1000L; nowMs < endMs; nowMs += length.ms(tempo)) {
            length.stored(MILLISECONDS.toNanos(tookMs), tempo, MILLISECONDS.toNanos(nowMs));
        }
        return length.ms(tempo);
    }
}
