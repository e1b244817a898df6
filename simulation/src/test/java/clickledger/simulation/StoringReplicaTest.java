package clickledger.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.Duty;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.SavedShard;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that only store: who they are, when they warm, and what they refuse to copy. */
class StoringReplicaTest {
    private static final ShardId CLICKS = ShardId.click(0);
    private static final long MINUTE_MS = 60_000;

    private FaultSchedule schedule;
    private World world;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aMajorityComputesSpreadEvenlyAndTheOthersFollowItsCheckpoints(int nodes) {
        start(new Setup(Setup.shardsOfEachKind(nodes), nodes, false, 200), UnaryOperator.identity());
        world.scheduler().runFor(MINUTE_MS);
        Map<World.StoringStep, Long> before = Map.copyOf(world.storingSteps());
        send(10);
        long index = new Inspector(world).ask(CLICKS, new SaveCheckpoint()).index();
        world.scheduler().runFor(3000);

        assertThat(world.storingSteps().get(World.StoringStep.BEGAN)).isEqualTo(before.get(World.StoringStep.BEGAN));
        assertEven();
        for (SimulatedMember member : storing(CLICKS)) {
            assertThat(member.disk().checkpoint().index()).isGreaterThanOrEqualTo(index);
            assertThat(member.disk().files().list())
                    .containsExactlyInAnyOrderElementsOf(
                            member.disk().checkpointedFiles().map(FileRef::name).toList());
        }
        schedule.audit(schedule.sealAll());
    }

    @Test
    void aLostNodeMakesNoOtherUnreadyAndItsDutiesComeBack() {
        start(new Setup(Setup.shardsOfEachKind(3), 3, false, 200), UnaryOperator.identity());
        world.node(1).kill();

        assertThat(world.scheduler()
                        .runUntil(() -> !world.node(2).ready() || !world.node(3).ready(), 3000))
                .isFalse();
        assertThat(world.groups()).allMatch(group -> storing(group.shard()).isEmpty());

        world.node(1).start();
        world.scheduler().runFor(150_000);
        assertEven();
        schedule.audit(schedule.sealAll());
    }

    @Test
    void oneThatWinsByItsLongerLogPassesTheLeadOnWithoutWarming() {
        Set<Integer> neverWarm = new HashSet<>();
        start(congested(neverWarm));
        SimulatedMember old = leader();
        SimulatedMember warm = warmFollower();
        neverWarm.add(storing(CLICKS).getFirst().node().id());
        world.network().silenceDataLane(old.node().id(), warm.node().id());
        schedule.clickAds(1);
        world.scheduler().runFor(100);
        old.node().kill();

        assertThat(world.scheduler().runUntil(warm::believesItLeads, 450)).isTrue();
        assertThat(world.storingSteps()).containsKey(World.StoringStep.WON_ELECTION);
    }

    @Test
    void oneWhoseCopyGetsNoAnswerWarmsWithoutWaitingForThat() {
        start(UnaryOperator.identity());
        SimulatedMember standby = storing(CLICKS).getFirst();
        world.network().silenceBulkLaneOf(standby.node().id());
        schedule.clickAds(40);
        world.scheduler().runFor(1500);
        warmFollower().node().kill();

        assertThat(world.scheduler()
                        .runUntil(() -> standby.report().orElseThrow().computes(), 2000))
                .isTrue();
    }

    @Test
    void noBatchLeavesUnconfirmedWhileOneWarms() {
        Set<Integer> slow = new HashSet<>();
        start(congested(slow));
        slow.add(storing(CLICKS).getFirst().node().id());
        warmFollower().node().kill();
        world.scheduler().runFor(4000);
        assertThat(undeliveredBatches()).isGreaterThanOrEqualTo(7);

        slow.clear();
        world.scheduler().runFor(4000);
        assertThat(undeliveredBatches()).isLessThan(7);
    }

    @Test
    void aFollowerThatComesAndGoesWarmsItEverMoreRarely() {
        start(UnaryOperator.identity());
        SimulatedNode flapping = warmFollower().node();
        SimulatedMember standby = storing(CLICKS).getFirst();
        int warmUps = 0;
        for (int i = 0; i < 12; i++) {
            warmUps += standby.duty() == Duty.STORING ? 1 : 0;
            flapping.pause();
            world.scheduler().runFor(3000);
            flapping.resume();
            world.scheduler().runFor(25_000);
        }

        assertThat(warmUps).isBetween(1, 3);
    }

