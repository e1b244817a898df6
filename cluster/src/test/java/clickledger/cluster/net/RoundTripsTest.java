package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.Member;
import clickledger.cluster.net.RoundTrips.Trip;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundTripsTest {
    private static final Member FAR = new Member(5, "", "", "c");
    private static final List<Integer> ALL = List.of(1, 2, 3, 4, 5);

    private final RoundTrips trips = new RoundTrips(1);

    @Test
    void neitherJitterNorQueuesChangeWhatANodeTells() {
        for (int seed = 0; seed < 100; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            RoundTrips own = new RoundTrips(1);
            int distanceMs = random.nextInt(10, 200);
            List<Trip> settled = List.of();
            for (int beat = 0; beat < 5000; beat++) {
                own.answered(FAR, distanceMs + random.nextInt(random.nextInt(3) == 0 ? 1000 : 12));
                settled = beat <= 64 ? own.own(List.of(FAR)) : settled;
                assertThat(own.own(List.of(FAR))).as("seed %d", seed).isEqualTo(settled);
            }
            assertThat(settled.getFirst().ms()).isBetween((long) distanceMs, distanceMs + 3L);
        }
    }

    @Test
    void aLastingRiseIsToldWithinAMinuteAndAFallAtOnce() {
        answer(FAR, 60, 100);
        answer(FAR, 130, 60);
        assertThat(trips.own(List.of(FAR))).containsExactly(new Trip(5, 60));
        answer(FAR, 130, 68);
        assertThat(trips.own(List.of(FAR))).containsExactly(new Trip(5, 130));
        assertThat(trips.leastMs(5)).isEqualTo(60);

        answer(FAR, 1, 1);
        assertThat(trips.own(List.of(FAR))).isEmpty();
    }

    @Test
    void aDetourLengthensAWritesWayAtOnceAndMovesNoLead() {
        Member leader = new Member(3, "", "", "b");
        placeTwoTwoAndOne();
        answer(leader, 10, 100);
        trips.rerouted(3);
        answer(leader, 600, 1);
        answer(leader, 130, 1);
        assertThat(trips.recentMs(3)).isEqualTo(130);
        assertThat(trips.own(List.of(leader))).containsExactly(new Trip(3, 10, 120));
        trips.heard(1, List.of(new Trip(3, 10, 120), new Trip(4, 10, 120), new Trip(5, 60)));
        trips.heard(3, List.of(new Trip(1, 10, 120), new Trip(2, 10, 120), new Trip(5, 70)));
        assertThat(trips.writeWayMs(3, ALL, _ -> true)).isEqualTo(130 + 70);
        assertThat(trips.writeWayMs(3, ALL, node -> node != 4)).isEqualTo(130 + 130);
        assertThat(trips.nearestToMajority(ALL, _ -> true, _ -> true)).containsExactly(1, 2, 3, 4);

        trips.rerouted(3);
        answer(leader, 10, 1);
        assertThat(trips.own(List.of(leader))).containsExactly(new Trip(3, 10));
    }

    @Test
    void onlyALongWayIsForgotten() {
        Member near = new Member(2, "", "", "a");
        answer(near, 1, 100);
        answer(FAR, 60, 100);
        answer(near, 130, 2400);
        answer(FAR, 130, 2400);

        assertThat(trips.leastMs(2)).isEqualTo(1);
        assertThat(trips.leastMs(5)).isEqualTo(130);
    }

    @Test
    void aNodesNewMachineHasNoPast() {
        answer(FAR, 1, 100);
        answer(new Member(5, "", "", "c", 1), 60, 1);

        assertThat(trips.leastMs(5)).isEqualTo(60);
    }

    @Test
    void copiesComeFromTheOwnRegionAndOtherwiseFromAllThatAreAboutAsNear() {
        placeTwoTwoAndOne();

        assertThat(trips.nearest(List.of(5, 4, 3, 2))).containsExactly(2);
        assertThat(trips.nearest(List.of(5, 4, 3))).containsExactly(4, 3);
        assertThat(List.of(5, 4, 3, 2).stream().sorted(trips.nearestFirst())).containsExactly(2, 4, 3, 5);
    }

    @Test
    void theFarRegionLeadsOnlyForWantOfAnother() {
        placeTwoTwoAndOne();

        assertThat(trips.nearestToMajority(ALL, _ -> true, _ -> true)).containsExactly(1, 2, 3, 4);
        assertThat(trips.nearestToMajority(ALL, node -> node > 2, _ -> true))
                .contains(3, 4)
                .doesNotContain(5);
        assertThat(trips.nearestToMajority(List.of(1, 3, 5), _ -> true, node -> node == 5))
                .contains(5);
    }

    private void answer(Member node, long tookMs, int times) {
        IntStream.range(0, times).forEach(_ -> trips.answered(node, tookMs));
    }

    /** Only one end of each link has told of it. */
    private void placeTwoTwoAndOne() {
        List.of(1, 2).forEach(node -> trips.heard(node, List.of(new Trip(3, 10), new Trip(4, 11), new Trip(5, 60))));
        List.of(3, 4).forEach(node -> trips.heard(node, List.of(new Trip(5, 70))));
    }
}
