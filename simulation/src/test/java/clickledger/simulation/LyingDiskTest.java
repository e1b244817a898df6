package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.model.Attempt;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Node;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All nodes stop just after a click is confirmed, and one disk drops it though it had said that it was synced, with its mark. */
class LyingDiskTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final Setup setup = Setup.small(1024, false, 0);
    private final World world = new World(scheduler, setup.spec(), 3, Product.compared(setup.replicas()));
    private final Timekeeper time = new Timekeeper(world);
    private final Writers writers = new Writers(world);
    private final Inspector inspector = new Inspector(world);

    @ParameterizedTest
    @CsvSource({"1, 2, 3", "2, 1, 3", "1, 3, 2", "3, 1, 2", "2, 3, 1", "3, 2, 1"})
    void theClickIsBilledThoughTheOtherHolderStartsLast(int liarId, int holderId, int behindId) {
        Node liar = world.node(liarId);
        Node behind = world.node(behindId);
        world.serveNodeRequests(new ModelRecount(world, new ArchiveRows()));
        scheduler.demandOnly(EnumSet.complementOf(
                EnumSet.of(Invariant.ONE_HISTORY, Invariant.REPLICAS_AGREE, Invariant.READS_ARE_FRESH)));
        await(() -> world.nodes().stream().allMatch(Node::ready));
        world.network().isolate(behind);
        write("before");
        SimulatedDisk keptData = liar.dataDisk().copy();
        SimulatedDisk keptConfig = liar.configDisk().copy();
        write("dropped");

        assertThat(liar.promises().putBackMachine(keptData, keptConfig, false)).isTrue();
        world.nodes().forEach(Node::crash);
        world.network().heal();
        liar.expectDamage();
        liar.start();
        behind.start();
        write("after");
        await(() -> liar.ready() && behind.ready());
        world.node(holderId).start();
        await(() -> world.nodes().stream().allMatch(Node::ready));
        scheduler.runFor(5000);
        new SetAsideOperator(world).resendAll();

        int day = world.spec().firstPeriod();
        time.advanceTo(world.spec().calendar().cutMs(day));
        assertThat(inspector
                        .await(ShardId.CONTROL, new GetPeriod(day), status -> status.seal() != null)
                        .seal()
                        .clicks())
                .isEqualTo(3);
    }

    private void write(String id) {
        writers.sendAttempts(List.of(new Attempt(id, 1, 1, time.nowMs(), 1000, null)));
        await(writers::allAnswered);
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS)).isTrue();
    }
}
