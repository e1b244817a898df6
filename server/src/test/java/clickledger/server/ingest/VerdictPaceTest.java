package clickledger.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.server.http.Problem;
import org.junit.jupiter.api.Test;

class VerdictPaceTest {
    private static final long MS = 1_000_000;
    private static final int REQUEST_VOIDS = 100;

    private final VerdictPace pace = new VerdictPace();

    /** One click in a hundred is voided, in order. Only half of the 600 clicks of each millisecond are stored. */
    @Test
    void voidsThatAreOfferedTwiceAsFastAsTheirClicksAreStoredStayBesideThem() {
        long voids = 0;
        long mostAhead = 0;
        for (long ms = 1; ms <= 60_000; ms++) {
            long ripeVoids = 3 * ms;
            if (voids + REQUEST_VOIDS <= 6 * ms && admits("fraud", 300 * ms, ms)) {
                voids += REQUEST_VOIDS;
                pace.answered("fraud", Math.clamp(voids - ripeVoids, 0, REQUEST_VOIDS));
                mostAhead = Math.max(mostAhead, voids - ripeVoids);
            }
        }

        assertThat(mostAhead).isLessThanOrEqualTo(15 * REQUEST_VOIDS);
        assertThat(voids).isGreaterThan(179_000);
    }

    @Test
    void burstsInWhichAFewVoidsWaitAreNotHeldBack() {
        for (long ms = 1_000; ms <= 60_000; ms += 1_000) {
            for (int request = 0; request < 30; request++) {
                assertThat(admits("fraud", 300 * ms, ms)).isTrue();
                pace.answered("fraud", 10);
            }
        }
    }

    @Test
    void onlyTheTokenThatIsAheadIsHeldBackAndNeverForLong() {
        pace.answered("ahead", 10_000);
        pace.answered("beside", 0);

        assertThat(admits("ahead", 0, 0)).isTrue();
        assertThat(admits("ahead", 0, 999)).isFalse();
        assertThat(admits("beside", 0, 999)).isTrue();
        assertThat(admits("beside", 0, 999)).isTrue();
        assertThat(admits("ahead", 0, 1_000)).isTrue();
    }

    private boolean admits(String token, long storedClicks, long nowMs) {
        try {
            pace.admit(token, storedClicks, nowMs * MS);
            return true;
        } catch (Problem refused) {
            assertThat(refused.status()).isEqualTo(429);
            return false;
        }
    }
}
