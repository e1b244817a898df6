package clickledger.simulation;

import static clickledger.simulation.HealingCluster.AFTER_MS;
import static clickledger.simulation.HealingCluster.LIST;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.SimulatedNode;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The replicas of a node that stays down move to others with no operator, unless that would do harm. */
class HealingTest {
    private static final int STEPS = 20;

    /** For a heartbeat's timeout, an election and the leader's round. */
    private static final long NOTICED_MS = 7000;

    private HealingCluster cluster;

    @Test
    void aNodeMayComeBackAtEveryStep() {
        List<Long> seeds = LongStream.range(0, Long.getLong("healing.seeds", STEPS))
                .boxed()
                .toList();
        List<Boolean> hadEnded =
                Runs.all(seeds, seed -> "seed " + seed, seed -> new HealingSchedule(seed, (int) (seed % STEPS)).run());
        assertThat(hadEnded).contains(true, false);
    }

    @Test
    void onlyItsReplicasMoveAndByDefaultAfterHalfAnHour() {
        cluster = new HealingCluster(1, "abcd", 3);
        cluster.world.nodes().forEach(node -> node.setHealAfter("30m"));
        cluster.awaitWhole();
        Roster before = cluster.world.roster();

        node(1).crash();
        cluster.scheduler.runFor(29 * 60_000 + 30_000);
        assertThat(cluster.healing().notes()).singleElement().asString().matches(".*are due to move in 3\\d s");
        awaitHealed(node(1));

        for (Roster.Target old : before.targets()) {
            assertThat(cluster.world.roster().nodesOf(old.shard()))
                    .hasSize(3)
                    .containsAll(old.nodes().stream().filter(id -> id != 1).toList());
        }
        assertThat(cluster.healing().lost()).containsExactly(1);
        assertThat(cluster.healing().notes()).singleElement().asString().contains("are on other nodes now");
    }

    @Test
    void shortAbsencesDoNotAddUp() {
        start("aabbcc", 3);

        for (int absences = 0; absences < 3; absences++) {
            node(1).crash();
            cluster.scheduler.runFor(AFTER_MS - 3000);
            node(1).start();
            cluster.scheduler.runFor(3000);
        }

        assertThat(cluster.world.roster().version()).isZero();
    }

    @Test
    void theSettingOfAnyNodeEndsIt() {
        cluster = new HealingCluster(1, "aabbcc", 3);
        node(6).setHealAfter("never");
        cluster.start();

        node(1).crash();

        assertItWaits("heal.after is never");
    }

    @Test
    void anUnfinishedUpgradeEndsIt() {
        cluster = new HealingCluster(1, "aabbcc", 3, 4).start();

        node(1).crash();
        cluster.scheduler.runFor(3 * AFTER_MS);

        assertThat(cluster.world.roster().version()).isZero();
    }

    @Test
    void aDrainedNodeIsLeftAloneAndGetsItsFullTimeOnceItIsResumed() {
        start("aabbcc", 3);
        assign(node(1), Roster.Duty.DRAINED);
        node(1).crash();
        cluster.scheduler.runFor(3 * AFTER_MS);
        assertThat(cluster.duty(node(1))).isEqualTo(Roster.Duty.DRAINED);

        assign(node(1), Roster.Duty.ACTIVE);

        assertItGetsItsFullTime(node(1));
    }

    @Test
    void aLostNodeThatAnOperatorDrainsStaysDrained() {
        start("aabbcc", 3);
        node(1).crash();
        awaitHealed(node(1));

        assign(node(1), Roster.Duty.DRAINED);
        node(1).start();
        cluster.scheduler.runFor(60_000);

        assertThat(cluster.duty(node(1))).isEqualTo(Roster.Duty.DRAINED);
    }

    @Test
    void aLostNodeCanBeRemovedOrReplaced() {
        start("aabbcc", 3);
        node(1).crash();
        awaitHealed(node(1));
        node(3).crash();
        awaitHealed(node(3));

        assign(node(1), Roster.Duty.LEAVING);
        cluster.await("it has left", () -> cluster.world.roster().find(1).isEmpty());
        node(3).replace();
        cluster.inspector.ask(ShardId.CONTROL, new RosterChange.Readdress(3, "node3:1", "", null, 1));
        node(3).start();

        cluster.await("it holds replicas", () -> !cluster.shardsOf(node(3)).isEmpty() && cluster.isWhole());
        cluster.assertAllConfirmedIsKept();
    }

