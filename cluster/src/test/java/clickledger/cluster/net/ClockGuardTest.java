package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockGuardTest {
    private static final List<Integer> THREE = List.of(1, 2, 3);

    private long wallMs = 1_000_000;
    private long elapsedMs = 0;
    private final ClockGuard guard = new ClockGuard(1, () -> Instant.ofEpochMilli(wallMs), () -> elapsedMs);

    @Test
    void needsAMajorityWithinTwoSeconds() {
        assertThat(guard.trustedNowMs(THREE)).isEmpty();
        guard.heard(2, wallMs + 2001, elapsedMs);
        assertThat(guard.trustedNowMs(THREE)).isEmpty();
        guard.heard(3, wallMs - 2000, elapsedMs);
        assertThat(guard.trustedNowMs(THREE)).hasValue(wallMs);
        assertThat(guard.trustedNowMs(List.of(1, 2, 3, 4, 5))).isEmpty();
    }

    @Test
    void noticesAJumpBeforeTheNextHeartbeat() {
        guard.heard(2, wallMs, elapsedMs);
        wallMs += 86_400_000;
        assertThat(guard.trustedNowMs(THREE)).isEmpty();
        wallMs -= 2 * 86_400_000;
        assertThat(guard.trustedNowMs(THREE)).isEmpty();
    }

    @Test
    void ignoresOldAndSlowReadings() {
        guard.heard(2, wallMs, elapsedMs);
        wallMs += 16_000;
        elapsedMs += 16_000;
        assertThat(guard.trustedNowMs(THREE)).isEmpty();
        guard.heard(2, wallMs, elapsedMs - 2500);
        assertThat(guard.trustedNowMs(THREE)).isEmpty();
    }
}
