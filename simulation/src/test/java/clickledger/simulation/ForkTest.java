package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.FormatVersion;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Confirmed clicks that only one node still holds are set aside, and billed once after an operator has sent them again. */
@Order(2)
class ForkTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 1);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 60);

    @Test
    void afterAMachineWasPutBack() {
        run(ForkSchedule::putBackMachine);
    }

    @Test
    void alsoWithEntriesInFlight() {
        run(Math.ceilDiv(SCHEDULES, 2), ForkSchedule::putBackMachineFarAway);
    }

    @Test
    void whatIsConfirmedAfterAWordStaysThoughTheClusterTimeLags() {
        run(3, ForkSchedule::recoverWhileTheTimeLags);
    }

    @Test
    void alsoBeforeAnUpgradeIsFinished() {
        LongStream.rangeClosed(6, 8)
                .forEach(seed -> new ForkSchedule(seed, FormatVersion.OLDEST_WRITTEN).putBackMachine());
    }

    @Test
    void clicksThatAreTooOldToBillStayUntilTheyAreDiscarded() {
        run(Math.ceilDiv(SCHEDULES, 5), ForkSchedule::returnAfterTwoWeeks);
    }

    @Test
    void clicksThatAreOverADayOldAreBilledAsABackfill() {
        run(Math.ceilDiv(SCHEDULES, 5), ForkSchedule::returnAfterADay);
    }

    @Test
    void aReadErrorInEachDroppedFileLosesNothing() {
        run(schedule -> schedule.harmTheWitness(witness -> {
            witness.expectDiskErrors();
            witness.dataDisk().failFirstReads(".*/log\\.(dropped|aside)/.*");
        }));
    }

    @Test
    void archiveFilesThatADamagedCheckpointListedAreSetAsideAndSentAgain() {
        LongAdder withFiles = new LongAdder();
        run(Math.ceilDiv(SCHEDULES, 2), schedule -> withFiles.add(schedule.damageTheWitnessesCheckpoint() ? 1 : 0));
        assertThat(withFiles.sum()).as("schedules that had archived lost rows").isPositive();
    }

    @Test
    void whatStaysUnreadableIsSetAsideUntilItCanBeRead() {
        run(Math.ceilDiv(SCHEDULES, 5), ForkSchedule::loseSectorsForAWhile);
    }

    @Test
    void alsoIfTheMachineHasStartedSoOftenThatNoMarkShowsIt() {
        assertThat(new ForkSchedule(FIRST_SEED).outrunTheMarks())
                .as("it is believed")
                .isTrue();
    }

    @Test
    void afterAPowerCutTookTheMarksOfAnOldDisk() {
        LongAdder forks = new LongAdder();
        run(schedule -> {
            try {
                schedule.forgetTheMarks();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            forks.add(schedule.hasForked() ? 1 : 0);
        });
        assertThat(forks.sum())
                .as("schedules in which the old disk's history wins")
                .isPositive();
    }

    @Test
    void alsoIfTheWitnessSetsItsLogAside() {
        run(Math.ceilDiv(SCHEDULES, 5), schedule -> schedule.harmTheWitness(DrainedReplicaTest::damageLog));
    }

    @Test
    void alsoIfTheWitnessIsDrainedBeforeItReturns() {
        run(Math.ceilDiv(SCHEDULES, 5), ForkSchedule::drainTheWitness);
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "files/manifest-.*"})
    void alsoIfWhatListsTheDrainedWitnessesArchiveStaysUnreadable(String list) {
        LongAdder harmed = new LongAdder();
        run(Math.ceilDiv(SCHEDULES, 5), schedule -> harmed.add(schedule.drainTheWitnessAndLose(list) ? 1 : 0));
        assertThat(harmed.sum()).as("schedules that had set such a list aside").isPositive();
    }

    /** Only in some schedules does the leader's log begin too late to tell. */
    @Test
    void alsoIfTheDrainedWitnessIsLowOnDisk() {
        drain(witness -> witness.setDiskLow(true));
    }

    @Test
    void aDrainedReplicaGoesThoughItsCopyFillsTheDisk() {
        drain(DrainedReplicaTest::leaveNoRoomForACopy);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRevocationOfTheLosingHistoryStands(boolean checkpointed) {
        assertThat(new ForkSchedule(1).revokeInLosingHistory(checkpointed).revoked())
                .as("the confirmed revocation")
                .isNotNull();
    }

    @Test
    void daysSealAfterALedgerShardLostASeal() {
        assertThat(new ForkSchedule(1).sealsAfterLosingASeal(ShardId.ledger(0)))
                .as("the next day seals")
                .isTrue();
    }

    @Test
    void daysSealAfterTheControlShardLostASeal() {
        assertThat(new ForkSchedule(1).sealsAfterLosingASeal(ShardId.CONTROL))
                .as("the next day seals")
                .isTrue();
    }

    @Test
    void afterTwoDisksWereEmptied() {
        run(schedule -> {
            try {
                schedule.emptyTwoDisks();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static void drain(Consumer<SimulatedNode> beforeItReturns) {
        Runs.all(LongStream.range(0, 100).boxed().toList(), seed -> "seed " + seed, seed -> {
            new ForkSchedule(seed).drainTheWitness(beforeItReturns);
            return seed;
        });
    }

    private static void run(Consumer<ForkSchedule> story) {
        run(SCHEDULES, story);
    }

    private static void run(int schedules, Consumer<ForkSchedule> story) {
        Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + schedules).boxed().toList(), seed -> "seed " + seed, seed -> {
                    story.accept(new ForkSchedule(seed));
                    return seed;
                });
    }
}
