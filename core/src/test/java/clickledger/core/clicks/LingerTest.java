package clickledger.core.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LingerTest {
    private final Linger linger = new Linger(0);

    @Test
    void aSmallRequestLeavesAtOnceAfterAQuietTime() {
        linger.arrived(100, 40);
        assertThat(linger.dueMs()).isLessThanOrEqualTo(100);
    }

    @Test
    void smallRequestsWaitWhileMoreKeepComingButNotForEver() {
        linger.proposed(100, 0);
        linger.arrived(105, 40);
        assertThat(linger.dueMs()).isEqualTo(113);
        linger.arrived(112, 80);
        linger.arrived(119, 120);
        assertThat(linger.dueMs()).isEqualTo(125);
    }

    @Test
    void aWorthwhileEntryWaitsOnlyForTheRestOfItsBeat() {
        linger.proposed(100, 0);
        linger.arrived(103, 10_000);
        linger.arrived(104, 20_000);
        assertThat(linger.dueMs()).isEqualTo(105);
    }

    @Test
    void whatDidNotFitFollowsAtOnce() {
        linger.proposed(100, 40);
        assertThat(linger.dueMs()).isEqualTo(100);
    }
}
