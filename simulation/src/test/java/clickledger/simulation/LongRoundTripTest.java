package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster whose nodes are far apart is slow, but serves. */
class LongRoundTripTest {
    @Test
    void aClickIsConfirmedOverARoundTripOf200Ms() {
        assertConfirmsOver(200);
    }

    @Test
    void alsoOverOneOf800Ms() {
        assertConfirmsOver(800);
    }

    private static void assertConfirmsOver(int roundTripMs) {
        Setup setup = Setup.small(16, false, 0);
        World world = new World(new Scheduler(1), setup.spec(), 3, setup.soundReplicas());
        new Faults(world).awaitRecovery();
        long nowMs = new Timekeeper(world).nowMs();
        Writers writers = new Writers(world);

        world.network().lengthen(roundTripMs / 2);
        world.nodes().forEach(node -> {
            node.crash();
            node.start();
        });
        writers.sendAttempts(List.of(new Attempt("c", 1, 1, nowMs, 1000, null)));

        assertThat(world.scheduler().runUntil(() -> !writers.confirmed.isEmpty(), 120_000))
                .as("a click is confirmed within two minutes")
                .isTrue();
        assertThat(world.scheduler().runUntil(() -> world.nodes().stream().allMatch(SimulatedNode::ready), 120_000))
                .as("every node gets ready")
                .isTrue();

        world.group(ShardId.click(0)).leaders().getFirst().node().crash();
        writers.sendAttempts(List.of(new Attempt("d", 1, 1, nowMs, 1000, null)));
        assertThat(world.scheduler().runUntil(() -> writers.confirmed.size() == 2, 30_000))
                .as("the survivors confirm a click")
                .isTrue();
    }
}
