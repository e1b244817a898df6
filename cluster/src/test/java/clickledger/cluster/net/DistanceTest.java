package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DistanceTest {
    private final Distance distance = new Distance(5000);

    /** An election timer that was set then would run for twice the pause. */
    @Test
    void aPauseAmidManyCallsMakesNoNodeFarAway() {
        answer(300);
        assertThat(distance.allowanceMs()).isEqualTo(200);

        answer(3_600_000);

        assertThat(distance.allowanceMs()).isEqualTo(200);
    }

    private void answer(long roundTripMs) {
        for (int i = 0; i < 20; i++) {
            distance.answered(2, roundTripMs);
        }
    }
}
