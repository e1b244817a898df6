package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.Duty;
import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.IdTable;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.ids.TableShape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose table of ids takes long to build: they compute at once, and lead only once they have it. */
class TableBuildTest {
    private static final ShardId CLICKS = ShardId.click(0);
    private static final long MINUTE_MS = 60_000;
    private static final String SAVED = "click-0/files/ids-table-0.cache";

    /** The nodes whose builders get nowhere. */
    private final Set<Integer> slow = new HashSet<>();

    /** A node, each time that its replica opens an index. */
    private final List<Integer> opened = new ArrayList<>();

    private final List<IdTable> tables = new ArrayList<>();
    private FaultSchedule schedule;
    private World world;

    @BeforeEach
    void start() {
        start(FormatVersion.newest());
    }

    private void start(int formatVersion) {
        schedule = new FaultSchedule(0, new Setup(Setup.oneShardOfEachKind(), 3, false, 2000), this::withSlowBuilds);
        world = schedule.world();
        world.beginWithFormat(formatVersion);
        send(10);
        world.groups().forEach(group -> new Inspector(world).ask(group.shard(), new SaveCheckpoint()));
        world.scheduler().runFor(MINUTE_MS);
    }

    @Test
    void batchesLeaveWhileTheOnlyFollowerBuildsAndCheckpointsDoNotMakeItWait() {
        SimulatedMember standby = follower(Duty.STORING);
        slow.add(standby.node().id());
        follower(Duty.COMPUTING).node().kill();
        world.scheduler().runFor(4000);
        for (int i = 0; i < 30; i++) {
            world.outside().callLeader(CLICKS, new SaveCheckpoint(), 2000);
            for (int request = 0; request < 10; request++) {
                schedule.clickAds(2);
                world.scheduler().runFor(1 + i % 5);
            }
        }
        world.scheduler().runFor(4000);

        assertThat(standby.duty()).isEqualTo(Duty.BUILDING);
        assertThat(new Inspector(world).ask(CLICKS, new ReadClickStatus()).outboxBatches())
                .isLessThan(7);
    }

    @Test
    void theLeadComesHomeOnlyOnceTheTableIsBuiltAndNoOtherDropsItsOwnBefore() {
        SimulatedMember home = leader();
        slow.add(home.node().id());
        home.node().kill();
        world.scheduler().runFor(5000);
        home.node().start();

        assertThat(world.scheduler().runUntil(() -> isElected(home), MINUTE_MS)).isFalse();
        assertThat(home.duty()).isEqualTo(Duty.BUILDING);
        assertThat(follower(Duty.COMPUTING)).isNotNull();

        slow.clear();
        assertThat(world.scheduler().runUntil(home::believesItLeads, 10_000)).isTrue();
        schedule.audit(schedule.sealAll());
    }

    @Test
    void aNodeThatReturnsToItsLeadKeepsItsTable() {
        SimulatedMember home = leader();
        home.node().kill();
        world.scheduler().runFor(5000);
        home.node().start();
        assertThat(world.scheduler().runUntil(home.node()::ready, 5000)).isTrue();
        opened.clear();

        assertThat(world.scheduler().runUntil(home::believesItLeads, MINUTE_MS)).isTrue();
        assertThat(opened).isEmpty();
    }

    @Test
    void afterAllHaveStoppedTheFirstWithATableLeads() {
        for (SimulatedNode first : world.nodes()) {
            world.nodes().forEach(node -> slow.add(node.id()));
            world.nodes().forEach(SimulatedNode::kill);
            world.nodes().forEach(SimulatedNode::start);
            world.scheduler().runFor(5000);
            assertThat(world.group(CLICKS).members()).noneMatch(SimulatedMember::believesItLeads);

            slow.remove(first.id());
            assertThat(world.scheduler().runUntil(world.group(CLICKS).on(first.id())::believesItLeads, 5000))
                    .isTrue();
        }
        slow.clear();
        send(3);
        schedule.audit(schedule.sealAll());
    }

    /** Nodes of 0.4.1 can't read the report of a build, and would pass a lead to any replica that says it computes. */
    @Test
    void untilAnUpgradeIsFinishedItIsSaidToWarmOrCatchUp() {
        start(4);
        SimulatedMember standby = follower(Duty.STORING);
        SimulatedMember returning = follower(Duty.COMPUTING);
        slow.addAll(List.of(standby.node().id(), returning.node().id()));
        returning.node().kill();
        world.scheduler().runFor(4000);
        returning.node().start();

        assertThat(world.scheduler()
                        .runUntil(
                                () -> returning.serving()
                                        || standby.report().orElseThrow().computes()
                                        || world.group(CLICKS).members().stream()
                                                .anyMatch(member -> member.duty() == Duty.BUILDING),
                                10_000))
                .isFalse();
        slow.clear();
        assertThat(world.scheduler().runUntil(returning::serving, 10_000)).isTrue();
    }

