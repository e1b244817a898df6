package clickledger.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.AvoidedNodes.Kind;
import clickledger.cluster.net.AvoidedNodes.Why;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowMinorityTest {
    private static final Why SLOW = new Why(Kind.SLOW, "slow");
    private static final Why DRAINING = new Why(Kind.DRAINING, "drained");

    @Test
    void slowNodesThatAskAtOnceSettleOnAsManyAsFitInAMinority() {
        for (int seed = 0; seed < 2000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int nodes = 1 + random.nextInt(12);
            int down = random.nextInt(nodes);
            int drained = random.nextInt(nodes - down) / 2;
            Minority minority = new Minority(nodes, down);
            Map<Integer, Why> wishes = new HashMap<>();
            IntStream.range(0, drained).forEach(node -> wishes.put(nodes - down - node, DRAINING));
            List<Integer> slow = IntStream.rangeClosed(1, nodes - down - drained)
                    .filter(_ -> random.nextBoolean())
                    .boxed()
                    .toList();
            int room = Math.clamp((nodes - 1) / 2 - down - drained, 0, slow.size());

            for (int exchange = 0; exchange < 4; exchange++) {
                Map<Integer, Why> heard = Map.copyOf(wishes);
                for (int node : slow) {
                    Map<Integer, Why> others = new HashMap<>(heard);
                    boolean asks = minority.mayAsk(node, SLOW, others.remove(node) != null, others);
                    wishes.compute(node, (_, _) -> asks ? SLOW : null);
                }
                assertThat(minority.grant(wishes)).as("seed %d", seed).hasSize(drained + room);
                if (exchange >= 2) {
                    assertThat(wishes).as("seed %d", seed).isEqualTo(heard).isEqualTo(minority.grant(wishes));
                }
            }
        }
    }

    @Test
    void aNewcomerTakesNobodysPlace() {
        assertThat(new Minority(3, 0).mayAsk(1, SLOW, false, Map.of(3, SLOW))).isFalse();
    }
}