    @Test
    void aNodeThatComesBackOnlyForMomentsStaysLost() {
        start("aabbcc", 3);
        node(1).crash();
        awaitHealed(node(1));

        for (int starts = 0; starts < 5; starts++) {
            node(1).start();
            cluster.scheduler.runFor(15_000);
            node(1).crash();
            cluster.scheduler.runFor(NOTICED_MS);
            assertThat(cluster.world.roster().version()).isOne();
        }
    }

    @Test
    void itWaitsWhileAZoneIsOutAndItsLastNodeThenGetsItsFullTime() {
        start("aabbccdd", 3);
        node(1).crash();
        node(2).crash();
        assertItWaits("most of zone a is out of reach");

        node(2).start();

        assertItGetsItsFullTime(node(1));
    }

    @Test
    void itWaitsWhileHalfTheClusterIsOut() {
        start("abcdefgh", 3);
        List<Integer> control = cluster.world.roster().nodesOf(ShardId.CONTROL);
        cluster.world.nodes().stream()
                .filter(node -> !control.contains(node.id()))
                .limit(4)
                .forEach(SimulatedNode::crash);

        assertItWaits("half of the cluster is out of reach");
    }

    @Test
    void itWaitsWhileAShardHasNoLeader() {
        start("abcdefgh", 3);
        List<Integer> control = cluster.world.roster().nodesOf(ShardId.CONTROL);
        List<Integer> pair = cluster.world.roster().targets().stream()
                .map(target -> target.nodes().stream()
                        .filter(id -> !control.contains(id))
                        .toList())
                .filter(others -> others.size() > 1)
                .findFirst()
                .orElseThrow()
                .subList(0, 2);
        pair.forEach(id -> node(id).crash());

        assertItWaits("has no leader");
        assertThat(cluster.healing().blocked()).isEqualTo(pair);
    }

    @Test
    void afterAStopOfTheWholeClusterItsLastNodeGetsItsFullTime() {
        start("aabbcc", 3);
        cluster.world.nodes().forEach(SimulatedNode::kill);
        cluster.scheduler.runFor(3 * AFTER_MS);

        cluster.world.nodes().stream().skip(1).forEach(SimulatedNode::start);

        assertItGetsItsFullTime(node(1));
    }

    @Test
    void soItDoesAfterAllMachinesWereSuspended() {
        start("aabbcc", 3);
        node(1).crash();
        cluster.scheduler.runFor(1000);

        cluster.world.skipWallClocks(3_600_000);

        assertItGetsItsFullTime(node(1));
    }

    @Test
    void restartsOfTheControlLeaderLoseNoTime() {
        start("aaabbbccc", 5);
        node(1).crash();
        cluster.scheduler.runFor(AFTER_MS - 5000);

        SimulatedNode leader = cluster.controlLeader();
        leader.kill();
        leader.start();
        cluster.scheduler.runFor(5000 + NOTICED_MS);

        assertThat(cluster.isLost(node(1))).isTrue();
    }

    @Test
    void aNodeThatIsReachedByADetourIsNotDown() {
        start("aabbcc", 3);
        for (int other = 2; other <= 5; other++) {
            cluster.world.network().cutLink(1, other);
            cluster.world.network().cutLink(other, 1);
        }

        cluster.scheduler.runFor(3 * AFTER_MS);

        assertThat(cluster.world.roster().version()).isZero();
        assertThat(cluster.healing().notes()).isEmpty();
    }

    @Test
    void norIsOneThatOnlyOneOtherReaches() {
        start("aabbcc", 3);
        List<Integer> control = cluster.world.roster().nodesOf(ShardId.CONTROL);
        List<SimulatedNode> pair = cluster.world.nodes().stream()
                .filter(node -> !control.contains(node.id()))
                .limit(2)
                .toList();
        for (SimulatedNode other : cluster.world.nodes()) {
            if (!pair.contains(other)) {
                cluster.world.network().cut(pair.getFirst().id(), other.id());
                cluster.world.network().cut(other.id(), pair.getFirst().id());
            }
        }

        assertItWaits("node " + pair.getLast().id() + " still reaches it");
    }

