package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.offload.Offloader;
import clickledger.core.backup.Gap;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.FileRef;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.Attempt;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.TokenRequests;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Layout;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.testkit.KnownIssue;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old days go to buckets that fail and lie. At each deletion the world checks that both truly had the file. */
class OffloadSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 12);

    private final OffloadScript script = new OffloadScript(0, Setup.small(4, false, 40));

    @Test
    void leadersThatOverlapAmidFaultsLoseNothing() {
        List<List<String>> failures = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                OffloadSimulationTest::runWithFaults);
        assertThat(failures.stream().flatMap(List::stream))
                .anyMatch(failure -> failure.contains("the bucket doesn't answer"));
    }

    static List<String> runWithFaults(long seed) {
        OffloadScript run = new OffloadScript(seed, Setup.draw(seed));
        run.age(40);
        AtomicBoolean paused = new AtomicBoolean();
        run.pause = () -> {
            if (run.random.nextInt(200) == 0 && !paused.getAndSet(true)) {
                run.advance(run.newOffloader());
                paused.set(false);
            }
        };
        run.failingShare = 0.003;
        run.schedule.faults().start();
        Offloader leader = run.newOffloader();
        for (int step = 0; step < 12; step++) {
            run.advance(leader);
            run.schedule.work(8, 0);
        }
        run.schedule.faults().heal();
        run.failingShare = 0;
        run.pause = () -> {};
        long endMs = run.schedule.sealAll();
        run.offloadAll();
        run.awaitEviction();
        assertThat(run.state().throughPeriod())
                .isGreaterThanOrEqualTo(run.world.spec().firstPeriod());
        run.schedule.audit(Math.max(endMs, run.schedule.sealAll()));
        return run.failures;
    }

    @Test
    void ledgerRunsThatNoMergeTakesFollowAndAnEmptiedNodeCopiesNone() throws IOException {
        for (int request = 0; request < 300; request++) {
            script.schedule
                    .writers()
                    .sendAttempts(List.of(new Attempt(
                            "c" + request, 1, 1, script.schedule.time().nowMs(), 1, null)));
            script.schedule.sendThenSkip(1, 60_000);
            script.world.scheduler().runFor(1000);
        }
        script.age(0);
        script.offloadAll();
        script.awaitEviction();
        assertThat(script.disks.get("far").list("")).anyMatch(folder -> folder.startsWith("ledger-"));

        script.failingShare = 1;
        SimulatedNode emptied = script.world.node(1);
        emptied.crash();
        emptied.mount(emptied.newDisk(), emptied.configDisk());
        emptied.start();
        script.schedule.sendThenSkip(3, 60_000);
        long endMs = script.schedule.sealAll();
        assertThat(script.copiesLeft()).isEmpty();

        script.failingShare = 0;
        script.schedule.audit(endMs);
    }

    @Test
    void aChildDeletesWhatItHasInheritedAndALaterOneNeverGetsIt() {
        GrowthOperator operator = growAndOffload();

        script.failingShare = 1;
        operator.want(2);
        operator.awaitEnd();
        script.failingShare = 0;

        script.schedule.work(20, 0);
        script.schedule.audit(script.schedule.sealAll());
        assertThat(script.copiesLeft()).isEmpty();
    }

    /** These logs are far too short to be trimmed for their size. */
    @Test
    void aNewReplicaReplaysNoOffloadedDay() {
        script.world.nodes().forEach(node -> node.setLogKeep("1g"));
        restartAll();
        growAndOffload();
        restartAll();

        script.failingShare = 1;
        SimulatedNode emptied = script.world.node(1);
        emptied.crash();
        emptied.mount(emptied.newDisk(), emptied.configDisk());
        emptied.start();
        Set<String> written = new TreeSet<>();
        for (int step = 0; step < 600; step++) {
            script.world.scheduler().runFor(100);
            emptied.dataDisk().paths("click-.*/files/(attempts|verdicts)-.*").stream()
                    .filter(path -> script.heldTwice(ShardId.click(0), path.substring(path.lastIndexOf('/') + 1))
                            .isPresent())
                    .forEach(written::add);
        }

        assertThat(written).as("offloaded files that it wrote again").isEmpty();
        assertThat(emptied.ready()).isTrue();
        assertThat(emptied.report().mends()).isEmpty();
        script.failingShare = 0;
        script.schedule.audit(script.schedule.sealAll());
    }

    @Test
    void aBackupLeavesThemOutAndTheRestoredClusterSharesTheBuckets() throws IOException {
        offloadSomeDays();
        SimulatedDisk disk = new SimulatedDisk(script.random.split());
        FaultSchedule.Confirmed confirmed = script.schedule.confirmed();
        Backup.Result backup = new Backup(
                        new SimulatedBackupSource(script.schedule, 0), new BackupFolder(disk), _ -> {})
                .take(1, false);
        assertThat(backup.lostFiles()).isEmpty();

        OffloadScript restored = new OffloadScript(1, Setup.small(4, false, 40));
        restored.disks.putAll(script.disks);
        Restore restore = Restore.of(new BackupFolder(disk), null, Map.of("offload.url", "s3://near"));
        restored.world.restore(restore);
        restored.schedule.continueFrom(script.schedule, restore.snapshot().completeThroughMs(), confirmed);
        RestoreTest.accept(restored.world, new Gap.Accept(restore.snapshot().completeThroughMs(), "test"));
        RestoreTest.accept(restored.world, new TokenRequests.AcceptRestored("test"));
        restored.schedule.sealAll();
        restored.offloadAll();

        assertThat(restored.state().throughPeriod())
                .isGreaterThan(script.state().throughPeriod());
        restored.schedule.audit(restored.schedule.sealAll());
    }

    @Test
    void theScrubMendsEitherCopyAndNamesAFileThatBothLackUntilItIsBack() throws IOException {
        offloadSomeDays();
        SimulatedDisk near = script.disks.get("near");
        SimulatedDisk far = script.disks.get("far");
        List<String> keys =
                near.list("archive").stream().map(name -> "archive/" + name).toList();
        List<byte[]> sound = keys.stream().map(key -> near.peek(key).clone()).toList();
        near.flipBit(keys.get(0));
        far.delete(keys.get(1));
        near.flipBit(keys.get(2));
        far.flipBit(keys.get(2));
        far.delete("receipts");
        script.schedule
                .time()
                .advanceTo(script.schedule.time().nowMs() + Duration.ofDays(30).toMillis());

        script.newOffloader().scrub(1L << 40);
        assertThat(script.state().scrub().lost())
                .map(lost -> "archive/" + lost.file().name())
                .containsExactly(keys.get(2));
        near.replace(keys.get(2), sound.get(2));
        script.newOffloader().scrub(1);

        assertThat(script.state().scrub().lost()).isEmpty();
        assertThat(keys).map(near::peek).containsExactlyElementsOf(sound);
        assertThat(keys).map(far::peek).containsExactlyElementsOf(sound);
    }

    @Test
    void anEmptiedBucketIsFilledAndTwoNewOnesAreRefused() throws IOException {
        offloadSomeDays();
        script.disks.put("far", new SimulatedDisk(script.random.split()));
        script.offloadAll();
        assertThat(script.disks.get("far").list("archive"))
                .isNotEmpty()
                .isEqualTo(script.disks.get("near").list("archive"));

        script.disks.clear();
        List.of("one", "two").forEach(address -> script.disks.put(address, new SimulatedDisk(script.random.split())));
        script.world.nodes().forEach(SimulatedNode::kill);
        script.world.nodes().forEach(SimulatedNode::start);
        script.schedule.faults().awaitRecovery();
        tryAFewTimes();
        assertThat(script.failures.getLast()).contains("change one URL at a time");
        assertThat(script.state().stores()).containsExactly("far", "near");
    }

    @Test
    void anEmptiedBucketIsFilledThoughAnotherClusterHasMarkedItFirst() throws IOException {
        offloadSomeDays();
        script.disks.put("far", new SimulatedDisk(script.random.split()));
        OffloadScript other = new OffloadScript(1, Setup.small(4, false, 40));
        other.disks.putAll(script.disks);
        other.offloadAll();

        script.offloadAll();

        assertThat(script.disks.get("far").list("archive"))
                .isNotEmpty()
                .isEqualTo(script.disks.get("near").list("archive"));
    }

    @Test
    void aNodeThatWasAwayKeepsTheLastSoundCopyUntilTheBucketsAreMendedFromIt() throws IOException {
        script.age(30);
        script.leadersView = real -> Interposer.around(BlobStore.class, real, (method, _, call) -> {
            if (method.equals("create") && script.world.node(1).running()) {
                script.world.node(1).kill();
            }
            return call.get();
        });
        tryAFewTimes();
        script.newOffloader().scrub(1L << 40);
        script.world.scheduler().runFor(30_000);
        String copy = script.copiesLeft().getFirst();
        String key = "archive" + copy.substring(copy.lastIndexOf('/'));
        byte[] sound = script.disks.get("near").peek(key).clone();
        script.disks.values().forEach(disk -> disk.flipBit(key));

        script.world.node(1).start();
        script.world.scheduler().runFor(60_000);
        assertThat(script.copiesLeft()).containsExactly(copy);

        FileRef file;
        try (var sink = new MemoryFileStore().create(copy.split("/", -1)[2])) {
            sink.write(sound);
            file = sink.finish();
        }
        script.leadersView = real -> real;
        script.reportLost(ShardId.clickNamed(copy.split("/", -1)[1]).orElseThrow(), file);
        script.newOffloader().scrub(1);
        assertThat(script.disks.values()).map(disk -> disk.peek(key)).containsOnly(sound);
        assertThat(script.state().scrub().lost()).isEmpty();
        script.awaitEviction();
    }

    @Test
    void aReportedRunThatTheLedgerNoLongerNeedsIsForgotten() throws IOException {
        offloadSomeDays();
        script.reportLost(ShardId.ledger(0), new FileRef("publishes-0-1.run", 1, 1));
        assertThat(script.state().scrub().lost()).hasSize(1);

        script.newOffloader().scrub(1);

        assertThat(script.state().scrub().lost()).isEmpty();
    }

    @Test
    void archiveFilesThatArePutBackWithoutReceiptsAreTaken() throws IOException {
        offloadSomeDays();
        script.disks.get("near").delete("receipts");
        script.disks.put("far", new SimulatedDisk(script.random.split()));

        script.offloadAll();

        assertThat(script.state().scrub().lost()).isEmpty();
        assertThat(script.disks.get("far").list("archive"))
                .isEqualTo(script.disks.get("near").list("archive"));
    }

    @Test
    void twoAddressesOfOneBucketGetNothing() {
        script.disks.put("far", script.disks.get("near"));
        script.age(20);
        tryAFewTimes();
        assertThat(script.failures.getLast()).contains("are the same store");
        assertThat(script.state().isEmpty()).isTrue();
    }

    @Test
    void norDoesABucketThatConfirmsUploadsAndDropsThem() {
        script.leadersView = real ->
                Interposer.wrap(BlobStore.class, real, "create", (_, _) -> new MemoryFileStore().create("dropped"));
        script.age(20);
        tryAFewTimes();
        assertThat(script.failures.getLast()).contains("doesn't give the same bytes back");
        assertThat(script.state().isEmpty()).isTrue();
    }

    @Test
    void replicasKeepWhatAWrongLeaderHasOnlyLoggedUntilTheScrubHasUploadedIt() throws IOException {
        script.offloadAll();
        script.age(20);
        Offloaded state = script.state();
        script.inspector.ask(
                ShardId.CONTROL,
                new Offloaded.Change(
                        state, state.withDaysThrough(script.world.spec().firstPeriod())));
        script.world.scheduler().runFor(30_000);
        assertThat(script.copiesLeft()).isNotEmpty();

        script.newOffloader().scrub(1L << 40);

        script.awaitEviction();
    }

    /** It shows that the world notices. The planted bug is that the leader's probe of the two buckets goes nowhere. */
    @Test
    void aDeletionThatLeavesOneCopyIsCaught() {
        script.disks.put("far", script.disks.get("near"));
        script.leadersView = real -> Interposer.around(
                BlobStore.class,
                real,
                (method, arguments, call) ->
                        method.equals("put") && arguments[0].toString().startsWith("probes/") ? null : call.get());

        assertThatThrownBy(this::offloadSomeDays)
                .hasMessageContaining("which the durable checkpoint names, was deleted");
    }

    @Test
    void aNewBucketCountsAsFullOnlyOnceItHasWhatTheOtherCouldNotGiveForAWhile() throws IOException {
        script.age(200);
        script.offloadAll();
        script.awaitEviction();
        SimulatedDisk near = script.disks.get("near");
        Map<String, byte[]> sound = new TreeMap<>();
        near.paths("archive/.*").forEach(key -> sound.put(key, near.peek(key).clone()));
        assertThat(sound).hasSizeGreaterThan(2 * Offloaded.Scrub.MAX_LOST);
        sound.keySet().forEach(near::flipBit);
        script.disks.get("far").empty();
        tryAFewTimes();

        for (Map.Entry<String, byte[]> file : sound.entrySet()) {
            near.replace(file.getKey(), file.getValue());
        }
        script.newOffloader().scrub(1);

        assertThat(script.state().stores()).containsExactly("near");
        script.offloadAll();
        assertThat(script.state().stores()).containsExactly("far", "near");
        assertThat(script.disks.get("far").list("archive")).hasSize(sound.size());
    }

    @Test
    void aBucketThatLosesObjectsButKeepsItsMarkIsFilledAgain() throws IOException {
        offloadSomeDays();
        Offloader leader = script.newOffloader();
        leader.spotCheck();
        assertThat(script.state().stores()).containsExactly("far", "near");
        script.disks.get("far").delete("archive");

        leader.spotCheck();

        assertThat(script.state().stores()).containsExactly("near");
        script.offloadAll();
        assertThat(script.state().stores()).containsExactly("far", "near");
        assertThat(script.disks.get("far").list("archive"))
                .isEqualTo(script.disks.get("near").list("archive"));
    }

    @Test
    void anyOneLostObjectShowsWithinOneRoundOfChecks() throws IOException {
        offloadSomeDays();
        SimulatedDisk far = script.disks.get("far");
        List<String> objects = far.paths("(archive|ledger-\\d+)/[^/]*");
        int daysAndRuns = daysAndRuns(far);
        for (int i = 0; i < objects.size(); i += Math.ceilDiv(objects.size(), 8)) {
            far.delete(objects.get(i));
            Offloader leader = script.newOffloader();
            for (int checks = 0; checks < daysAndRuns; checks++) {
                leader.spotCheck();
            }

            assertThat(script.state().stores()).as(objects.get(i)).containsExactly("near");
            script.offloadAll();
            assertThat(far.exists(objects.get(i))).isTrue();
        }
    }

    @Test
    @KnownIssue(failsWith = "the full buckets after an object was altered")
    void soDoesOneThatWasAltered() throws IOException {
        offloadSomeDays();
        SimulatedDisk far = script.disks.get("far");
        far.flipBit(far.paths("archive/attempts-.*").getFirst());

        Offloader leader = script.newOffloader();
        for (int checks = daysAndRuns(far); checks > 0; checks--) {
            leader.spotCheck();
        }

        assertThat(script.state().stores())
                .as("the full buckets after an object was altered")
                .containsExactly("near");
    }

    private int daysAndRuns(SimulatedDisk bucket) {
        return bucket.paths("ledger-\\d+/[^/]*").size()
                + script.world
                        .node(1)
                        .dataDisk()
                        .paths("click-\\d+/files/manifest-.*")
                        .size();
    }

    @ParameterizedTest
    @ValueSource(strings = {"attempts-", "manifest-"})
    void aFileThatAllReplicasHaveLostKeepsNoOtherFromBeingOffloaded(String kind) throws IOException {
        script.age(30);
        String lost = firstFile(kind);
        Map<String, byte[]> sound = new TreeMap<>();
        // A manifest that is lost alone is made again.
        for (String path : new TreeSet<>(List.of(lost, firstFile("attempts-")))) {
            sound.put(path, script.world.node(1).dataDisk().peek(path).clone());
            lose(path, script.world.nodes());
        }

        script.offloadAll();

        assertThat(script.state().throughPeriod())
                .isGreaterThan(script.world.spec().firstPeriod());
        assertThat(script.state().scrub().lost())
                .map(named -> named.shard() + "/files/" + named.file().name())
                .containsExactly(lost);
        script.newOffloader().spotCheck();
        assertThat(script.state().stores()).hasSize(2);

        for (SimulatedNode node : script.world.nodes()) {
            for (Map.Entry<String, byte[]> file : sound.entrySet()) {
                node.dataDisk().replace(file.getKey(), file.getValue());
            }
        }
        script.newOffloader().scrub(1);
        assertThat(script.state().scrub().lost()).isEmpty();
        script.awaitEviction();
    }

    @ParameterizedTest
    @ValueSource(strings = {"attempts-", "manifest-"})
    void aRestoreBringsBackAFileThatOnlyItsBackupHas(String kind) throws IOException {
        script.age(30);
        BackupFolder folder = new BackupFolder(new SimulatedDisk(script.random.split()));
        backUp(folder);
        for (String path : new TreeSet<>(List.of(firstFile(kind), firstFile("attempts-")))) {
            lose(path, script.world.nodes());
        }
        script.offloadAll();
        assertThat(script.state().scrub().lost()).hasSize(1);
        assertThat(backUp(folder).lostFiles()).isEmpty();

        OffloadScript restored = restoreFrom(folder);
        restored.newOffloader().scrub(1);

        assertThat(restored.state().scrub().lost()).isEmpty();
    }

    @Test
    void aBackupNamesAFileThatNeitherItNorABucketHas() throws IOException {
        script.age(30);
        String lost = firstFile("attempts-");
        lose(lost, script.world.nodes());
        script.offloadAll();

        assertThat(backUp(new BackupFolder(new SimulatedDisk(script.random.split())))
                        .lostFiles())
                .singleElement()
                .asString()
                .endsWith(lost.substring(lost.lastIndexOf('/') + 1));
    }

    /** The command's client repeats whatever is only unavailable, for minutes. */
    @Test
    void aReplicaSaysThatAnOffloadedFileIsLostOnlyIfBothBucketsDo() throws IOException {
        script.age(30);
        lose(firstFile("attempts-"), script.world.nodes());
        script.offloadAll();
        script.awaitEviction();
        Offloaded.LostFile lost = script.state().scrub().lost().getFirst();
        SimulatedBackupSource cluster = new SimulatedBackupSource(script.schedule, 0);

        assertThatThrownBy(() -> cluster.piece(lost.shard(), 1, lost.file(), 0))
                .isInstanceOf(FileNotFoundException.class);
        script.failingShare = 1;
        assertThatThrownBy(() -> cluster.piece(lost.shard(), 1, lost.file(), 0))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(FileNotFoundException.class);
    }

    @Test
    void aFileThatOnlyAFormerVoterHasIsNotGivenUp() throws IOException {
        OffloadScript run = new OffloadScript(0, Setup.small(4, false, 40).in(Layout.oneSite(4)));
        for (SimulatedNode node : run.world.nodes()) {
            node.setLogKeep("8k");
            node.kill();
            node.start();
        }
        run.age(10);
        ShardId clicks = ShardId.click(0);
        Group group = run.world.group(clicks);
        run.inspector.ask(clicks, new SaveCheckpoint());
        run.world.scheduler().runFor(5000);
        List<SimulatedNode> before =
                group.members().stream().map(SimulatedMember::node).toList();
        SimulatedNode away = before.getFirst();
        String path = away.dataDisk().paths(clicks + "/files/attempts-.*").getFirst();
        away.kill();
        for (SimulatedNode node : run.world.nodes()) {
            if (!before.contains(node)) {
                node.expectDiskErrors();
                node.dataDisk().hangAt(path);
            }
        }
        run.inspector.ask(ShardId.CONTROL, new RosterChange.Assign(away.id(), Roster.Duty.DRAINED));
        run.world.scheduler().runFor(90_000);
        for (SimulatedNode node : before.subList(1, 3)) {
            node.mount(node.newDisk(), node.configDisk());
            node.expectDiskErrors();
            node.dataDisk().hangAt(path);
            node.start();
            run.world.scheduler().runFor(20_000);
        }
        run.world.nodes().forEach(node -> node.dataDisk().hangAt(null));
        assertThat(run.world.nodes())
                .filteredOn(node -> node.dataDisk().exists(path))
                .map(SimulatedNode::id)
                .containsExactly(away.id());

        Offloader offloader = run.newOffloader();
        for (int step = 0; step < 10; step++) {
            run.advance(offloader);
        }
        run.world.scheduler().runFor(20_000);
        away.start();
        run.world.scheduler().runFor(60_000);
        run.offloadAll();

        assertThat(run.heldTwice(clicks, path.substring(path.lastIndexOf('/') + 1)))
                .isPresent();
        assertThat(run.state().scrub().lost()).isEmpty();
        assertThat(group.on(away.id()).disk().checkpoint()).isNull();
    }

    @Test
    void aFileThatIsLeftBehindJoinsAFullListAndStaysOnIt() throws IOException {
        script.age(30);
        script.advance(script.newOffloader());
        script.advance(script.newOffloader());
        String lost = firstFile("attempts-");
        lose(lost, script.world.nodes());
        for (int other = 0; other < Offloaded.Scrub.MAX_LOST; other++) {
            script.reportLost(ShardId.click(0), new FileRef("other-" + other, 1, 1));
        }

        script.offloadAll();
        script.reportLost(ShardId.click(0), new FileRef("one more", 1, 1));
        Offloader leader = script.newOffloader();
        leader.scrub(1);
        leader.scrub(1);

        assertThat(script.state().throughPeriod())
                .isGreaterThan(script.world.spec().firstPeriod());
        assertThat(backUp(new BackupFolder(new SimulatedDisk(script.random.split())))
                        .lostFiles())
                .singleElement()
                .asString()
                .endsWith(lost.substring(lost.lastIndexOf('/') + 1));
    }

    @Test
    void aDayThatHasLostManyFilesTakesOneEntryAndARestoreBringsThemBack() throws IOException {
        int many = 2 * Offloaded.Scrub.MAX_LOST;
        for (int segment = 0; segment <= many; segment++) {
            script.schedule
                    .writers()
                    .sendAttempts(List.of(new Attempt(
                            "c" + segment, 1, 1, script.schedule.time().nowMs(), 1, null)));
            script.world.scheduler().runFor(1000);
            script.inspector.ask(ShardId.click(0), new SaveCheckpoint());
        }
        script.age(0);
        BackupFolder folder = new BackupFolder(new SimulatedDisk(script.random.split()));
        backUp(folder);
        List<String> paths = script.world.node(1).dataDisk().paths("click-0/files/attempts-.*");
        for (String path : paths.subList(0, many)) {
            lose(path, script.world.nodes());
        }

        script.offloadAll();
        script.newOffloader().scrub(1);

        assertThat(script.state().scrub().lost())
                .map(lost -> lost.file().name())
                .containsExactly(ArchiveNames.ofDay(script.world.spec().firstPeriod()));
        script.newOffloader().spotCheck();
        assertThat(script.state().stores()).hasSize(2);
        assertThat(backUp(new BackupFolder(new SimulatedDisk(script.random.split())))
                        .lostFiles())
                .hasSize(many);
        assertThat(backUp(folder).lostFiles()).isEmpty();
        OffloadScript restored = restoreFrom(folder);
        restored.newOffloader().scrub(1);
        assertThat(restored.state().scrub().lost()).isEmpty();
        assertThat(script.disks.get("far").paths("archive/attempts-.*"))
                .containsAll(paths.subList(0, many).stream()
                        .map(path -> path.replace("click-0/files", "archive"))
                        .toList());
    }

    /** Earlier releases put no manifest into the buckets. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true"})
    void aManifestThatAllReplicasLoseComesBackFromTheBuckets(boolean restart, boolean ofEarlierRelease)
            throws IOException {
        offloadSomeDays();
        if (ofEarlierRelease) {
            for (SimulatedDisk bucket : script.disks.values()) {
                for (String key : bucket.paths(".*manifest-.*")) {
                    bucket.delete(key);
                }
            }
            script.schedule
                    .time()
                    .advanceTo(
                            script.schedule.time().nowMs() + Duration.ofDays(30).toMillis());
            script.schedule.sealAll();
            script.newOffloader().scrub(1L << 40);
        }
        String path = firstFile("manifest-");
        byte[] sound = script.world.node(1).dataDisk().peek(path).clone();

        lose(path, script.world.nodes());
        if (restart) {
            restartAll();
        }
        script.world.scheduler().runFor(60_000);

        assertThat(script.world.nodes())
                .allSatisfy(node -> assertThat(node.dataDisk().paths(path))
                        .map(node.dataDisk()::peek)
                        .containsExactly(sound));
        GrowthOperator operator = new GrowthOperator(script.world);
        operator.want(1);
        operator.awaitEnd();
        script.schedule.work(10, 0);
        script.schedule.audit(script.schedule.sealAll());
    }

    @Test
    void soDoesOneThatARestoredBackupLacked() throws IOException {
        offloadSomeDays();
        String path = firstFile("manifest-");
        SimulatedDisk disk = new SimulatedDisk(script.random.split());
        backUp(new BackupFolder(disk));
        // The backup's first round may have copied the day's files, from which the manifest would be made again.
        String name = path.substring(path.lastIndexOf('/') + 1);
        for (String copy : disk.paths("click-0/.*(" + name + "|attempts-click-0-0000000000-.*)")) {
            disk.delete(copy);
        }

        OffloadScript restored = new OffloadScript(1, Setup.small(4, false, 40));
        restored.world.nodes().forEach(SimulatedNode::expectDamagedFiles);
        restore(new BackupFolder(disk), restored);
        restored.world.scheduler().runFor(60_000);

        assertThat(restored.world.nodes())
                .allSatisfy(node -> assertThat(node.dataDisk().paths(path)).hasSize(1));
    }

    private OffloadScript restoreFrom(BackupFolder folder) throws IOException {
        OffloadScript restored = new OffloadScript(1, Setup.small(4, false, 40));
        restore(folder, restored);
        return restored;
    }

    private void restore(BackupFolder folder, OffloadScript into) throws IOException {
        into.disks.putAll(script.disks);
        into.world.restore(Restore.of(folder, null, Map.of("offload.url", "s3://near")));
        into.schedule.time().advanceTo(script.schedule.time().nowMs());
    }

    private Backup.Result backUp(BackupFolder folder) throws IOException {
        return new Backup(new SimulatedBackupSource(script.schedule, 0), folder, _ -> {}).take(1, false);
    }

    @Test
    void aFileIsNotGivenUpWhileItMayBeOnAColdDiskThatIsAway() throws IOException {
        script.age(30);
        String lost = firstFile("attempts-");
        lose(lost, script.world.nodes().subList(1, 3));
        script.world.node(1).expectDamagedFiles();
        script.world.node(1).dataDisk().takeTargetAway(lost);

        tryAFewTimes();

        assertThat(script.failures.getLast()).contains("gives a sound copy of attempts-");
        assertThat(script.state().isEmpty()).isTrue();
    }

    private String firstFile(String kind) {
        return script.world
                .node(1)
                .dataDisk()
                .paths("click-0/files/" + kind + ".*")
                .getFirst();
    }

    static void lose(String path, List<SimulatedNode> nodes) throws IOException {
        for (SimulatedNode node : nodes) {
            node.expectDamagedFiles();
            node.dataDisk().delete(path);
        }
    }

    private GrowthOperator growAndOffload() {
        GrowthOperator operator = new GrowthOperator(script.world);
        script.schedule.work(30, 2);
        operator.want(1);
        operator.awaitEnd();
        script.age(20);
        script.offloadAll();
        script.awaitEviction();
        return operator;
    }

    private void restartAll() {
        script.world.nodes().forEach(SimulatedNode::kill);
        script.world.nodes().forEach(SimulatedNode::start);
        assertThat(script.world
                        .scheduler()
                        .runUntil(() -> script.world.nodes().stream().allMatch(SimulatedNode::ready), 60_000))
                .isTrue();
    }

    private void offloadSomeDays() {
        script.age(30);
        script.offloadAll();
        script.awaitEviction();
    }

    private void tryAFewTimes() {
        for (int step = 0; step < 10; step++) {
            script.advance(script.newOffloader());
        }
    }
}
