package clickledger.core.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LingerTest {
    private final Linger linger = new Linger(0);

    @Test
    void messagesThatComeOneAtATimeLeaveAtOnce() {
        for (long nowMs = 100; nowMs < 200; nowMs += 4) {
            linger.arrived(nowMs, 30);
            assertThat(linger.dueMs(true, nowMs)).isEqualTo(nowMs);
        }
    }

    @Test
    void anEntryWaitsForTheRestOfItsBeatButNotForEver() {
        beatsOfThreeUntil(200);

        linger.arrived(200, 30);
        linger.arrived(201, 30);
        assertThat(linger.dueMs(true, 200)).isEqualTo(202);
        linger.arrived(201, 30);
        assertThat(linger.dueMs(true, 200)).isEqualTo(200);
    }

    @Test
    void largeMessagesAreWaitedForLonger() {
        beatsOfThreeUntil(200);

        linger.arrived(200, 5000);
        linger.arrived(203, 5000);
        assertThat(linger.dueMs(true, 200)).isEqualTo(204);
    }

    @Test
    void oneChanceMeetingMakesNobodyWait() {
        for (long nowMs : new long[] {100, 104, 108, 108, 112}) {
            linger.arrived(nowMs, 30);
        }
        assertThat(linger.dueMs(true, 112)).isEqualTo(112);
    }

    @Test
    void aMessageLeavesAtOnceAfterALull() {
        beatsOfThreeUntil(200);

        linger.arrived(400, 30);
        assertThat(linger.dueMs(true, 400)).isEqualTo(400);
    }

    @Test
    void verdictsAndTicksWaitOnlyForClicksThatAreExpected() {
        assertThat(linger.dueMs(false, 0)).isLessThanOrEqualTo(0);

        beatsOfThreeUntil(200);
        assertThat(linger.dueMs(false, 196)).isEqualTo(207);
    }

    private void beatsOfThreeUntil(long endMs) {
        for (long nowMs = 100; nowMs < endMs; nowMs += 5) {
            linger.arrived(nowMs, 30);
            linger.arrived(nowMs, 30);
            linger.arrived(nowMs + 1, 30);
        }
    }
}
