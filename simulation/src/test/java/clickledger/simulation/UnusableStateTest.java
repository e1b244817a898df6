package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.ReplicaDisk;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica that can't run from its checkpoint copies another's. If none has a sound one, it halts and says so. */
class UnusableStateTest {
    private final Map<Integer, Integer> refusals = new HashMap<>();
    private ShardId shard;
    private Predicate<Integer> spoilsOn = _ -> false;
    private UnaryOperator<Checkpoint> spoil = right ->
            new Checkpoint(right.index(), Arrays.copyOf(right.state(), right.state().length / 2), right.files());

    private final FaultSchedule schedule =
            new FaultSchedule(1, Setup.small(16, false, 200), real -> (context, checkpoint) -> {
                if (checkpoint == null || !context.shard().equals(shard) || !spoilsOn.test(context.node())) {
                    return real.open(context, checkpoint);
                }
                refusals.merge(context.node(), 1, Integer::sum);
                return real.open(context, spoil.apply(checkpoint));
            });
    private final World world = schedule.world();

    @ParameterizedTest
    @EnumSource
    void oneThatCannotDecodeItsStateCopiesAnother(ShardId.Kind kind) {
        work(kind);
        spoilsOn = node -> node == 2 && refusals.isEmpty();
        restart(world.node(2));
        assertMended("it cannot decode its state");
    }

    @Test
    void oneThatKeepsFailingFromItsStateCopiesANewerOne() {
        work(ShardId.Kind.LEDGER);
        ReplicaDisk disk = world.group(shard).on(2).disk();
        long wrongIndex = disk.checkpoint().index();
        spoilsOn = node -> node == 2 && disk.checkpoint().index() == wrongIndex;
        spoil = _ -> {
            throw new ArithmeticException("planted");
        };
        restart(world.node(2));
        assertMended("it kept failing with java.lang.ArithmeticException");
    }

    @Test
    void filesThatAreLostWhileNoPeerIsInReachCastNoDoubtOnTheState() {
        work(ShardId.Kind.CLICK);
        SimulatedNode node = world.node(2);
        world.network().isolate(node);
        node.crash();
        node.expectDamage();
        node.dataDisk().paths(shard + "/files/.*").forEach(node.dataDisk()::makeUnreadable);
        node.start();
        for (int round = 0; round < 4; round++) {
            work(ShardId.Kind.CLICK);
        }

        world.network().heal();
        schedule.audit(schedule.sealAll());

        assertThat(node.report().mends()).noneMatch(mend -> mend.kind().equals("checkpoint"));
    }

    @Test
    void ifNoneCanDecodeItAllHaltAndKeepIt() {
        work(ShardId.Kind.LEDGER);
        spoilsOn = _ -> true;
        world.nodes().forEach(this::restart);
        world.scheduler().runFor(20_000);
        Map<Integer, Integer> tries = Map.copyOf(refusals);
        world.scheduler().runFor(60_000);

        assertThat(refusals).isEqualTo(tries);
        for (SimulatedNode node : world.nodes()) {
            assertThat(node.report().halts()).singleElement().satisfies(halt -> {
                assertThat(halt.shard()).isEqualTo(shard);
                assertThat(halt.reason()).contains("cannot read ledger.checkpoint");
            });
            assertThat(world.group(ShardId.ledger(1)).on(node.id()).serving()).isTrue();
        }

        // As with a release that reads it. The others copy from the first node that has that.
        spoilsOn = _ -> false;
        restart(world.node(1));
        schedule.audit(schedule.sealAll());
        assertThat(world.nodes()).allMatch(node -> node.report().halts().isEmpty());
    }

    private void work(ShardId.Kind kind) {
        shard = new ShardId(kind, 0);
        for (int step = 0; step < 10; step++) {
            schedule.sendThenSkip(8, 60_000);
            world.scheduler().runFor(1500);
        }
    }

    private void restart(SimulatedNode node) {
        node.noteWrongState();
        node.crash();
        node.start();
    }

    /** The status still tells of it after another restart. */
    private void assertMended(String detail) {
        world.scheduler().runFor(20_000);
        restart(world.node(2));
        schedule.audit(schedule.sealAll());
        assertThat(world.node(2).report().mends()).singleElement().satisfies(mend -> {
            assertThat(List.of(mend.shard(), mend.kind(), mend.count())).containsExactly(shard, "checkpoint", 1L);
            assertThat(mend.lastDetail()).contains(detail);
        });
    }
}
