package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Where a lost node's leads go, and when it gets them back. */
class ReturningNodeTest {
    private static final ShardId CLICKS = ShardId.click(0);
    private static final ShardId LEDGER = ShardId.ledger(0);

    private CompletableFuture<Object> background = CompletableFuture.completedFuture("runs");
    private FaultSchedule schedule;
    private World world;
    private SimulatedNode home;

    @Test
    void aLedgerThatHasAppliedAllButIsBehindWithItsViewsGetsNoLead() {
        start(this::withGatedLedgerOnNode1);
        home.kill();
        send(2);
        home.start();
        send(13);
        background = new CompletableFuture<>();
        schedule.sendThenSkip(8, 60_000);
        world.scheduler().runFor(5000);
        assertThat(leadsOf(home)).contains(CLICKS).doesNotContain(LEDGER);

        background.complete("runs");
        world.scheduler().runFor(5000);
        assertThat(leadsOf(home)).contains(LEDGER);
    }

    @Test
    void itsLeadsGoToDifferentNodesAndItGetsNoOthersBack() {
        start(UnaryOperator.identity());
        home.kill();
        send(2);
        assertThat(List.of(leadsOf(world.node(2)), leadsOf(world.node(3)))).allMatch(leads -> leads.size() == 3);

        home.start();
        Set<ShardId> led = new HashSet<>();
        for (int i = 0; i < 250; i++) {
            world.scheduler().runFor(100);
            led.addAll(leadsOf(home));
        }
        assertThat(led).containsExactlyInAnyOrder(CLICKS, LEDGER);
    }

    private Replica.Factory withGatedLedgerOnNode1(Replica.Factory real) {
        return Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
            if (method.equals("open")
                    && arguments[0] instanceof ReplicaContext context
                    && context.node() == 1
                    && context.shard().equals(LEDGER)) {
                Loop gated = Interposer.wrapBackground(
                        context.loop(),
                        (work, run) -> background.thenCompose(_ -> (CompletableFuture<?>) run.apply(work)));
                arguments[0] = Interposer.wrap(ReplicaContext.class, context, "loop", (_, _) -> gated);
            }
            return call.get();
        });
    }

    private void start(UnaryOperator<Replica.Factory> tamper) {
        schedule = new FaultSchedule(0, new Setup(Setup.shardsOfEachKind(3), 3, false, 200), tamper);
        world = schedule.world();
        home = world.node(1);
        world.groups().forEach(Group::keepAllComputing);
        world.scheduler().runFor(25_000);
        assertThat(leadsOf(home)).containsExactlyInAnyOrder(CLICKS, LEDGER);
    }

    private void send(int seconds) {
        schedule.clickAds(1);
        world.scheduler().runFor(seconds * 1000L);
    }

    private static List<ShardId> leadsOf(SimulatedNode node) {
        return node.reports().stream()
                .filter(report -> report.leading() && !report.shard().equals(ShardId.CONTROL))
                .map(ReplicaReport::shard)
                .toList();
    }
}
