package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.members.Planner;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.RosterCopy;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A voter counts only for what it has shown, and a majority finds itself after any change of the nodes. */
class ChangingVotersTest {
    private static final ShardId SHARD = ShardId.click(0);

    private final Scheduler scheduler = new Scheduler(1);
    private final Map<Integer, ReplicaContext> contexts = new HashMap<>();
    private World world;
    private Inspector inspector;
    private int added;

    @Test
    void aNewLeaderKeepsALiveVoterThatTheDeadWouldReplace() {
        found(5);
        world.node(4).crash();
        world.node(5).crash();
        scheduler.runFor(3000);
        Roster shrunk = inspector.ask(ShardId.CONTROL, new RosterChange.SetReplicas(3));
        assertThat(shrunk.targets()).anyMatch(target -> target.nodes().containsAll(List.of(4, 5)));

        for (int turn = 0; turn < 9; turn++) {
            for (Group group : world.groups()) {
                group.passLeadTo(group.on(1 + turn % 3));
            }
            scheduler.runFor(2000);
        }
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(4, Roster.Duty.DRAINED));
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(5, Roster.Duty.DRAINED));

        await(() -> world.groups().stream().allMatch(Group::isPlaced));
        add();
    }

    @Test
    void aNodeThatMissedASwapServesWithTheNewNode() {
        found(3);
        world.node(1).crash();
        SimulatedNode fresh = enlist();
        fresh.start();
        drain(3);
        world.node(3).crash();
        world.node(2).crash();
        world.node(1).start();
        // After a mere kill, that is once it has heard of the new node.
        await(world.node(1)::isInDoubt);
        inspector.trustAfterRefusal();

        add();
    }

    @Test
    void aNewNodeThatCouldNotSaveItsRosterAtFirstStillKnowsItAfterARestart() {
        found(3);
        world.node(1).crash();
        SimulatedNode fresh = enlist();
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(3, Roster.Duty.DRAINED));
        scheduler.runFor(1000);
        fresh.start();
        fresh.expectDiskErrors();
        fresh.configDisk().setPassingErrorRate(1);
        scheduler.runFor(5000);
        fresh.configDisk().setPassingErrorRate(0);
        drain(3);
        world.nodes().forEach(SimulatedNode::crash);
        world.node(1).start();
        fresh.start();
        inspector.trustAfterRefusal();

        add();
    }

    @Test
    void anAddedNodeWithANewMachineIsNotReadyBeforeItServes() throws IOException {
        found(3);
        SimulatedNode node = enlist();
        node.start();
        drain(3);
        Roster roster = world.roster();
        node.mount(node.newDisk(), node.newDisk());
        RosterCopy.write(node.configDisk(), Roster.forNewNode(3, roster.seats()));
        node.start();

        await(() -> node.reports().stream().allMatch(ReplicaReport::serving));

        assertThat(world.groups()).allMatch(group -> group.on(node.id()).serving());
    }

    /** It keeps the replica until its invitation has run out, and gets no entries meanwhile. */
    @Test
    void aNodeStaysReadyWhenAReplicaLeavesItSoonAfterItCame() {
        found(3);
        SimulatedNode fresh = enlist();
        fresh.start();
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(3, Roster.Duty.DRAINED));
        await(() -> world.group(SHARD).on(fresh.id()).serving());
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(3, Roster.Duty.ACTIVE));
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(fresh.id(), Roster.Duty.DRAINED));

        for (int second = 0; second < 20; second++) {
            add();
            scheduler.runFor(1000);
            assertThat(fresh.reports()).allMatch(ReplicaReport::serving);
        }
        assertThat(world.group(SHARD).isPlaced()).isTrue();
    }

    @Test
    void writesStopAtTheReserveOfADiskThatEveryCommitNeeds() {
        found(3);
        SimulatedNode leader = leader();
        SimulatedNode low = world.node(leader.id() % 3 + 1);
        SimulatedNode third = world.node(low.id() % 3 + 1);
        low.setDiskLow(true);
        scheduler.runFor(2000);
        assertThat(leaderLacksRoom()).as("with a majority above the reserve").isFalse();

        third.crash();
        scheduler.runFor(2000);
        assertThat(leaderLacksRoom()).as("with the third node down").isTrue();

        third.start();
        await(third::ready);
        scheduler.runFor(1000);
        assertThat(leaderLacksRoom()).as("with the third node back").isFalse();

        third.stallDisk(60_000);
        add();
        scheduler.runFor(2000);
        assertThat(leaderLacksRoom()).as("with the third disk hung").isTrue();

        low.setDiskLow(false);
        scheduler.runFor(2000);
        assertThat(leaderLacksRoom()).as("with no disk at the reserve").isFalse();
    }

    @Test
    void aHungDiskHoldsUpAnotherNodesDrainNoMoreThanADeadNodeWould() {
        found(3);
        SimulatedNode hung = world.node(leader().id() == 1 ? 2 : 1);
        enlist().start();
        await(() -> world.groups().stream().allMatch(Group::isPlaced));
        hung.stallDisk(10 * Inspector.PATIENCE_MS);
        for (int second = 0; second < 15; second++) {
            add();
            scheduler.runFor(1000);
        }
        int drained = world.group(SHARD).members().stream()
                .map(member -> member.node().id())
                .filter(id -> id != hung.id())
                .findFirst()
                .orElseThrow();
        assertThat(world.group(SHARD).members())
                .anyMatch(member -> member.node().equals(hung));

        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(drained, Roster.Duty.DRAINED));

        await(() -> holdsNoReplica(drained));
    }

    @Test
    void aHungDiskHoldsUpNoDrainUnderALeaderThatCameLater() {
        found(3);
        Group group = world.group(SHARD);
        int first = leader().id();
        int second = first % 3 + 1;
        SimulatedNode hung = world.node(second % 3 + 1);
        scheduler.runFor(2000);
        hung.stallDisk(10 * Inspector.PATIENCE_MS);
        for (int turn = 0; turn < 15; turn++) {
            add();
            scheduler.runFor(1000);
        }
        SimulatedNode later = enlist();
        later.start();
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(first, Roster.Duty.DRAINED));
        await(() -> holdsNoReplica(first));
        group.passLeadTo(group.on(later.id()));
        await(() -> group.leaders().equals(List.of(group.on(later.id()))));

        SimulatedNode last = enlist();
        last.start();
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(second, Roster.Duty.DRAINED));
        await(() -> group.on(last.id()).serving());

        assertThat(scheduler.runUntil(() -> holdsNoReplica(second), Inspector.PATIENCE_MS))
                .as(() -> "the second drain has ended: " + group)
                .isTrue();
    }

    @Test
    void aShardThatMustWaitForADeadNodeHoldsUpNoOther() {
        found(3);
        for (int more = 0; more < 2; more++) {
            enlist().start();
            await(() -> world.agreesOnRoster() && world.groups().stream().allMatch(Group::isPlaced));
        }
        Roster before = inspector.ask(ShardId.CONTROL, new RosterChange.Read());
        int[] pair = deadAndDrained(new Planner(world.spec(), _ -> List.of()), before);
        world.node(pair[0]).crash();
        scheduler.runFor(5000);
        Roster after = inspector.ask(ShardId.CONTROL, new RosterChange.Assign(pair[1], Roster.Duty.DRAINED));
        // A new leader of the control shard has yet to learn each shard's voters.
        SimulatedNode control =
                world.group(ShardId.CONTROL).leaders().getFirst().node();
        control.crash();
        control.start();
        TrustingOperator.watch(world, world.node(pair[0])::equals);

        List<Boolean> stuck = movesOnto(pair[0], before, after);
        await(() -> IntStream.range(0, stuck.size())
                .allMatch(i -> stuck.get(i)
                        || world.group(after.targets().get(i).shard())
                                .on(pair[1])
                                .report()
                                .isEmpty()));
    }

    /** Each change waits for the silent node's word, and each repeat raises the version meanwhile. */
    @Test
    void aSilentNodesRemovalEndsWhileItIsAskedForAgainAndAgain() {
        found(3);
        enlist().start();
        await(() -> world.agreesOnRoster() && world.groups().stream().allMatch(Group::isPlaced));
        int silent = world.group(ShardId.CONTROL).leaders().getFirst().node().id() % 3 + 1;
        world.node(silent).pause();
        scheduler.runFor(10_000);
        RosterChange removal = new RosterChange.Remove(List.of(silent));

        Roster roster = inspector.ask(ShardId.CONTROL, new RosterChange.Read());
        for (int repeat = 0; repeat < 100 && roster.find(silent).isPresent(); repeat++) {
            roster = inspector.ask(ShardId.CONTROL, new RosterChange.AtVersion(roster.version(), removal));
        }

        assertThat(roster.find(silent)).isEmpty();
    }

    @Test
    void aMajorityOfTheVotersThatIsRestartedBeforeTheNewNodesHaveRunHasTheTime() {
        found(3);
        enlist();
        enlist();
        inspector.ask(ShardId.CONTROL, new RosterChange.SetReplicas(5));
        scheduler.runFor(6000);
        world.nodes().forEach(SimulatedNode::crash);
        world.node(1).start();
        world.node(2).start();
        inspector.trustAfterRefusal();
        scheduler.runFor(16_000);

        assertThat(contexts.get(1).trustedNowMs()).as("the time of a majority").isPresent();
    }

    @Test
    void theClockOfANodeThatDoesNotVoteYetStandsInForNoVoters() {
        found(3);
        SimulatedNode fourth = enlist();
        enlist();
        inspector.ask(ShardId.CONTROL, new RosterChange.SetReplicas(5));
        scheduler.runFor(6000);
        world.nodes().forEach(SimulatedNode::crash);
        world.node(1).skewClock(240_000);
        fourth.skewClock(240_000);
        world.node(1).start();
        world.node(2).start();
        scheduler.runFor(10_000);

        world.network().silenceDataLane(1, 4);
        world.network().silenceDataLane(2, 4);
        fourth.start();
        scheduler.runFor(10_000);

        assertThat(hasTime(world.node(2)))
                .as("one of three voters, and a newcomer")
                .isFalse();
    }

    @Test
    void aMinorityOfTheVotersThatIsRestartedDuringAGrowthHasNoTime() {
        found(3);
        SimulatedNode fourth = enlist();
        enlist();
        inspector.ask(ShardId.CONTROL, new RosterChange.SetReplicas(5));
        scheduler.runFor(6000);
        world.nodes().forEach(SimulatedNode::crash);
        world.node(1).start();
        scheduler.runFor(20_000);
        assertThat(hasTime(world.node(1))).as("one of three voters").isFalse();

        List.of(world.node(2), world.node(3), fourth).forEach(SimulatedNode::start);
        await(() -> world.groups().stream().allMatch(group -> group.on(4).serving()));
        scheduler.runFor(6000);
        assertThat(hasTime(world.node(1))).as("four of four voters").isTrue();

        world.nodes().forEach(SimulatedNode::crash);
        world.node(1).start();
        world.node(2).start();
        scheduler.runFor(20_000);
        assertThat(hasTime(world.node(1))).as("two of four voters").isFalse();
    }

    @Test
    void aNewNodeGetsItsReplicasThoughAnotherNewNodeIsDown() {
        found(3);
        SimulatedNode live = enlist();
        enlist();
        inspector.ask(ShardId.CONTROL, new RosterChange.SetReplicas(5));
        live.start();
        scheduler.runFor(30_000);

        assertThat(world.groups())
                .as("the shards on the node that runs")
                .allMatch(group -> group.on(live.id()).serving());
    }

    /** Two nodes, such that the first shard to move onto the dead one comes before a shard that has it already, and must move too. */
    private static int[] deadAndDrained(Planner planner, Roster before) {
        for (int drained = 1; drained <= 5; drained++) {
            Roster after = planner.apply(new RosterChange.Assign(drained, Roster.Duty.DRAINED), before);
            for (int dead = 1; dead <= 5; dead++) {
                int first = movesOnto(dead, before, after).indexOf(true);
                for (int i = first + 1; first >= 0 && i < after.targets().size(); i++) {
                    if (before.targets().get(i).nodes().containsAll(List.of(dead, drained))
                            && after.targets().get(i).nodes().contains(dead)) {
                        return new int[] {dead, drained};
                    }
                }
            }
        }
        throw new AssertionError("no such nodes in " + before);
    }

    private static List<Boolean> movesOnto(int node, Roster before, Roster after) {
        return IntStream.range(0, after.targets().size())
                .mapToObj(i -> after.targets().get(i).nodes().contains(node)
                        && !before.targets().get(i).nodes().contains(node))
                .toList();
    }

    private boolean hasTime(SimulatedNode node) {
        var status = world.outside().callNode(node.id(), new ClockStatus.Read(), 2000);
        await(status::isDone);
        return status.join().nowMs() != null;
    }

    private boolean holdsNoReplica(int node) {
        return world.node(node).reports().stream()
                .noneMatch(report -> report.shard().equals(SHARD));
    }

    private void found(int nodes) {
        world = Product.worldOfLists(scheduler, nodes, (context, checkpoint) -> {
            if (context.shard().equals(SHARD)) {
                contexts.put(context.node(), context);
            }
            return new NumberList(context, checkpoint);
        });
        inspector = new Inspector(world);
        add();
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
    }

    private SimulatedNode enlist() {
        return world.enlist(() -> inspector.ask(
                ShardId.CONTROL, new RosterChange.Add("new:" + world.nodes().size(), "", null)));
    }

    private void drain(int node) {
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(node, Roster.Duty.DRAINED));
        await(() -> world.node(node).reports().isEmpty());
    }

    private SimulatedNode leader() {
        return world.group(SHARD).leaders().getFirst().node();
    }

    private boolean leaderLacksRoom() {
        return contexts.get(leader().id()).diskLow();
    }

    private void add() {
        inspector.ask(SHARD, new NumberList.Add(added++, 100));
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS))
                .as(() -> world.groups().toString())
                .isTrue();
    }
}
