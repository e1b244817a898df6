package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader crashes with a void that only it has, and returns later. */
class LateVoidTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final String LATE = "the late void";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsNotSetAsideAndOnlyAResendStoresItUnlessItWasUndone(boolean undone) {
        assertThat(LongStream.rangeClosed(1, 5)
                        .mapToObj(seed -> play(seed, undone))
                        .toList())
                .contains(true);
    }

    /** Says whether the void reached the log, which a slow lookup prevents. */
    private static boolean play(long seed, boolean undone) {
        Scheduler scheduler = new Scheduler(seed);
        ClusterSpec spec = Setup.oneShardOfEachKind();
        World world = new World(scheduler, spec, 3, Product.compared(Product.replicas()));
        Inspector inspector = new Inspector(world);
        Attempt click = new Attempt("c", 1, 1, spec.createdAtMs(), 5, null);
        inspector.ask(SHARD, new StoreAttempts(AttemptRows.pack(List.of(click)), 1));
        inspector.ask(SHARD, new StoreVerdicts(List.of(verdict("other", FraudVerdict.Action.RETRACT))));
        scheduler.runFor(10_000);
        SimulatedNode leader = world.group(SHARD).leaders().getFirst().node();
        scheduler.runFor(100);
        world.nodes().stream()
                .filter(node -> node != leader)
                .forEach(node -> world.network().cut(leader.id(), node.id()));
        CompletableFuture<?> answer = world.outside()
                .callReplica(
                        leader.id(), SHARD, new StoreVerdicts(List.of(verdict(LATE, FraudVerdict.Action.VOID))), 5000);
        scheduler.runFor(300);
        leader.crash();
        boolean logged = leader.dataDisk().paths(SHARD + "/log/.*").stream()
                .anyMatch(path -> new String(leader.dataDisk().peek(path), StandardCharsets.ISO_8859_1).contains(LATE));
        scheduler.runFor(10_000);
        assertThat(answer).isCompletedExceptionally();
        if (undone) {
            StoreVerdicts undo = new StoreVerdicts(List.of(verdict(LATE, FraudVerdict.Action.RETRACT)), List.of(0));
            assertThat(inspector.ask(SHARD, undo).status(0)).isEqualTo(ItemStatus.NO_VOID);
        }

        world.network().heal();
        leader.start();
        scheduler.runFor(30_000);

        assertThat(leader.ready()).isTrue();
        SetAsideOperator operator = new SetAsideOperator(world);
        assertThat(operator.list()).isEmpty();
        assertThat(inspector.ask(SHARD, new ReadClickStatus()).counters().voided())
                .isZero();
        operator.resend();
        assertThat(operator.list())
                .hasSize(logged && undone ? 1 : 0)
                .allMatch(item -> item.problem().contains("the void " + LATE));
        assertThat(inspector.ask(SHARD, new ReadClickStatus()).counters().voided())
                .isEqualTo(logged && !undone ? 1 : 0);
        return logged;
    }

    private static FraudVerdict verdict(String id, FraudVerdict.Action action) {
        return new FraudVerdict(id, "c", action, null, null, "ann");
    }
}
