package clickledger.simulation;

import static clickledger.simulation.DiskFaults.isHealthy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.host.HostReport;
import clickledger.cluster.host.NumberList;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Derived;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard of 100 days, of which a start checks the last 64, whose files are absent here or there. */
class AbsentFilesTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final int FILES = 200;
    private static final int NUMBERS = 10 * FILES;

    /** Those with odd numbers are named by parts, as a day's archive files are. */
    private static final List<String> COLD = days(90);

    private static final List<String> OLD = days(30);

    private Scheduler scheduler;
    private World world;
    private Inspector inspector;
    private SimulatedNode first;
    private SimulatedNode third;
    private boolean readsAtOpening;

    @BeforeEach
    void writeTheDaysOnThreeNodes() {
        writeTheDays(3);
    }

    @Test
    void aNodeWithANewColdDiskThatStartsBeforeTheOthersIsReadyOnlyWithItsFiles() {
        world.nodes().forEach(SimulatedNode::crash);
        COLD.forEach(first.dataDisk()::takeTargetAway);
        first.start();
        scheduler.runFor(5000);
        world.nodes().forEach(SimulatedNode::start);

        await(first::ready);

        assertThat(replica(first).disk().isWhole()).isTrue();
    }

    @Test
    void aNodeWhoseColdDiskHeldOnlyOldDaysIsReadyOnlyWithItsFiles() {
        first.crash();
        OLD.forEach(first.dataDisk()::takeTargetAway);
        first.start();

        await(first::ready);

        assertThat(replica(first).disk().isWhole()).isTrue();
    }

    @Test
    void aNodeThatLacksOneOldDayIsHealthyOnlyOnceItHasIt() {
        first.crash();
        first.dataDisk().takeTargetAway(OLD.get(1));
        first.setDiskSlow(true);
        first.start();

        await(() -> isHealthy(first));

        assertThat(replica(first).disk().isWhole()).isTrue();
    }

    @Test
    void everyNodeKeepsNamingTheLostFileThatKeepsItsReplicaFromStarting() {
        readsAtOpening = true;
        String lost = COLD.getLast();
        for (SimulatedNode node : world.nodes()) {
            node.crash();
            node.dataDisk().flipBit(lost);
        }
        world.nodes().forEach(SimulatedNode::start);

        await(() -> world.nodes().stream().allMatch(node -> node.report().replicaFailures() > 1));

        for (int look = 0; look < 20; look++) {
            assertThat(world.nodes())
                    .allSatisfy(node ->
                            assertThat(node.report().damagedFiles()).containsExactly(lost.replace("/files", "")));
            scheduler.runFor(500);
        }
    }

    @Test
    void aStartThatRepairsARecentFileLooksAtOnlyEightOldDays() throws IOException {
        List<String> unsampled = IntStream.range(0, 36)
                .filter(day -> day % 5 != 0)
                .mapToObj(COLD::get)
                .toList();
        first.crash();
        unsampled.forEach(first.dataDisk()::takeTargetAway);
        first.start();
        first.dataDisk().replace(COLD.getLast(), new byte[3]);

        await(() -> first.report().checksFiles());

        assertThat(first.report().repairedFiles()).isOne();
        assertThat(unsampled).allMatch(path -> first.dataDisk().sizeBytes(path) < 0);
    }

    @Test
    void aNodeWithoutRoomForItsColdFilesServesAndLeavesTheReserveAlone() {
        first.crash();
        COLD.forEach(first.dataDisk()::takeTargetAway);
        first.dataDisk().setFreeBytes(1200);
        first.start();

        await(first::ready);
        scheduler.runFor(30_000);

        assertThat(COLD).allMatch(path -> first.dataDisk().sizeBytes(path) < 0);
        assertThat(isHealthy(first)).isFalse();
        first.dataDisk().setFull(false);
        await(() -> isHealthy(first));
    }

    @Test
    void aNodeIsHealthyOnceItsFilesAreFetchedThoughItScrubsSlowly() {
        first.crash();
        COLD.forEach(first.dataDisk()::takeTargetAway);
        first.dataDisk().setFreeBytes(1200);
        first.setScrubsSlowly(true);
        first.start();
        await(first::ready);
        first.dataDisk().setFull(false);

        await(() -> replica(first).disk().isWhole());

        assertThat(scheduler.runUntil(() -> isHealthy(first), 5000)).isTrue();
    }

    @Test
    void alsoIfTheyCameWhileItsReplicaDidNotRun() {
        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(node -> COLD.forEach(node.dataDisk()::takeTargetAway));
        first.setScrubsSlowly(true);
        world.nodes().forEach(SimulatedNode::start);
        await(first::ready);
        scheduler.runFor(10_000);
        first.crash();
        world.nodes().forEach(node -> node.dataDisk().bringTargetsBack());
        first.start();
        await(first::ready);

        scheduler.runFor(10_000);

        assertThat(first.report().damagedFiles()).isEmpty();
    }

    @Test
    void noReplicaMovesWhileTheColdDiskIsAway() {
        writeTheDays(4);
        List<SimulatedMember> before = world.group(SHARD).members();
        SimulatedNode leaving = before.getFirst().node();
        before.forEach(member -> COLD.forEach(member.node().dataDisk()::takeTargetAway));
        BooleanSupplier hasLeft = () -> !leaving.dataDisk().exists(COLD.getFirst());

        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(leaving.id(), Roster.Duty.DRAINED));
        assertThat(scheduler.runUntil(hasLeft, 120_000)).isFalse();

        world.nodes().forEach(node -> node.dataDisk().bringTargetsBack());
        await(hasLeft);
        assertThat(world.group(SHARD).members())
                .allMatch(member -> member.disk().isWhole());
    }

    @Test
    void nodesThatStartWhileTheirColdDiskHangsServeButAreNotHealthy() {
        for (SimulatedNode node : world.nodes()) {
            node.crash();
            COLD.forEach(path -> node.dataDisk().setHanging(path, true));
        }
        world.nodes().forEach(SimulatedNode::start);

        inspector.ask(SHARD, new NumberList.Add(NUMBERS, 0));
        assertThat(scheduler.runUntil(() -> isHealthy(first), 30_000)).isFalse();

        COLD.forEach(path -> first.dataDisk().setHanging(path, false));
        await(() -> isHealthy(first));
        assertThat(first.report().repairedFiles()).isZero();
    }

    @Test
    void linksWithoutAChecksumOutliveAStartWithoutTheColdDisk() {
        for (SimulatedNode node : world.nodes()) {
            node.crash();
            COLD.forEach(node.dataDisk()::makeUnvouched);
            COLD.forEach(node.dataDisk()::takeTargetAway);
        }
        world.nodes().forEach(SimulatedNode::start);
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
        assertThat(scheduler.runUntil(() -> world.nodes().stream().anyMatch(DiskFaults::isHealthy), 30_000))
                .isFalse();

        world.nodes().forEach(node -> node.dataDisk().bringTargetsBack());

        await(() -> world.nodes().stream().allMatch(DiskFaults::isHealthy));
        assertThat(inspector.ask(SHARD, new NumberList.Read(true)).all()).hasSize(NUMBERS);
    }

    @Test
    void aLinkWithoutAChecksumThatLeadsToOtherBytesIsDropped() {
        String path = COLD.getLast();
        for (SimulatedNode node : world.nodes()) {
            node.crash();
            node.dataDisk().makeUnvouched(path);
            node.dataDisk().flipBit(path);
        }
        world.nodes().forEach(SimulatedNode::start);

        await(first::ready);

        assertThat(first.dataDisk().exists(path)).isFalse();
    }

    @Test
    void linksOutliveTheCopyOfACheckpointWhileTheColdDiskIsAway() {
        third.crash();
        for (int number = NUMBERS; number < NUMBERS + 100; number++) {
            inspector.ask(SHARD, new NumberList.Add(number, 1000));
        }
        scheduler.runFor(3000);
        world.nodes().forEach(node -> COLD.forEach(node.dataDisk()::takeTargetAway));
        third.start();
        await(third::ready);

        assertThat(COLD).allMatch(third.dataDisk()::exists);
    }

    @Test
    void aLinkThatACopySetAsideComesBackThoughItsTargetIsAway() throws IOException {
        String path = COLD.getLast();
        world.nodes().forEach(SimulatedNode::crash);
        first.start();
        first.dataDisk().takeTargetAway(path);
        first.dataDisk().replace(SHARD + "/copying", new byte[] {1});
        first.dataDisk().rename(SHARD + "/checkpoint", SHARD + "/displaced/own.checkpoint");
        first.dataDisk().rename(path, path.replace("/files/", "/displaced/"));

        await(() -> !first.dataDisk().exists(SHARD + "/copying"));

        assertThat(first.dataDisk().exists(path)).isTrue();
    }

    @Test
    void aNewReplicaServesWithoutAFileThatIsDamagedOnAllTheOthersAndNamesIt() throws IOException {
        String path = OLD.get(1);
        byte[] sound = first.dataDisk().peek(path);
        first.dataDisk().flipBit(path);
        world.node(2).dataDisk().flipBit(path);
        emptyTheThirdDisk();

        await(third::ready);

        assertThat(third.report().damagedFiles()).containsExactly(path.replace("/files", ""));
        first.crash();
        inspector.ask(SHARD, new NumberList.Add(NUMBERS, 0));

        world.node(2).dataDisk().replace(path, sound);
        await(() -> isHealthy(third));
        assertThat(replica(third).disk().isWhole()).isTrue();
    }

    @Test
    void aNewReplicaWaitsForAVoterThatMayHaveTheFileButNotForEver() {
        String path = OLD.get(1);
        writeTheDays(5);
        List.of(1, 2, 4).forEach(id -> world.node(id).dataDisk().flipBit(path));
        world.node(5).crash();
        emptyTheThirdDisk();
        BooleanSupplier hasCopied = () -> third.dataDisk().exists(SHARD + "/checkpoint");

        assertThat(scheduler.runUntil(hasCopied, 300_000)).isFalse();
        assertThat(scheduler.runUntil(hasCopied, 400_000)).isTrue();
    }

    /** A replica that doesn't run tells nobody who the voters are. */
    @Test
    void aCopyWaitsForAVoterThoughNoReplicaInReachRuns() {
        readsAtOpening = true;
        third.crash();
        for (int number = NUMBERS; number < NUMBERS + 100; number++) {
            inspector.ask(SHARD, new NumberList.Add(number, 1000));
        }
        scheduler.runFor(3000);
        world.nodes().forEach(SimulatedNode::crash);
        String path = SHARD + "/files/numbers-" + (FILES + 2) + FileStore.ARCHIVE_SUFFIX;
        first.dataDisk().flipBit(path);
        byte[] own = third.dataDisk().peek(SHARD + "/checkpoint");
        first.start();
        third.start();
        inspector.trustAfterRefusal();

        await(() -> third.dataDisk().exists(path.replace("-" + (FILES + 2), "-" + FILES)));
        scheduler.runFor(30_000);
        assertThat(third.dataDisk().peek(SHARD + "/checkpoint"))
                .as("the checkpoint while the file's only holder is away")
                .isEqualTo(own);

        world.node(2).start();
        await(third::ready);
        assertThat(replica(third).disk().isWhole()).isTrue();
    }

    @Test
    void aCopyWaitsForAVoterThatHasYetToWriteTheFile() {
        third.crash();
        inspector.ask(SHARD, new NumberList.Read(true));
        SimulatedNode leader = world.group(SHARD).leaders().getFirst().node();
        SimulatedNode stalled = world.node(3 - leader.id());
        stalled.setLateApplying(1);
        addAHundredNumbers(NUMBERS);
        String path = SHARD + "/files/numbers-" + (FILES + 2) + FileStore.ARCHIVE_SUFFIX;
        leader.dataDisk().flipBit(path);
        byte[] own = third.dataDisk().peek(SHARD + "/checkpoint");

        third.start();
        await(() -> third.dataDisk().exists(path.replace("-" + (FILES + 2), "-" + FILES)));

        BooleanSupplier doesWithoutIt = () -> !third.dataDisk().exists(path)
                && !Arrays.equals(third.dataDisk().peek(SHARD + "/checkpoint"), own);
        assertThat(scheduler.runUntil(doesWithoutIt, 30_000))
                .as("it has stored a checkpoint without the file")
                .isFalse();
        assertThat(stalled.dataDisk().exists(path)).isFalse();
        stalled.setLateApplying(0);
        await(third::ready);
        assertThat(replica(third).disk().isWhole()).isTrue();
    }

    @Test
    void aSoundNodeThatHasWaitedInVainDoesWithoutAFileUntilItsHolderIsBack() {
        String path = leaveTheThirdWaitingForAFile();

        world.skipWallClocks(600_000);
        await(third::ready);
        assertThat(third.dataDisk().exists(path)).isFalse();

        world.node(5).start();
        await(() -> isHealthy(third));
        assertThat(replica(third).disk().isWhole()).isTrue();
    }

    @Test
    void theSimulationThenExcusesNoOtherFile() {
        leaveTheThirdWaitingForAFile();
        world.skipWallClocks(600_000);
        await(third::ready);

        assertTheSimulationObjectsToDeleting(FILES + 4);
    }

    @Test
    void norThatFileOnceItHasCome() {
        leaveTheThirdWaitingForAFile();
        world.skipWallClocks(600_000);
        await(third::ready);
        world.node(5).start();
        await(world.awaitedFiles()::haveCome);
        await(() -> isHealthy(third));
        new MendAudit(inspector).run();

        assertTheSimulationObjectsToDeleting(FILES + 2);
    }

    @Test
    void norOnALaterCopyOfThatDisk() {
        leaveTheThirdWaitingForAFile();
        world.skipWallClocks(600_000);
        await(third::ready);
        world.node(5).start();
        await(world.awaitedFiles()::haveCome);
        third.crash();
        third.mount(third.dataDisk().copy(), third.configDisk());
        third.start();
        await(third::ready);

        assertTheSimulationObjectsToDeleting(FILES + 2);
    }

    @Test
    void theSimulationExcusesNoMendOfAShardWithoutDamage() {
        writeTheDaysOnSoundDisks(3);
        first.expectDamageAt(List.of(ShardId.CONTROL + "/checkpoint"));
        mendTheFirst();

        assertTheAuditObjects();
    }

    @Test
    void norOneBeforeTheDamage() {
        writeTheDaysOnSoundDisks(3);
        first.expectDamageAt(List.of());
        mendTheFirst();
        first.expectDamage();

        assertTheAuditObjects();
    }

    @Test
    void norOneAfterIt() {
        scheduler.runFor(5000);
        first.endExcusesIfMended();
        scheduler.runFor(5000);
        first.expectDamageAt(List.of());
        mendTheFirst();

        assertTheAuditObjects();
    }

    @Test
    void aSoundNodeDoesWithoutAPartAndAllThatItNames() {
        writeTheDaysOnSoundDisks(5);
        third.crash();
        addAHundredNumbers(NUMBERS);
        String part = first.dataDisk().paths(SHARD + "/files/.*" + CheckpointPart.SUFFIX).stream()
                .filter(path -> !third.dataDisk().exists(path))
                .findFirst()
                .orElseThrow();
        damageAllCopiesInReach(part);
        third.start();
        assertThat(scheduler.runUntil(third::ready, 10_000)).isFalse();

        world.skipWallClocks(600_000);
        await(third::ready);
        assertThat(world.awaitedFiles().haveCome()).isFalse();

        world.node(5).start();
        await(world.awaitedFiles()::haveCome);
    }

    @Test
    void theWaitForOneFileDoesNotShortenThatForAnother() {
        leaveTheThirdWaitingForAFile();
        byte[] own = third.dataDisk().peek(SHARD + "/checkpoint");
        world.network().isolate(third);
        scheduler.runFor(30_000);
        world.node(5).start();
        await(() -> Stream.of(1, 2, 4, 5)
                .map(world::node)
                .allMatch(node -> isHealthy(node) && replica(node).disk().isWhole()));
        world.skipWallClocks(600_000);
        addAHundredNumbers(NUMBERS + 100);
        damageAllCopiesInReach(FILES + 12);
        world.network().heal();

        scheduler.runFor(30_000);
        assertThat(third.dataDisk().peek(SHARD + "/checkpoint")).isEqualTo(own);

        world.node(5).start();
        await(third::ready);
        assertThat(replica(third).disk().isWhole()).isTrue();
    }

    @Test
    void aFileThatAStartRepairsIsReported() throws IOException {
        first.crash();
        first.start();
        first.dataDisk().replace(COLD.getLast(), new byte[3]);

        await(() -> isHealthy(first));

        assertThat(first.report().repairedFiles()).isOne();
        assertThat(first.report().mends()).map(HostReport.Mended::kind).containsExactly(Derived.DAMAGED_FILE.label());
    }

    @Test
    void aCheckpointThatAStartReplacesIsReported() {
        first.crash();
        first.dataDisk().flipBit(SHARD + "/checkpoint");
        first.start();

        await(() -> isHealthy(first));

        assertThat(first.report().repairedFiles()).isOne();
    }

    @Test
    void aDamagedLogThatAStartSetsAsideIsReported() {
        first.crash();
        first.dataDisk().paths(SHARD + "/log/.*").forEach(first.dataDisk()::makeUnreadable);
        first.start();

        await(() -> isHealthy(first));

        assertThat(first.report().repairedFiles()).isOne();
    }

    /** No damage is expected of the third node, so the simulation checks each checkpoint that it stores. */
    private String leaveTheThirdWaitingForAFile() {
        writeTheDaysOnSoundDisks(5);
        third.crash();
        addAHundredNumbers(NUMBERS);
        String path = damageAllCopiesInReach(FILES + 2);
        third.start();
        assertThat(scheduler.runUntil(third::ready, 10_000)).isFalse();
        return path;
    }

    private void assertTheSimulationObjectsToDeleting(int file) {
        assertThatThrownBy(() -> {
                    replica(third).deleteFile("numbers-" + file + FileStore.ARCHIVE_SUFFIX);
                    scheduler.runFor(0);
                })
                .hasMessageStartingWith("CHECKPOINT_IS_WHOLE");
    }

    private void mendTheFirst() {
        first.crash();
        first.dataDisk().flipBit(SHARD + "/checkpoint");
        first.start();
        await(() -> isHealthy(first));
    }

    private void assertTheAuditObjects() {
        assertThatThrownBy(new MendAudit(inspector)::run).hasMessageContaining("what node 1 has mended");
    }

    private void addAHundredNumbers(int from) {
        for (int number = from; number < from + 100; number++) {
            inspector.ask(SHARD, new NumberList.Add(number, 1000));
        }
        scheduler.runFor(3000);
    }

    private String damageAllCopiesInReach(int file) {
        return damageAllCopiesInReach(SHARD + "/files/numbers-" + file + FileStore.ARCHIVE_SUFFIX);
    }

    private String damageAllCopiesInReach(String path) {
        world.node(5).crash();
        for (int id : List.of(1, 2, 4)) {
            world.node(id).expectDamagedFiles();
            world.node(id).dataDisk().flipBit(path);
        }
        return path;
    }

    private void writeTheDays(int nodes) {
        writeTheDaysOnSoundDisks(nodes);
        world.nodes().forEach(SimulatedNode::expectDamage);
    }

    private void writeTheDaysOnSoundDisks(int nodes) {
        scheduler = new Scheduler(1);
        world = Product.worldOfLists(scheduler, nodes, (context, checkpoint) -> {
            NumberList list = new NumberList(context, checkpoint, false, FileStore.ARCHIVE_SUFFIX);
            if (readsAtOpening && checkpoint != null) {
                list.load(checkpoint.files());
            }
            return list;
        });
        inspector = new Inspector(world);
        first = world.node(1);
        third = world.node(3);
        for (int number = 0; number < NUMBERS; number++) {
            inspector.ask(SHARD, new NumberList.Add(number, 0));
        }
        scheduler.runFor(3000);
    }

    private void emptyTheThirdDisk() {
        third.mount(third.newDisk(), third.configDisk());
        third.start();
    }

    private SimulatedMember replica(SimulatedNode node) {
        return world.group(SHARD).on(node.id());
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, 600_000)).isTrue();
    }

    private static List<String> days(int count) {
        return IntStream.range(0, count)
                .mapToObj(day -> SHARD + "/files/numbers-" + (2 * day + 1) + FileStore.ARCHIVE_SUFFIX)
                .toList();
    }
}
