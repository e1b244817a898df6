package clickledger.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ItemLimitTest {
    private static final int MAX = 128_000;
    private static final long MS = 1_000_000;

    private final ItemLimit limit = new ItemLimit(MAX);
    private long nowNs;

    /** One answer each 10 ms. */
    private void answer(int forMs, int itemsPerSecond, int delayMs) {
        for (int i = 0; i < forMs / 10; i++) {
            nowNs += 10 * MS;
            limit.answered(itemsPerSecond / 100, nowNs - delayMs * MS, nowNs);
        }
    }

    @Test
    void aStandingQueueCutsItToWhatTheShardDoesInTheTargetTimeUntilTheQueueIsGone() {
        answer(3_000, 50_000, 2_000);
        assertThat(limit.items()).isBetween(20_000, 21_000);

        answer(12_000, 50_000, 10);
        assertThat(limit.items()).isEqualTo(MAX);
    }

    @Test
    void anElectionAndItsBacklogLeaveItAlone() {
        for (int phaseMs = 10; phaseMs <= 1_000; phaseMs += 10) {
            answer(1_000 + phaseMs, 50_000, 10);
            nowNs += 1_500 * MS;
            answer(300, 250_000, 1_000);
            assertThat(limit.items()).isEqualTo(MAX);
        }
    }

    @Test
    void aSlowNetworkCannotShrinkItToNothing() {
        answer(10_000, 100, 900);
        assertThat(limit.items()).isEqualTo(4_000);
    }
}
