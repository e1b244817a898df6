package clickledger.simulation;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.server.admin.health.StatusProblems;
import clickledger.simulation.world.Layout;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new replica votes and serves with the recent days, and copies the old ones behind. */
class RecentDaysFirstTest {
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 8);
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 1);
    private static final ShardId CLICKS = ShardId.click(0);
    private static final int DAYS = 8;

    /** Above the reserve, but within the margin that old files leave. */
    private static final long NO_ROOM_TO_SPARE = 1200;

    @Test
    void itCopiesAsMuchBeforeItServesAtTenTimesTheAge() {
        List<Long> copied = Runs.all(List.of(5, 50), days -> days + " days", days -> {
            Story story = new Story(1, 3, days);
            SimulatedNode node = story.emptyDisk(3);
            story.await(() -> story.replica(node).serving());
            long files = story.replica(node).disk().files().list().stream()
                    .filter(name -> name.startsWith("attempts-") || name.endsWith(".locator"))
                    .count();
            story.awaitOldFiles();
            assertThat(node.report().mends()).isEmpty();
            assertThat(node.report().replicaFailures()).isZero();
            return files;
        });

        assertThat(copied.getLast()).isLessThan(copied.getFirst() + Story.FILES_A_DAY);
    }

    @Test
    void theStatusCountsTheCopiesAndTheLeadStaysAway() {
        Story story = new Story(1, 3, DAYS);
        SimulatedNode node = story.emptyDisk(3);
        story.await(node::ready);
        story.world.group(CLICKS).passLeadTo(story.replica(node));
        story.scheduler.runFor(30_000);

        assertThat(story.replica(node).believesItLeads()).isFalse();
        assertThat(story.status())
                .anyMatch(line -> line.contains("the old days have 2 copies in reach, and 1 under way: click-0"))
                .anyMatch(line -> line.contains("node 3 has 1 MiB of old days left to copy"));
        story.audit();
    }

    @Test
    void theLeadDoesNotComeHomeBeforeTheOldFiles() {
        Story story = new Story(1, 3, DAYS);
        story.scheduler.runFor(30_000);
        SimulatedNode home = story.world.group(CLICKS).leaders().getFirst().node();
        story.emptyDisk(home.id());
        story.await(home::ready);

        story.scheduler.runFor(40_000);
        assertThat(story.replica(home).believesItLeads()).isFalse();

        story.awaitOldFiles();
        story.await(() -> story.replica(home).believesItLeads());
    }

    @Test
    void verdictsThatMayWaitForABackfillComeFirst() {
        Story story = new Story(1, 3, 2);
        story.writers.sendVerdicts(List.of(story.voidOf(0)));
        story.await(story.writers::allAnswered);
        story.pass(DAYS);
        SimulatedNode node = story.emptyDisk(3);
        story.await(node::ready);

        assertThat(story.replica(node).disk().isWhole()).isFalse();
        assertThat(story.replica(node).disk().files().list()).anyMatch(name -> name.startsWith("verdicts-click"));
    }

    @Test
    void aRestartDoesNotWaitForThemEither() {
        Story story = new Story(1, 3, DAYS);
        SimulatedNode node = story.emptyDisk(3);
        story.await(node::ready);
        node.cutPower();
        node.start();
        story.await(node::ready);

        assertThat(story.replica(node).disk().isWhole()).isFalse();
        story.awaitOldFiles();
        assertThat(node.report().mends()).isEmpty();
    }

    @Test
    void untilAnUpgradeIsFinishedItCopiesAllFirst() {
        Story story = new Story(1, 3, DAYS, FormatVersion.OLDEST_WRITTEN);
        SimulatedNode node = story.emptyDisk(3);
        story.await(() -> story.replica(node).serving());

        assertThat(story.replica(node).disk().isWhole()).isTrue();
    }

    @Test
    void whileTheOnlyCopyIsAwayClicksFlowAndOldVoidsWait() {
        Story story = new Story(1, 3, DAYS);
        for (int id : List.of(2, 3)) {
            SimulatedNode node = story.emptyDisk(id);
            story.await(node::ready);
        }
        story.world.node(1).kill();
        story.letOldFilesCome();
        story.click("today");
        story.await(story.writers::allAnswered);

        story.touchOldDays();
        story.scheduler.runFor(30_000);
        assertThat(story.voided()).isZero();
        assertThat(story.status()).anyMatch(line -> line.contains("the old days have 0 copies in reach"));
        assertThat(story.world.nodes().stream().skip(1))
                .allMatch(node -> node.report().replicaFailures() == 0);

        story.world.node(1).start();
        story.await(story.writers::allAnswered);
        assertThat(story.voided()).isEqualTo(2);
        story.audit();
    }

    @Test
    void aLeaderFetchesWhatAnOldVoidNeedsAheadOfTheRest() {
        Story story = new Story(1, 3, 20);
        SimulatedNode node = story.emptyDisk(3);
        node.setCopyRate("1k");
        node.kill();
        node.start();
        story.await(node::ready);
        story.letOldFilesCome();

        story.inspector.askAsLeader(story.replica(node), new StoreVerdicts(List.of(story.voidOf(0))));

        assertThat(story.voided()).isOne();
        assertThat(story.replica(node).disk().files().list())
                .anyMatch(name -> name.startsWith("attempts-click-0-0000000000"))
                .noneMatch(name -> name.startsWith("attempts-click-0-0000000010"));
        assertThat(node.report().replicaFailures()).isZero();
    }

    @Test
    void aDrainedReplicaStaysUntilItsSuccessorHasThemEvenThroughARestart() {
        Story story = new Story(1, 4, DAYS);
        SimulatedNode leaving = story.voters().getFirst();
        SimulatedNode coming = story.drain(leaving);
        story.await(() -> story.replica(coming).serving());
        for (SimulatedNode restarted : List.of(leaving, coming)) {
            restarted.kill();
            story.scheduler.runFor(10_000);
            restarted.start();
            story.scheduler.runFor(10_000);
            assertThat(story.voters()).contains(leaving);
        }

        story.letOldFilesCome();
        story.await(() -> story.replica(leaving).disk().checkpoint() == null);
        assertThat(story.replica(coming).disk().isWhole()).isTrue();
        story.audit();
    }

    @Test
    void aVoterThatWasDroppedWhileAwayKeepsTheLastCopyAndGivesIt() {
        Story story = new Story(1, 4, DAYS);
        SimulatedNode away = leaveTheLastCopyWithAFormerVoter(story);

        away.start();

        story.await(() -> story.replica(away).disk().checkpoint() == null);
        assertThat(story.voters()).allMatch(node -> story.replica(node).disk().isWhole());
        story.audit();
    }

    @Test
    void aBackupCallsNoFileLostThatAFormerVoterMayHave() throws IOException {
        Story story = new Story(1, 4, DAYS);
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
        BackupSource source = new SimulatedBackupSource(story.schedule, () -> story.scheduler.runFor(100));
        Supplier<Backup> backup = () -> new Backup(source, new BackupFolder(disk), _ -> {});
        backup.get().take(3, false);
        disk.delete(disk.paths(".*attempts-click-0-0000000000.*").getFirst());
        SimulatedNode away = leaveTheLastCopyWithAFormerVoter(story);

        assertThatThrownBy(() -> backup.get().take(3, true))
                .hasMessageContaining("no replica of click-0 gives attempts-click-0-0000000000");

        away.start();
        story.awaitOldFiles();
        assertThat(backup.get().take(3, true).lostFiles()).isEmpty();
    }

    /** Gives that node, which is down. */
    private static SimulatedNode leaveTheLastCopyWithAFormerVoter(Story story) {
        List<SimulatedNode> before = story.voters();
        SimulatedNode away = before.getFirst();
        away.kill();
        SimulatedNode coming = story.drain(away);
        // Its other replicas need the room to come.
        story.letOldFilesCome();
        coming.expectDiskErrors();
        coming.dataDisk().hangAt(CLICKS + "/files/ids-0000000000.locator");
        story.await(() ->
                story.leadersVoters().size() == 3 && !story.leadersVoters().contains(away));
        for (SimulatedNode next : before.subList(1, 3)) {
            story.emptyDisk(next.id());
            story.await(next::ready);
        }
        coming.dataDisk().hangAt(null);
        story.letOldFilesCome();
        story.scheduler.runFor(30_000);
        assertThat(story.voters()).noneMatch(node -> story.replica(node).disk().isWhole());
        return away;
    }

    @Test
    void anOldFileThatAllHaveLostIsNamedAndHoldsNothingUp() {
        Story story = new Story(1, 3, DAYS);
        String name = story.replica(story.world.node(1))
                .disk()
                .files()
                .listWorkingFiles("attempts-")
                .getFirst();
        for (SimulatedNode node : story.world.nodes()) {
            node.expectDamagedFiles();
            node.dataDisk().flipBit(CLICKS + "/files/" + name);
        }
        SimulatedNode node = story.emptyDisk(3);
        story.letOldFilesCome();

        story.await(() -> node.ready() && !story.replica(node).disk().lacksOldFiles());

        story.await(() -> node.report().damagedFiles().contains(CLICKS + "/" + name));
    }

    enum Loss {
        IT_LOSES_POWER,
        ANOTHER_IS_DOWN,
        ANOTHER_LOSES_ITS_DISK
    }

    /** The steps are those by which the new click replica stores a file, a checkpoint or its note. */
    @ParameterizedTest
    @EnumSource(Loss.class)
    void aLossAtAnyStepCostsNoAnswerAndNoFile(Loss loss) {
        int steps = loseAt(Integer.MAX_VALUE, loss);
        assertThat(steps).isGreaterThan(30);
        int stride = Integer.getInteger("simulation.stride", 9);
        Runs.all(
                IntStream.range(0, steps)
                        .filter(step -> step % stride == 0)
                        .boxed()
                        .toList(),
                step -> loss + " at step " + step,
                step -> loseAt(step, loss));
    }

    @Test
    void amidAllFaults() {
        Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(), seed -> "seed " + seed, seed -> {
                    runWithFaults(seed);
                    return seed;
                });
    }

    /** Old files come only in moments, so that faults and the voids of old clicks meet replicas that lack old files. */
    static void runWithFaults(long seed) {
        FaultSchedule schedule = new FaultSchedule(seed);
        if (seed % 2 == 0) {
            schedule.withBackfills();
        }
        World world = schedule.world();
        Story.trimLogsEarly(world);
        for (int day = 1; day <= DAYS; day++) {
            schedule.work(8, day);
            schedule.sendThenSkip(4, DAY_MS);
        }
        schedule.sealAll();
        AtomicBoolean isHealed = new AtomicBoolean();
        letOldFilesTrickle(world, isHealed, true);
        schedule.faults().start();
        schedule.faults().emptyADisk();
        schedule.work(100, DAYS + 6);
        schedule.faults().heal();
        isHealed.set(true);
        schedule.audit(schedule.sealAll());
    }

    private static void letOldFilesTrickle(World world, AtomicBoolean isHealed, boolean holds) {
        boolean isLast = isHealed.get();
        for (SimulatedNode node : world.nodes()) {
            if (node.dataDisk().freeBytes() > 0) {
                node.dataDisk().setFull(false);
                if (holds && !isLast) {
                    node.dataDisk().setFreeBytes(NO_ROOM_TO_SPARE);
                }
            }
        }
        if (!isLast) {
            world.scheduler().after(holds ? 2000 : 30, () -> letOldFilesTrickle(world, isHealed, !holds));
        }
    }

    /** Gives the number of steps. */
    private static int loseAt(int step, Loss loss) {
        Story story = new Story(step % 7, loss == Loss.ANOTHER_LOSES_ITS_DISK ? 5 : 3, 6);
        SimulatedNode node = story.emptyDisk(3);
        SimulatedNode other = story.world.node(1 + step % 2);
        AtomicInteger steps = new AtomicInteger();
        node.crashWhen(taken -> {
            boolean isDue = taken.matches("click-0 wrote .*|disk: .* click-0/(checkpoint|lacks-old-files)")
                    && steps.getAndIncrement() == step;
            if (isDue) {
                story.scheduler.after(0, () -> {
                    story.touchOldDays();
                    switch (loss) {
                        case IT_LOSES_POWER -> node.cutPower();
                        case ANOTHER_IS_DOWN -> other.kill();
                        case ANOTHER_LOSES_ITS_DISK -> story.emptyDisk(other.id());
                    }
                });
                story.scheduler.after(5000, () -> story.world.nodes().forEach(SimulatedNode::start));
            }
            return isDue && loss == Loss.IT_LOSES_POWER;
        });
        story.await(() -> steps.get() > step
                || (node.ready() && story.replica(node).disk().isWhole()));
        int taken = steps.get();
        story.scheduler.runFor(6000);
        story.audit();
        return taken;
    }

    /** A cluster whose days each have two segments, and are sealed. */
    private static final class Story {
        static final int FILES_A_DAY = 4;

        final FaultSchedule schedule;
        final Scheduler scheduler;
        final World world;
        final Writers writers;
        final Inspector inspector;

        private final List<Attempt> firstClicks = new ArrayList<>();

        Story(long seed, int nodes, int days) {
            this(seed, nodes, days, FormatVersion.newest());
        }

        Story(long seed, int nodes, int days, int format) {
            schedule = new FaultSchedule(
                    seed, Setup.small(4, false, 1000).in(Layout.oneSite(nodes)), UnaryOperator.identity());
            world = schedule.world();
            world.beginWithFormat(format);
            scheduler = world.scheduler();
            writers = schedule.writers();
            inspector = new Inspector(world);
            trimLogsEarly(world);
            pass(days);
        }

        void pass(int days) {
            for (int day = 0; day < days; day++) {
                firstClicks.add(click("day " + day));
                for (int more = 1; more < 8; more++) {
                    click("day " + day + " " + more);
                    if (more % 4 == 3) {
                        await(writers::allAnswered);
                    }
                }
                schedule.time().advanceTo(schedule.time().nowMs() + DAY_MS);
                scheduler.runFor(500);
            }
            schedule.sealAll();
            scheduler.runFor(5000);
            click("after the checks");
            await(writers::allAnswered);
            inspector.ask(CLICKS, new SaveCheckpoint());
            scheduler.runFor(5000);
        }

        static void trimLogsEarly(World world) {
            for (SimulatedNode node : world.nodes()) {
                node.setLogKeep("8k");
                node.kill();
                node.start();
            }
        }

        Attempt click(String id) {
            Attempt click = new Attempt(id, 1, 1, schedule.time().nowMs(), 5, null);
            writers.sendAttempts(List.of(click));
            return click;
        }

        FraudVerdict voidOf(int day) {
            Attempt click = firstClicks.get(day);
            return new FraudVerdict(
                    "void " + day, click.clickId(), FraudVerdict.Action.VOID, null, click.eventTimeMs(), "ann");
        }

        /** Two voids, and a backfill of a click that is stored. */
        void touchOldDays() {
            writers.sendVerdicts(List.of(voidOf(0)));
            writers.sendVerdicts(List.of(voidOf(1)));
            Attempt stored = firstClicks.get(2);
            writers.sendAttempts(List.of(new Attempt(stored.clickId(), 1, 1, stored.eventTimeMs(), 5, null, "again")));
        }

        long voided() {
            return inspector.ask(CLICKS, new ReadClickStatus()).counters().voided();
        }

        SimulatedNode emptyDisk(int id) {
            SimulatedNode node = world.node(id);
            node.mount(node.newDisk(), node.configDisk());
            holdOldFilesBack(node);
            node.start();
            return node;
        }

        /** Gives the node that takes its click replica. */
        SimulatedNode drain(SimulatedNode leaving) {
            List<SimulatedNode> voters = voters();
            SimulatedNode coming = world.nodes().stream()
                    .filter(node -> !voters.contains(node))
                    .findAny()
                    .orElseThrow();
            holdOldFilesBack(coming);
            inspector.ask(ShardId.CONTROL, new RosterChange.Assign(leaving.id(), Roster.Duty.DRAINED));
            return coming;
        }

        private void holdOldFilesBack(SimulatedNode node) {
            node.crashWhen(step -> {
                if (step.endsWith(CLICKS + "/lacks-old-files")) {
                    node.dataDisk().setFreeBytes(NO_ROOM_TO_SPARE);
                }
                return false;
            });
        }

        void letOldFilesCome() {
            for (SimulatedNode node : world.nodes()) {
                node.crashWhen(null);
                node.dataDisk().setFull(false);
            }
        }

        List<SimulatedNode> voters() {
            await(() -> !world.group(CLICKS).leaders().isEmpty());
            return leadersVoters();
        }

        /** None without a leader. */
        List<SimulatedNode> leadersVoters() {
            return world.group(CLICKS).leaders().stream()
                    .limit(1)
                    .flatMap(leader -> leader.report().orElseThrow().voters().stream())
                    .map(world::node)
                    .toList();
        }

        SimulatedMember replica(SimulatedNode node) {
            return world.group(CLICKS).on(node.id());
        }

        List<String> status() {
            CompletableFuture<List<String>> status =
                    StatusProblems.of(world.node(2).services());
            await(status::isDone);
            return status.join();
        }

        void awaitOldFiles() {
            letOldFilesCome();
            await(() -> world.nodes().stream().allMatch(DiskFaults::isHealthy));
            assertThat(voters()).allMatch(node -> replica(node).disk().isWhole());
        }

        void audit() {
            awaitOldFiles();
            schedule.audit(schedule.sealAll());
        }

        void await(BooleanSupplier condition) {
            for (long endMs = scheduler.nowMs() + 120_000; !condition.getAsBoolean(); scheduler.runFor(20)) {
                assertThat(scheduler.nowMs()).isLessThan(endMs);
            }
        }
    }
}
