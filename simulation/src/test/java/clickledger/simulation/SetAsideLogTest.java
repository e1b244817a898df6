package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.model.Attempt;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two disks of three are gone, and the third has confirmed clicks only in a log that it can't believe. */
class SetAsideLogTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final Setup setup = Setup.small(1024, false, 0);
    private final World world = new World(scheduler, setup.spec(), 3, Product.compared(setup.replicas()));
    private final Timekeeper time = new Timekeeper(world);
    private final Writers writers = new Writers(world);
    private final Inspector inspector = new Inspector(world);
    private final SimulatedNode survivor = world.node(2);

    @BeforeEach
    void storeClicksOnBothSidesOfACheckpoint() {
        world.serveNodeRequests(new ModelRecount(world, new ArchiveRows()));
        // The shards go back to their checkpoints.
        scheduler.demandOnly(EnumSet.complementOf(
                EnumSet.of(Invariant.ONE_HISTORY, Invariant.REPLICAS_AGREE, Invariant.READS_ARE_FRESH)));
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
        write("a");
        world.spec().initialMap().allShards().forEach(shard -> inspector.ask(shard, new SaveCheckpoint()));
        scheduler.runFor(2000);
        write("b");
    }

    @Test
    void theClicksOfAnOldLogAreBilled() throws IOException {
        SimulatedDisk old = survivor.dataDisk().copy();
        scheduler.runFor(3000);
        survivor.promises().putBackDisk(old);

        assertThat(billedAfterTheLoss()).isEqualTo(20);
    }

    @Test
    void soAreThoseOfADamagedLog() throws IOException {
        survivor.crash();
        survivor.expectDamage();
        survivor.dataDisk().flipBit("click-0/log/raft-meta");

        assertThat(billedAfterTheLoss()).isEqualTo(20);
    }

    @Test
    void aLogWhoseRowsAreHiddenByDamageIsListedWithThatReason() throws IOException {
        survivor.crash();
        survivor.expectDamage();
        SimulatedDisk disk = survivor.dataDisk();
        disk.flipBit("click-0/log/raft-meta");
        disk.paths("click-0/log/log_.*").stream()
                .filter(segment -> disk.sizeBytes(segment) > 0)
                .forEach(segment -> disk.flipBit(segment, 20, 0));

        goOnWithoutTheOthers();

        assertThat(new SetAsideOperator(world).list()).singleElement().satisfies(item -> {
            assertThat(item.rows()).isZero();
            assertThat(item.problem()).contains("fails its checksums, and may hide rows");
        });
    }

    private void goOnWithoutTheOthers() throws IOException {
        for (SimulatedNode lost : List.of(world.node(1), world.node(3))) {
            lost.mount(lost.newDisk(), lost.configDisk());
        }
        world.nodes().forEach(SimulatedNode::start);
        await(() -> survivor.dataDisk().exists("click-0/log.retired"));
        for (SimulatedNode node : world.nodes()) {
            node.dataDisk().replace("lost-disks-are-gone", new byte[0]);
        }
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
        scheduler.runFor(5000);
    }

    private long billedAfterTheLoss() throws IOException {
        goOnWithoutTheOthers();
        SetAsideOperator operator = new SetAsideOperator(world);
        assertThat(operator.list()).hasSize(1);
        operator.resendAll();
        int day = world.spec().firstPeriod();
        time.advanceTo(world.spec().calendar().cutMs(day));
        return inspector
                .await(ShardId.CONTROL, new GetPeriod(day), status -> status.seal() != null)
                .seal()
                .clicks();
    }

    private void write(String prefix) {
        writers.sendAttempts(IntStream.range(0, 10)
                .mapToObj(id -> new Attempt(prefix + id, 1, 1, time.nowMs(), 1000, null))
                .toList());
        await(writers::allAnswered);
        scheduler.runFor(1000);
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS)).isTrue();
    }
}