    @Test
    void theSpreadOverZonesIsNeverGivenUp() {
        start("aabbc", 3);

        node(5).crash();

        assertItWaits("keep its spread over the zones");
        assertThat(cluster.healing().blocked()).containsExactly(5);
    }

    @Test
    void withNoSpareNodeItSaysSo() {
        start("abc", 3);

        node(1).crash();

        assertItWaits("no other node can take them");
        assertThat(cluster.healing().blocked()).isEmpty();
    }

    @Test
    void itWaitsForRoomAndThenGoesOn() {
        start("aabbcc", 3);
        SimulatedNode holder = node(cluster.world.roster().nodesOf(LIST).getFirst());
        SimulatedNode neighbour = node(holder.id() % 2 == 0 ? holder.id() - 1 : holder.id() + 1);
        // A little above the reserve.
        neighbour.dataDisk().setFreeBytes(1300);
        holder.crash();
        assertItWaits("has room for it");

        neighbour.dataDisk().setFull(false);

        awaitHealed(holder);
    }

    @Test
    void twoNodesAreHealedOneAfterTheOther() {
        start("aaabbbccc", 5);
        node(1).crash();
        node(4).crash();

        Roster before = cluster.world.roster();
        cluster.await("one is lost", () -> cluster.isLost(node(1)));
        ShardId moving = before.targets().stream()
                .filter(target -> target.nodes().contains(1))
                .findFirst()
                .orElseThrow()
                .shard();
        receiverOf(moving, before).stallDisk(AFTER_MS);
        cluster.scheduler.runFor(AFTER_MS / 2);
        assertThat(cluster.healing().notes()).anyMatch(note -> note.endsWith("the replicas of node 1 move first"));

        cluster.await("the other is lost", () -> cluster.isLost(node(4)));
        assertThat(votesAnywhere(node(1))).isFalse();

        awaitHealed(node(4));
        assertThat(cluster.healing().lost()).containsExactly(1, 4);
    }

    @Test
    void aReceiverThatDiesIsHealedInItsTurn() {
        start("aaaabbbbcccc", 3);
        Roster before = cluster.world.roster();
        SimulatedNode first = node(before.nodesOf(LIST).getFirst());
        first.crash();
        cluster.await("it is lost", () -> cluster.isLost(first));

        SimulatedNode receiver = receiverOf(LIST, before);
        receiver.crash();

        awaitHealed(receiver);
        assertThat(votesAnywhere(first)).isFalse();
    }

    private void start(String zones, int replicas) {
        cluster = new HealingCluster(1, zones, replicas).start();
    }

    private SimulatedNode node(int id) {
        return cluster.world.node(id);
    }

    private SimulatedNode receiverOf(ShardId shard, Roster before) {
        return node(cluster.world.roster().nodesOf(shard).stream()
                .filter(id -> !before.nodesOf(shard).contains(id))
                .findAny()
                .orElseThrow());
    }

    private void assign(SimulatedNode node, Roster.Duty duty) {
        cluster.inspector.ask(ShardId.CONTROL, new RosterChange.Assign(node.id(), duty));
    }

    private boolean votesAnywhere(SimulatedNode node) {
        return cluster.world.groups().stream()
                .flatMap(group -> group.leaders().stream())
                .flatMap(leader -> leader.report().stream())
                .anyMatch(report -> report.voters().contains(node.id()));
    }

    private void assertItWaits(String why) {
        cluster.scheduler.runFor(3 * AFTER_MS);
        assertThat(cluster.world.roster().version()).isZero();
        assertThat(cluster.healing().notes()).isNotEmpty().allMatch(note -> note.contains(why));
    }

    private void assertItGetsItsFullTime(SimulatedNode node) {
        cluster.scheduler.runFor(AFTER_MS - 4000);
        assertThat(cluster.duty(node)).isEqualTo(Roster.Duty.ACTIVE);
        awaitHealed(node);
    }

    private void awaitHealed(SimulatedNode node) {
        cluster.await("it is healed", () -> cluster.isLost(node) && cluster.isWhole());
        cluster.assertAllConfirmedIsKept();
    }
}
