package clickledger.storage.clicks;

import static clickledger.core.clicks.ItemStatus.ACCEPTED;
import static clickledger.core.clicks.ItemStatus.DUPLICATE;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.Samples.click;
import static clickledger.storage.clicks.Samples.coldClicks;
import static clickledger.storage.clicks.Samples.retractionOf;
import static clickledger.storage.clicks.Samples.voidOf;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.ClusterSpec;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy follower that copies the leader's checkpoints. The ledger is away, so every batch must survive the copying. */
class ShortcutTest {
    private static final int CLICKS_PER_STEP = 2900;

    private final LoneShard leader = LoneShard.onManualClock();
    private final LoneShard follower = leader.newFollower();
    private int steps;

    @BeforeEach
    void runUntilTheFollowerCopies() {
        leader.ledgers.forEach(ledger -> ledger.away = true);
        run(40);
        assertThat(follower.status().adoptedCheckpoints()).isPositive();
    }

    @Test
    void anElectedFollowerKnowsEveryIdVerdictAndBatch() {
        step();
        assertThat(follower.status().counters().clicks()).isLessThan((long) steps * CLICKS_PER_STEP);
        assertTakesOver();
    }

    @Test
    void aRestartContinuesFromTheCopiedCheckpoint() {
        assertThat(follower.checkpoint.index()).isGreaterThan(leader.log.size() * 3L / 4);
        follower.restart();
        assertTakesOver();
    }

    @Test
    void aSilentLeaderMakesTheFollowerApplyWhatItHolds() {
        step();
        follower.loop().holdBackground(true);
        follower.loop().run(600);
        assertThat(follower.status().counters()).isEqualTo(leader.status().counters());
        follower.loop().holdBackground(false);
        assertTakesOver();
    }

    @Test
    void aCopyThatEndsAfterTheElectionIsDropped() {
        follower.loop().holdBackground(true);
        run(5);
        long adopted = follower.status().adoptedCheckpoints();
        follower.lead(true);
        follower.loop().holdBackground(false);
        follower.loop().run(0);
        assertThat(follower.status().adoptedCheckpoints()).isEqualTo(adopted);
        assertTakesOver();
    }

    @Test
    void aFollowerThatReplaysASlowLogQuicklyHoldsNothingBack() {
        LoneShard slow = new LoneShard(LoneShard.spec(false, "UTC", ClusterSpec.Salting.HOT, 1000));
        LoneShard replaying = slow.newFollower();
        for (int minute = 1; minute <= 40; minute++) {
            slow.wallClockMs = OptionalLong.of(START_MS + minute * 60_000L);
            slow.store(coldClicks(minute + "-", CLICKS_PER_STEP));
            replaying.replicate();
            assertThat(replaying.status().counters()).isEqualTo(slow.status().counters());
            replaying.loop().run(70);
        }
    }

    private void run(int count) {
        for (int i = 0; i < count; i++) {
            step();
            follower.loop().run(70);
        }
    }

    private void step() {
        leader.store(coldClicks(steps + "-", CLICKS_PER_STEP));
        leader.store(voidOf("v", steps + "-0", null), voidOf("v", "awaited-" + steps, null));
        steps++;
        follower.replicate();
    }

    private void assertTakesOver() {
        follower.leader = null;
        follower.lead(true);
        assertThat(follower.status().counters()).isEqualTo(leader.status().counters());
        long unvoided = steps * (CLICKS_PER_STEP - 1L);
        assertThat(follower.netClicks()).isEqualTo(unvoided);
        for (int step = 0; step < steps; step++) {
            assertThat(follower.store(coldClicks(step + "-", 50))).containsOnly(DUPLICATE);
            assertThat(follower.store(click("awaited-" + step, START_MS))).containsOnly(ACCEPTED);
            assertThat(follower.store(retractionOf("v", step + "-0"))).containsOnly(ACCEPTED);
        }
        assertThat(follower.netClicks()).isEqualTo(unvoided + steps);
    }
}
