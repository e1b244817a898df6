package clickledger.cluster.life;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.life.FollowerChoice.Follower;
import clickledger.cluster.life.FollowerChoice.Health;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FollowerChoiceTest {
    private static final long LOOK_MS = 100;
    private static final Follower STORING = new Follower(3, Health.SOUND, false, false, 1);

    private final FollowerChoice choice = new FollowerChoice(0);

    @Test
    void aFollowerThatIsOutOrAvoidedIsReplacedAtOnce() {
        assertThat(choose(warm(Health.OUT, false, 0), STORING)).containsExactly(3);
        assertThat(choose(warm(Health.AVOIDED, false, 0), STORING)).containsExactly(3);
    }

    @Test
    void anAvoidedOneIsBetterThanNone() {
        assertThat(choose(warm(Health.AVOIDED, false, 0), new Follower(3, Health.OUT, false, false, 0)))
                .containsExactly(2);
    }

    @Test
    void anEqualOneTakesNothingOver() {
        assertThat(msUntilMove(warm(Health.SOUND, false, 1))).isGreaterThan(FollowerChoice.LONGEST_UNEVEN_MS);
    }

    @Test
    void aLighterNodeOrAnotherZoneTakesOverAfterAWaitThatDoubles() {
        assertThat(msUntilMove(warm(Health.SOUND, false, 2))).isEqualTo(FollowerChoice.UNEVEN_MS);
        assertThat(msUntilMove(warm(Health.SOUND, true, 0))).isEqualTo(2 * FollowerChoice.UNEVEN_MS);
    }

    private static Follower warm(Health health, boolean sharesZone, long load) {
        return new Follower(2, health, true, sharesZone, load);
    }

    private Set<Integer> choose(Follower... followers) {
        return choice.choose(List.of(followers), LOOK_MS);
    }

    private long msUntilMove(Follower present) {
        long ms = LOOK_MS;
        while (ms <= FollowerChoice.LONGEST_UNEVEN_MS
                && choose(STORING, present).contains(present.node())) {
            ms += LOOK_MS;
        }
        return ms;
    }
}