    /** Every replica looks up the ids of the entry that passes a cut. */
    @Test
    void aFollowerThatMeetsACutFinishesItsTableAndDecidesAsTheLeader() {
        SimulatedMember standby = follower(Duty.STORING);
        slow.add(standby.node().id());
        SimulatedNode lost = follower(Duty.COMPUTING).node();
        lost.kill();
        world.scheduler().runFor(4000);
        assertThat(standby.duty()).isEqualTo(Duty.BUILDING);
        for (int hour = 0; hour < 30; hour++) {
            schedule.sendThenSkip(20, 60 * MINUTE_MS);
        }
        slow.clear();
        lost.start();
        schedule.audit(schedule.sealAll());
    }

    @Test
    void aSavedTableIsLoadedAfterAPowerCutAndOutlastsATimeOfStoring() {
        world.nodes().forEach(SimulatedNode::cutPower);
        tables.clear();
        world.nodes().forEach(SimulatedNode::start);
        world.scheduler().runFor(10_000);
        assertThat(tables).filteredOn(table -> table.loadedStripes() == 1).hasSizeGreaterThanOrEqualTo(2);

        send(3);
        world.scheduler().runFor(MINUTE_MS);
        assertThat(follower(Duty.STORING).node().dataDisk().exists(SAVED)).isTrue();
        schedule.audit(schedule.sealAll());
    }

    @ParameterizedTest
    @ValueSource(strings = {"stale", "torn", "flipped", "unreadable"})
    void noSavedTableLetsADuplicateThrough(String harm) throws IOException {
        byte[] stale = leader().node().dataDisk().peek(SAVED);
        send(10);
        world.scheduler().runFor(3000);
        byte[] fresh = leader().node().dataDisk().peek(SAVED);
        assertThat(fresh).isNotEqualTo(stale);
        world.nodes().forEach(SimulatedNode::kill);
        for (SimulatedNode node : world.nodes()) {
            byte[] planted = harm.equals("stale") ? stale : fresh.clone();
            if (harm.equals("torn")) {
                Arrays.fill(planted, planted.length / 2, planted.length, (byte) 0);
            } else if (harm.equals("flipped")) {
                planted[planted.length - 100] ^= 2;
            }
            node.dataDisk().onStep(_ -> {});
            node.dataDisk().replace(SAVED, planted);
            if (harm.equals("unreadable")) {
                node.dataDisk().makeUnreadable(SAVED);
            }
        }
        world.nodes().forEach(SimulatedNode::start);
        send(10);

        assertThat(world.nodes()).allMatch(node -> node.report().mends().isEmpty());
        schedule.audit(schedule.sealAll());
    }

    @Test
    void nothingIsSavedWhileTheDiskIsLow() throws IOException {
        SimulatedNode node = follower(Duty.COMPUTING).node();
        node.setDiskLow(true);
        world.scheduler().runFor(5000);
        node.dataDisk().delete(SAVED);
        world.scheduler().runFor(5000);
        assertThat(node.dataDisk().exists(SAVED)).isFalse();

        node.setDiskLow(false);
        assertThat(world.scheduler().runUntil(() -> node.dataDisk().exists(SAVED), 10_000))
                .isTrue();
    }

    private Replica.Factory withSlowBuilds(Replica.Factory real) {
        return Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
            if (!method.equals("open")
                    || !(arguments[0] instanceof ReplicaContext context)
                    || !context.shard().equals(CLICKS)) {
                return call.get();
            }
            opened.add(context.node());
            ClickShard.Builder parts = Product.clicks(context.node(), new ParquetArchive());
            IdIndex.Factory ids = Interposer.wrap(
                    IdIndex.Factory.class,
                    SegmentedIdIndex.factory(() -> 1 << 20, () -> 1 << 17, new TableShape(16, 0, 2)),
                    "open",
                    (spec, open) -> slowly((IdIndex) open.apply(spec), context.node()));
            return new ClickShard.Builder(ids, parts.verdicts(), parts.archive(), parts.maxOutboxBytes())
                    .open(context, (Checkpoint) arguments[1]);
        });
    }

    private IdIndex slowly(IdIndex index, int node) {
        tables.add(index.table());
        IdTable table = Interposer.around(
                IdTable.class,
                index.table(),
                (method, _, call) -> method.equals("buildSome") && slow.contains(node) ? true : call.get());
        return Interposer.around(
                IdIndex.class, index, (method, _, call) -> method.equals("table") ? table : call.get());
    }

    private void send(int seconds) {
        for (int i = 0; i < seconds; i++) {
            schedule.sendThenSkip(40, MINUTE_MS);
            world.scheduler().runFor(900);
        }
    }

    private static boolean isElected(SimulatedMember member) {
        return member.raft().filter(raft -> raft.status().leading()).isPresent();
    }

    private SimulatedMember leader() {
        return world.group(CLICKS).leaders().getFirst();
    }

    private SimulatedMember follower(Duty duty) {
        return world.group(CLICKS).members().stream()
                .filter(member -> member.node().running() && member.duty() == duty && !member.believesItLeads())
                .findFirst()
                .orElseThrow();
    }
}
