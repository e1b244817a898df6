package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.TestLog;
import clickledger.cluster.net.Duty;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults aimed at a replica that only stores, and at those that it relies on. Even seeds take a click shard, and odd ones a ledger shard. */
@ParameterizedClass
@MethodSource("seeds")
class StoringReplicaFaultTest {
    private final FaultSchedule schedule;
    private final World world;
    private final ShardId shard;
    private SimulatedMember storing;

    StoringReplicaFaultTest(long seed) {
        schedule = new FaultSchedule(seed, Setup.small(16, false, 200), UnaryOperator.identity());
        world = schedule.world();
        shard = seed % 2 == 0 ? ShardId.click(0) : ShardId.ledger(0);
    }

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("storing.seeds", 2));
    }

    @BeforeEach
    void letOneCopyACheckpoint() {
        sendAndCheckpoint();
        await(() -> !with(Duty.STORING).isEmpty());
        world.scheduler().runFor(60_000);
        storing = with(Duty.STORING).getFirst();
        long index = sendAndCheckpoint();
        await(() -> storing.disk().checkpoint().index() >= index);
    }

    @Test
    void oneThatGetsNoAnswersAboutCheckpointsMakesItsOwn() {
        world.network().silenceBulkLaneOf(storing.node().id());
        long index = sendAndCheckpoint();

        await(() -> storing.disk().checkpoint().index() >= index);

        world.network().heal();
        schedule.audit(schedule.sealAll());
    }

    @Test
    void bothThatComputeLoseTheirDisksInTurn() {
        for (SimulatedMember computing : with(Duty.COMPUTING)) {
            SimulatedNode node = computing.node();
            node.mount(node.newDisk(), node.configDisk());
            send();
            node.start();
            await(() -> DiskFaults.isHealthy(node)
                    && world.groups().stream().allMatch(group -> group.countsOnlyOnPresent(node)));
        }

        schedule.audit(schedule.sealAll());
    }

    @Test
    void allItsFilesHaveRottedWhenItIsNeeded() {
        List<String> paths = storing.disk()
                .checkpointedFiles()
                .map(file -> shard + "/files/" + file.name())
                .toList();
        assertThat(paths).isNotEmpty();
        storing.node().expectDamageAt(paths);
        paths.forEach(storing.node().dataDisk()::flipBit);
        SimulatedNode lost =
                with(Duty.COMPUTING).get(world.scheduler().random().nextInt(2)).node();
        lost.kill();

        long index = sendAndCheckpoint();
        await(() -> storing.disk().isWhole() && storing.disk().checkpoint().index() >= index);

        lost.start();
        schedule.audit(schedule.sealAll());
    }

    @Test
    void aDiskAtItsReserveKeepsNoSpareLogFiles() throws IOException {
        SimulatedNode node = storing.node();
        node.setDiskLow(true);
        world.scheduler().runFor(10_000);

        assertThat(node.dataDisk().paths(shard + "/log/log_.*"))
                .hasSameSizeAs(TestLog.segmentsInUse(new LogFolder(node.dataDisk(), shard + "/log")));
    }

    private long sendAndCheckpoint() {
        send();
        return new Inspector(world).ask(shard, new SaveCheckpoint()).index();
    }

    private void send() {
        for (int i = 0; i < 10; i++) {
            schedule.sendVerdicts(2);
            schedule.sendThenSkip(8, 60_000);
        }
        world.scheduler().runFor(3000);
    }

    private List<SimulatedMember> with(Duty duty) {
        return world.group(shard).members().stream()
                .filter(member -> member.duty() == duty)
                .toList();
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.scheduler().runUntil(condition, 300_000)).isTrue();
    }
}