    /** A copy of a part that only one replica has made would outvote the other, once that made it rightly. */
    @Test
    void aCheckpointWithAPartThatOnlyItsMakerHasIsNotCopiedButMade() {
        Set<ShardId> unlike = new HashSet<>();
        start(real -> Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
            if (method.equals("open") && arguments[0] instanceof ReplicaContext context) {
                arguments[0] = Interposer.wrap(
                        ReplicaContext.class,
                        context,
                        "save",
                        (checkpoint, save) -> save.apply(
                                unlike.contains(context.shard())
                                        ? withOwnListing((Checkpoint) checkpoint, context.node())
                                        : checkpoint));
            }
            return call.get();
        }));
        SimulatedMember standby = storing(CLICKS).getFirst();
        unlike.add(CLICKS);
        long index = new Inspector(world).ask(CLICKS, new SaveCheckpoint()).index();
        world.scheduler().runFor(10_000);
        assertThat(leader().disk().checkpoint().index()).isGreaterThanOrEqualTo(index);
        assertThat(standby.disk().checkpoint().index()).isLessThan(index);

        assertThat(world.scheduler().runUntil(() -> standby.disk().checkpoint().index() >= index, 10_000))
                .isTrue();
        assertThat(standby.duty()).isNotEqualTo(Duty.STORING);
    }

    @Test
    void oneThatCopiesMoreSlowlyThanTheFilesGrowMakesItsOwn() {
        start(UnaryOperator.identity());
        world.nodes().forEach(node -> node.setCopyRate("1k"));
        world.nodes().forEach(node -> node.kill());
        world.nodes().forEach(node -> node.start());
        world.scheduler().runFor(150_000);
        SimulatedMember standby = storing(CLICKS).getFirst();

        for (int i = 0; i < 10; i++) {
            schedule.sendThenSkip(2000, MINUTE_MS);
        }
        world.scheduler().runFor(5000);
        long index = new Inspector(world).ask(CLICKS, new SaveCheckpoint()).index();
        world.scheduler().runFor(90_000);

        assertThat(standby.disk().checkpoint().index()).isGreaterThanOrEqualTo(index);
        assertThat(standby.duty()).isNotEqualTo(Duty.STORING);
    }

    @Test
    void oneThatLacksFilesGoesOnComputingAndSaysSo() {
        Set<Integer> lacking = new HashSet<>();
        start(real -> (context, checkpoint) -> Interposer.wrap(
                Replica.class,
                real.open(context, checkpoint),
                "overdueFiles",
                (_, overdue) ->
                        lacking.contains(context.node()) && context.shard().equals(CLICKS)
                                ? List.of("late")
                                : overdue.apply(null)));
        SimulatedNode node = storing(CLICKS).getFirst().node();
        lacking.addAll(List.of(1, 2, 3));
        node.kill();
        node.start();
        world.scheduler().runFor(MINUTE_MS);

        assertThat(world.nodes()).allMatch(each -> each.report().damagedFiles().contains("click-0/late"));
    }

    @Test
    void aBackupDoesNotRestartTheOnlyWarmReplicaWhileAnotherWarms() {
        Set<Integer> slow = new HashSet<>();
        List<Integer> started = new ArrayList<>();
        start(real -> (context, checkpoint) -> {
            if (context.shard().equals(CLICKS)) {
                started.add(context.node());
            }
            return congested(slow).apply(real).open(context, checkpoint);
        });
        int warm = leader().node().id();
        slow.add(storing(CLICKS).getFirst().node().id());
        warmFollower().node().kill();
        world.scheduler().runFor(4000);
        started.clear();

        assertABackupWaitsFor(slow, warm, started);
    }

    @Test
    void norWhileOneIsDownAndTheOtherStarts() {
        Set<Integer> slow = new HashSet<>();
        List<Integer> started = oneIsDownAndAnotherStarts(slow);

        assertABackupWaitsFor(slow, leader().node().id(), started);
    }

    private void assertABackupWaitsFor(Set<Integer> slow, int warm, List<Integer> started) {
        long index = new Inspector(world).ask(CLICKS, new SaveCheckpoint()).index();
        world.scheduler().runFor(40_000);
        slow.clear();
        world.scheduler().runFor(40_000);

        assertThat(started).as("the starts of the only warm replica").doesNotContain(warm);
        assertThat(leader().disk().checkpoint().index()).isGreaterThanOrEqualTo(index);
    }

    @Test
    void butACheckpointThatTheStartNeedsDoesNotWaitForIt() {
        oneIsDownAndAnotherStarts(new HashSet<>());
        var disk = leader().disk();

        long index = new Inspector(world).ask(CLICKS, new SaveCheckpoint(true)).index();
        world.scheduler().runFor(MINUTE_MS);

        assertThat(disk.checkpoint().index()).isGreaterThanOrEqualTo(index);
    }

    @Test
    void backupsThatKeepAskingWaitTenMinutesForAStartThatNeverEnds() {
        oneIsDownAndAnotherStarts(new HashSet<>());
        var disk = leader().disk();

        long index = new Inspector(world).ask(CLICKS, new SaveCheckpoint()).index();
        for (int backup = 0; backup < 5; backup++) {
            world.scheduler().runFor(2 * MINUTE_MS);
            new Inspector(world).ask(CLICKS, new SaveCheckpoint());
        }
        world.scheduler().runFor(MINUTE_MS);

        assertThat(disk.checkpoint().index()).isGreaterThanOrEqualTo(index);
    }

    /** The start lasts for as long as its node is in {@code slow}. Gives the nodes whose replicas start from now on. */
    private List<Integer> oneIsDownAndAnotherStarts(Set<Integer> slow) {
        List<Integer> started = new ArrayList<>();
        start(real -> (context, checkpoint) -> {
            if (context.shard().equals(CLICKS)) {
                started.add(context.node());
            }
            return congested(slow).apply(real).open(context, checkpoint);
        });
        SimulatedNode starting = storing(CLICKS).getFirst().node();
        SimulatedNode down = warmFollower().node();
        slow.add(starting.id());
        starting.kill();
        starting.start();
        world.scheduler().runFor(4000);
        down.kill();
        world.scheduler().runFor(4000);
        started.clear();
        return started;
    }

    /** Adds the line of an empty segment, whose digest has a name of that node's own. */
    private static Checkpoint withOwnListing(Checkpoint right, int node) {
        SavedShard saved = Wire.decode(right.state(), SavedShard.class);
        List<ArchivedSegment> listed = new ArrayList<>(saved.archive().listed());
        listed.add(new ArchivedSegment(1000L + node, 0, 0, 0, null, null));
        String state = new String(right.state(), ISO_8859_1)
                .replace(
                        new String(Wire.pack(saved.archive()), ISO_8859_1),
                        new String(Wire.pack(new ArchiveState(saved.archive().days(), listed)), ISO_8859_1));
        return new Checkpoint(right.index(), state.getBytes(ISO_8859_1), right.files());
    }

    private static UnaryOperator<Replica.Factory> congested(Set<Integer> nodes) {
        return real -> (context, checkpoint) -> Interposer.wrap(
                Replica.class,
                real.open(context, checkpoint),
                "isCongested",
                (_, congested) ->
                        (nodes.contains(context.node()) && context.shard().equals(CLICKS))
                                || (boolean) congested.apply(null));
    }

    private void start(UnaryOperator<Replica.Factory> tamper) {
        start(Setup.small(16, false, 200), tamper);
    }

    private void start(Setup setup, UnaryOperator<Replica.Factory> tamper) {
        schedule = new FaultSchedule(0, setup, tamper);
        world = schedule.world();
        send(10);
        world.groups().forEach(group -> new Inspector(world).ask(group.shard(), new SaveCheckpoint()));
        world.scheduler().runFor(20_000);
        assertThat(storing(CLICKS)).isNotEmpty();
    }

    private void send(int seconds) {
        for (int i = 0; i < seconds; i++) {
            schedule.sendVerdicts(2);
            schedule.sendThenSkip(8, MINUTE_MS);
            world.scheduler().runFor(900);
        }
    }

    /** With as many shards of each kind as nodes. */
    private void assertEven() {
        for (ShardId.Kind kind : List.of(ShardId.Kind.CLICK, ShardId.Kind.LEDGER)) {
            assertThat(world.nodes())
                    .extracting(node -> node.reports().stream()
                            .filter(report -> report.shard().kind() == kind && report.computes())
                            .count())
                    .as("how many %s shards each node computes", kind)
                    .containsOnly(world.nodes().size() / 2 + 1L);
        }
    }

    private long undeliveredBatches() {
        return new Inspector(world).ask(CLICKS, new ReadClickStatus()).outboxBatches();
    }

    private SimulatedMember leader() {
        return world.group(CLICKS).leaders().getFirst();
    }

    private SimulatedMember warmFollower() {
        return world.group(CLICKS).members().stream()
                .filter(member -> member.duty() == Duty.COMPUTING && !member.believesItLeads())
                .findFirst()
                .orElseThrow();
    }

    private List<SimulatedMember> storing(ShardId shard) {
        return world.group(shard).members().stream()
                .filter(member -> member.duty() != Duty.COMPUTING)
                .toList();
    }
}
