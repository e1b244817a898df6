package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.testkit.KnownIssue;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A failover cuts a leader's last write short, and its log is then retired for read errors that pass. */
class UnreadableHistoryTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final Setup setup = Setup.small(1024, false, 0);
    private final World world = new World(scheduler, setup.spec(), 3, Product.compared(setup.replicas()));
    private final Timekeeper time = new Timekeeper(world);
    private final Writers writers = new Writers(world);
    private final SetAsideOperator operator = new SetAsideOperator(world);

    @Test
    void itIsListedOnlyUntilAReadShowsThatNothingConfirmedIsMissing() {
        SimulatedNode leader = cutAWriteShort();
        leader.crash();
        world.network().heal();
        writers.sendAttempts(attempts("later"));
        await(writers::allAnswered);
        leader.expectDamage();
        leader.dataDisk().paths("click-0/log/.*").forEach(leader.dataDisk()::makeUnreadable);
        leader.start();
        await(() -> leader.dataDisk().exists("click-0/log.dropped"));
        assertThat(operator.list()).singleElement().matches(item -> item.rows() == null);

        leader.crash();
        leader.dataDisk().mendSectors();
        leader.start();
        await(leader::ready);
        scheduler.runFor(5000);

        assertThat(operator.list()).isEmpty();
        assertThat(leader.dataDisk().paths("click-0/log.dropped/\\d+/log/raft-meta"))
                .as("the log, which is kept for its last write")
                .hasSize(1);
    }

    /** Here all lose power instead, and an operator rightly vouches for the disks of the other two. */
    @Test
    @KnownIssue(failsWith = "the list after a true word")
    void itIsNotListedAfterATrueWord() {
        SimulatedNode leader = cutAWriteShort();
        List<SimulatedNode> others = world.nodes().stream()
                .filter(other -> other.id() != leader.id())
                .toList();
        world.nodes().forEach(SimulatedNode::cutPower);
        world.network().heal();
        others.forEach(SimulatedNode::start);
        await(() -> others.stream().allMatch(SimulatedNode::isInDoubt));
        world.trustEveryDisk();
        others.forEach(SimulatedNode::trust);
        writers.sendAttempts(attempts("later"));
        await(writers::allAnswered);
        leader.start();
        await(leader::ready);
        scheduler.runFor(30_000);

        assertThat(operator.list()).allMatch(item -> item.problem().startsWith("nothing need be lost"));
        assertThat(operator.list()).as("the list after a true word").isEmpty();
    }

    private SimulatedNode cutAWriteShort() {
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
        writers.sendAttempts(attempts("confirmed"));
        await(writers::allAnswered);
        SimulatedNode leader =
                world.group(ShardId.click(0)).leaders().getFirst().node();
        world.nodes().stream()
                .filter(other -> other.id() != leader.id())
                .forEach(other -> world.network().cut(leader.id(), other.id()));
        var _ = world.outside()
                .callLeader(ShardId.click(0), new StoreAttempts(AttemptRows.pack(attempts("cut-short")), 10), 200);
        scheduler.runFor(200);
        return leader;
    }

    private List<Attempt> attempts(String prefix) {
        return IntStream.range(0, 10)
                .mapToObj(id -> new Attempt(prefix + id, 1, 1, time.nowMs(), 1000, null))
                .toList();
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS)).isTrue();
    }
}
