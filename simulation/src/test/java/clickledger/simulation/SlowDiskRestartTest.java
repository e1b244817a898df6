package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskRestartTest {
    /** The leader reads the entries that its followers lack, and meanwhile probes them more often than a read ends. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void clicksAreConfirmedThoughTheLogsEndUnevenly(long seed) {
        Setup setup = Setup.small(16, false, 0);
        Scheduler scheduler = new Scheduler(seed);
        World world = new World(scheduler, setup.spec(), 3, setup.soundReplicas());
        new Faults(world).awaitRecovery();
        long nowMs = new Timekeeper(world).nowMs();
        Writers writers = new Writers(world);

        world.nodes().forEach(world.network()::isolate);
        for (int i = 0; i < 30; i++) {
            writers.sendAttempts(List.of(new Attempt("c" + i, 1, 1, nowMs, 1000, null)));
        }
        scheduler.runFor(550);
        world.nodes().forEach(SimulatedNode::kill);
        scheduler.runFor(5000);
        world.network().heal();
        scheduler.runFor(5000);
        world.nodes().forEach(node -> {
            node.setDiskDelay(600);
            node.start();
        });

        assertThat(scheduler.runUntil(writers::allAnswered, 120_000)).isTrue();
    }
}
