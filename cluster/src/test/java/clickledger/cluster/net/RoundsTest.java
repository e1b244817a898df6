package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundsTest {
    private static final Set<Integer> FELLOWS = Set.of(2, 3, 500);

    private final Rounds rounds = new Rounds(1);

    @Test
    void aSmallClusterHearsEveryRound() {
        for (int round = 0; round < 5; round++) {
            assertThat(rounds.next(peers(13), Set.of())).isEqualTo(peers(13));
        }
        assertThat(rounds.next(List.of(), Set.of())).isEmpty();
    }

    @Test
    void aLargeClusterCostsNoMoreAndLeavesNobodyOut() {
        List<Integer> peers = peers(1000);
        Set<Integer> reached = new HashSet<>();
        for (int round = 0; round < Math.ceilDiv(peers.size() - FELLOWS.size(), Rounds.OTHERS_A_ROUND); round++) {
            List<Integer> chosen = rounds.next(peers, FELLOWS);
            assertThat(chosen).containsAll(FELLOWS).hasSize(FELLOWS.size() + Rounds.OTHERS_A_ROUND);
            reached.addAll(chosen);
        }
        assertThat(reached).containsExactlyInAnyOrderElementsOf(peers);
    }

    @Test
    void aNodeIsIncludedOutOfTurnOnceAndOnlyIfItIsAMember() {
        rounds.include(900);
        rounds.include(1001);
        assertThat(rounds.next(peers(1000), FELLOWS)).contains(900).doesNotContain(1001);
        assertThat(rounds.next(peers(1000), FELLOWS)).doesNotContain(900);
    }

    private static List<Integer> peers(int nodes) {
        return IntStream.rangeClosed(2, nodes).boxed().toList();
    }
}
