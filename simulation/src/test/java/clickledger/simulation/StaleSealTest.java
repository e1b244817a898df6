package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.HostReport;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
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
import org.junit.jupiter.api.Test;

/** A click shard passes a day's cut again while the control shard still has the seal of a history that is lost. */
class StaleSealTest {
    private final Scheduler scheduler = new Scheduler(0);
    private final Setup setup = Setup.small(1024, false, 0);
    private final World world = new World(scheduler, setup.spec(), 3, Product.compared(setup.replicas()));

    @Test
    void soundReplicasReportNoMendAgainstASealThatIsWithdrawn() throws IOException {
        world.serveNodeRequests(new ModelRecount(world, new ArchiveRows()));
        world.trustEveryDisk();
        scheduler.demandOnly(EnumSet.complementOf(
                EnumSet.of(Invariant.ONE_HISTORY, Invariant.REPLICAS_AGREE, Invariant.READS_ARE_FRESH)));
        Timekeeper time = new Timekeeper(world);
        Writers writers = new Writers(world);
        Inspector inspector = new Inspector(world);
        int day = world.spec().firstPeriod();
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
        writers.sendAttempts(List.of(new Attempt("c", 1, 1, time.nowMs(), 1000, null)));
        await(writers::allAnswered);

        loseInTheClickShard(() -> {
            writers.sendVerdicts(List.of(new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, null, "ann")));
            await(writers::allAnswered);
            time.advanceTo(world.spec().calendar().cutMs(day));
            inspector.await(ShardId.CONTROL, new GetPeriod(day), status -> status.seal() != null);
        });
        time.advanceTo(time.nowMs() + 1);
        scheduler.runFor(10_000);
        time.advanceTo(world.spec().calendar().cutMs(day + 1));
        inspector.await(ShardId.CONTROL, new GetPeriod(day + 1), status -> status.seal() != null);

        assertThat(inspector.ask(ShardId.CONTROL, new GetPeriod(day)).seal().clicks())
                .as("the clicks of the new seal, which lacks the void")
                .isOne();
        assertThat(world.nodes().stream().flatMap(node -> node.report().mends().stream()))
                .filteredOn(mend -> mend.kind().equals("decision"))
                .extracting(HostReport.Mended::lastDetail)
                .isEmpty();
    }

    /** Node 3 misses it, node 1 loses its disk, and node 2 forgets it in the click shard alone. */
    private void loseInTheClickShard(Runnable losing) throws IOException {
        SimulatedNode emptied = world.node(1);
        SimulatedNode forgetful = world.node(2);
        scheduler.runFor(2000);
        world.network().isolate(world.node(3));
        SimulatedDisk oldData = forgetful.dataDisk().copy();
        SimulatedDisk oldConfig = forgetful.configDisk().copy();
        SimulatedDisk earlyMarks = emptied.configDisk().copy();
        losing.run();
        scheduler.runFor(2000);
        SimulatedDisk data = forgetful.dataDisk().copy();
        for (String path : data.paths(ShardId.click(0) + "/.*")) {
            data.delete(path);
        }
        for (String path : oldData.paths(ShardId.click(0) + "/.*")) {
            data.replace(path, oldData.peek(path));
        }
        world.network().heal();
        world.network().isolate(emptied);
        emptied.mount(emptied.newDisk(), earlyMarks);
        assertThat(forgetful.promises().putBackMachine(data, oldConfig, false)).isTrue();
        forgetful.expectDamage();
        forgetful.start();
        await(() -> forgetful.ready() && world.node(3).ready());
        scheduler.runFor(5000);
        emptied.start();
        world.network().heal();
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS)).isTrue();
    }
}
