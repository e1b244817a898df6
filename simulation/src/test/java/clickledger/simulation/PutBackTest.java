package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.simulation.world.Violation;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that is put back, or a disk that drops synced writes, costs time and nothing that was confirmed. */
class PutBackTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 1);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 12);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void nothingIsServedUntilAWitnessIsBackAndThenAllIsThere(int nodes) {
        run(nodes, PutBackSchedule::awaitTheWitnesses);
    }

    /** Shows that the schedule does aim at a fork. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aFalseWordLosesWhatWasCommitted(int nodes) {
        assertThatThrownBy(new PutBackSchedule(1, nodes)::trustTheOldDisk)
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.invariant().name()).isIn("ONE_HISTORY", "READS_ARE_FRESH"));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aBareMajorityOfKilledProcessesNeverWaits(int nodes) {
        run(nodes, PutBackSchedule::killAllAndStartABareMajority);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aBareMajorityWithARebootedMachineWaitsForAWord(int nodes) {
        run(nodes, PutBackSchedule::rebootInABareMajority);
    }

    @Test
    void theBootMarksOfAnEarlierHostProveNoLaterCopy() {
        run(3, PutBackSchedule::startALaterCopyOnAnEarlierHost);
    }

    @Test
    void bootMarksEndMinutesAfterTheirNodeHasLeft() {
        new PutBackSchedule(FIRST_SEED, 3).undoAMove(5 * 60_000);
    }

    /** Nothing but the time tells the first host of the move, so the operator has to repeat the word until that has passed. */
    @Test
    void aMoveThatIsUndoneAtOnceLosesNothing() {
        new PutBackSchedule(FIRST_SEED, 3).undoAMove(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aMoveThatNeededNoWordCanBeUndoneAtOnce(int nodes) {
        run(nodes, PutBackSchedule::undoAMoveThatOnlyTheWitnessesSaw);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aNewMachineKnowsOfAMoveThatItNeverSaw(int nodes) {
        run(nodes, PutBackSchedule::undoAMoveBesideNewMachines);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void oneThatWasToldNothingMakesNoQuorumWithTheOldDisk(int nodes) {
        run(nodes, PutBackSchedule::undoAMoveBesideUnawareMachines);
    }

    @Test
    void aNodeThatMissedAMoveMakesNoQuorumOfTheOldDiskAndOneThatKnows() {
        run(5, PutBackSchedule::undoAMoveBehindAGoBetween);
    }

    @Test
    void bootMarksLastWhileTheirNodeRuns() {
        new PutBackSchedule(FIRST_SEED, 3).runForLongAndRestartInABareMajority();
    }

    @Test
    void aWordHoldsOnlyForTheRunThatItWasGivenFor() {
        run(3, PutBackSchedule::deliverATrueWordToALaterRun);
    }

    @Test
    void fourOfFiveResumeAfterAPowerCut() {
        run(5, PutBackSchedule::cutAllPowerAndLoseOne);
    }

    @Test
    void aNodeWithAnEmptiedDiskAnswersForItsLostLogs() {
        run(3, PutBackSchedule::cutAllPowerAndEmptyOne);
    }

    @Test
    void aNewMachineCannot() {
        run(3, PutBackSchedule::cutAllPowerAndReplaceOne);
    }

    @Test
    void oneFastClockPutsNoTermAheadOfTheTime() {
        run(3, PutBackSchedule::electWithAFastClock);
    }

    private static void run(int nodes, Consumer<PutBackSchedule> story) {

        Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(), seed -> "seed " + seed, seed -> {
                    story.accept(new PutBackSchedule(seed, nodes));
                    return seed;
                });
    }
}
