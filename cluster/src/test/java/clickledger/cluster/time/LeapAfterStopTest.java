package clickledger.cluster.time;

import static clickledger.cluster.time.Clocks.DAY;
import static clickledger.cluster.time.Clocks.HOUR;
import static clickledger.cluster.time.Clocks.MINUTE;
import static clickledger.cluster.time.Clocks.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.time.Clocks.Answer;
import clickledger.cluster.time.Clocks.Box;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How far the cluster time leaps after all nodes were stopped, and how an operator moves it the rest of the way. */
@Tag("slow")
class LeapAfterStopTest {
    private Clocks clocks = Clocks.running(3, false);

    @ParameterizedTest
    @ValueSource(longs = {SECOND, 6 * MINUTE, HOUR, 12 * HOUR - 10 * SECOND})
    void afterUpToHalfADayLiveClicksAreTakenAtOnceAndSoAreThoseThatWereLateBefore(long stopMs) {
        long stoppedMs = clocks.trueMs;

        clocks.outage(stopMs);
        clocks.run(SECOND);

        assertThat(clocks.errorsMs()).containsOnly(0L);
        assertThat(clocks.box(1).offer(clocks.trueMs, stoppedMs - 6 * HOUR)).containsOnly(Answer.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(longs = {12 * HOUR + SECOND, 3 * DAY})
    void afterLongerItStaysAndLiveClicksWait(long stopMs) {
        stop(stopMs);
        assertBehindBy(stopMs);

        runLong(2 * DAY);

        assertThat(clocks.box(1).offer(clocks.trueMs)).containsExactly(Answer.RETRY);
        assertThat(clocks.box(1).clock.status().leaptMs()).isZero();
    }

    @Test
    void aLeapOfYearsMovesNothingHoweverOftenTheNodesStart() {
        clocks.setAllWallErrors(3 * 365 * DAY);
        for (int start = 0; start < 5; start++) {
            stop(SECOND);
            assertThat(clocks.box(1).errorMs()).isBetween(-MINUTE, 0L);
            assertThat(clocks.box(1).clock.status().leaptMs()).isZero();
        }
    }

    @Test
    void aFalseLeapOfHalfADayLeavesLiveAndLateClicksValidAndNoSecondFollowsIt() {
        clocks.setAllWallErrors(12 * HOUR - MINUTE);
        stop(SECOND);
        assertThat(clocks.errorsMs()).containsOnly(12 * HOUR - MINUTE);

        clocks.setAllWallErrors(13 * HOUR);
        stop(SECOND);

        assertThat(clocks.box(1).errorMs()).isLessThan(12 * HOUR);
        assertThat(clocks.box(1).offer(clocks.trueMs, clocks.trueMs - 6 * HOUR)).containsOnly(Answer.ACCEPTED);
    }

    @Test
    void theTimeNeverGoesBackByItself() {
        clocks.setAllWallErrors(-HOUR);
        stop(SECOND);
        assertBehindBy(SECOND);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 2"})
    void aMinoritysWrongClockMovesNothingThoughItStartsFirstAndCanServeAShard(int nodes, int wrong) {
        clocks = Clocks.running(nodes, false);
        clocks.replicas = 3;
        clocks.boxes.forEach(Box::stop);
        clocks.trueMs += HOUR;
        for (Box box : clocks.boxes.subList(0, wrong)) {
            box.wallErrorMs = 5 * HOUR;
            box.start();
        }
        clocks.run(20 * MINUTE);
        assertThat(clocks.box(1).clock.status().leaptMs()).isZero();

        clocks.boxes.subList(wrong, nodes).forEach(Box::start);
        clocks.run(3 * SECOND);

        assertThat(clocks.boxes)
                .allMatch(box -> Math.abs(box.clock.status().nowMs() - clocks.trueMs) <= NodeClock.TOLERANCE_MS);
    }

    @Test
    void nodesThatWereAddedAndNeverStartedHoldNothingUp() {
        clocks = Clocks.running(4, false);
        clocks.replicas = 3;
        clocks.votersOfEveryShard = List.of(1, 2);
        clocks.boxes.forEach(Box::stop);
        clocks.trueMs += HOUR;
        clocks.box(1).start();
        clocks.box(2).start();

        clocks.run(3 * SECOND);

        assertThat(clocks.box(1).clock.status().nowMs()).isEqualTo(clocks.trueMs);
    }

    @ParameterizedTest
    @CsvSource({"9, true", "11, false"})
    void clocksThatAreSetRightAfterTheBootCountForTenMinutes(long minutes, boolean leaps) {
        clocks.setAllWallErrors(-HOUR);
        stop(HOUR);
        clocks.run(minutes * MINUTE);

        clocks.setAllWallErrors(0);
        clocks.run(SECOND);

        assertBehindBy(leaps ? 0 : HOUR);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, true", "5, 0, false", "5, 1430, false", "11, 1441, true"})
    void allLeapsOfADayShareTheHalfDay(long secondStopHours, long minutesBetween, boolean leaps) {
        stop(8 * HOUR);
        runLong(minutesBetween * MINUTE);

        stop(secondStopHours * HOUR);

        assertBehindBy(leaps ? 0 : secondStopHours * HOUR);
    }

    @Test
    void aDailyStopOfHoursNeverUsesItUp() {
        for (int day = 0; day < 8; day++) {
            stop(5 * HOUR);
            assertBehindBy(0);
            runLong(19 * HOUR);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatMissedALeapOrLostItsFilesBringsNoNewAllowance(boolean isNew) {
        clocks.boxes.forEach(Box::stop);
        clocks.trueMs += 8 * HOUR;
        clocks.box(1).start();
        clocks.box(2).start();
        clocks.run(10 * SECOND);
        assertBehindBy(0);

        clocks.boxes.forEach(Box::stop);
        clocks.trueMs += 8 * HOUR;
        clocks.box(3).saved = isNew ? null : clocks.box(3).saved;
        clocks.box(2).start();
        clocks.box(3).start();
        clocks.run(10 * SECOND);

        assertBehindBy(8 * HOUR);
    }

    @Test
    void norDoesOneThatMissedAConfirmationToo() {
        clocks.box(3).cutOff = true;
        clocks.run(MINUTE);
        clocks.box(1).clock.confirm(clocks.trueMs);
        clocks.run(SECOND);
        stopOneAndTwo(8 * HOUR);
        clocks.box(3).cutOff = false;
        clocks.run(10 * SECOND);

        stop(8 * HOUR);

        assertBehindBy(8 * HOUR);
    }

    @Test
    void aMonotonicClockThatLeapsDoesNotRenewIt() {
        stop(8 * HOUR);
        clocks.box(1).monotonicErrorMs += 3 * DAY;
        clocks.run(10 * SECOND);

        stop(8 * HOUR);

        assertBehindBy(8 * HOUR);
    }

    @Test
    void anOperatorMovesItInStepsThatAreNeitherTooLongNorTooSoon() {
        stop(30 * HOUR);
        NodeClock clock = clocks.box(1).clock;
        long stoodMs = clocks.box(1).nowMs().orElseThrow();
        assertThat(clock.status().nextStep()).hasValue(Instant.ofEpochSecond((stoodMs + 12 * HOUR) / 1000));
        assertThatThrownBy(() -> clock.confirm(stoodMs)).hasMessageContaining("over 5 min");
        assertThatThrownBy(() -> clock.confirm(stoodMs + 18 * HOUR)).hasMessageContaining("a time on the way");

        clock.confirm(stoodMs + 12 * HOUR);
        clock.confirm(stoodMs + 12 * HOUR);
        clocks.run(SECOND);
        assertBehindBy(18 * HOUR);
        clocks.box(3).clock.confirm(stoodMs + 12 * HOUR);
        assertThatThrownBy(() -> clocks.box(2).clock.confirm(stoodMs + DAY)).hasMessageContaining("a time on the way");

        clocks.run(MINUTE);
        clocks.box(2).clock.confirm(stoodMs + MINUTE + SECOND + DAY);
        clocks.run(SECOND);
        assertBehindBy(6 * HOUR);
        assertThat(clock.status().nextStep()).isEmpty();
    }

    @Test
    void theTrueTimeIsNoRepeatedStepAfterALeapThatNoOperatorMade() {
        stop(10 * SECOND);
        clocks.setAllWallErrors(3 * DAY);
        clocks.run(2 * SECOND);

        clocks.boxes.forEach(box ->
                assertThatThrownBy(() -> box.clock.confirm(clocks.trueMs)).hasMessageContaining("over 5 min"));
    }

    @Test
    void aRestartBetweenTwoStepsAddsNoLeap() {
        stop(20 * HOUR);
        clocks.box(1).clock.confirm(clocks.trueMs - 8 * HOUR);
        clocks.run(10 * SECOND);

        stop(0);

        assertBehindBy(8 * HOUR);
    }

    @ParameterizedTest
    @CsvSource({"3, true", "5, false"})
    void whatAnOperatorHasConfirmedNeitherSpendsTheAllowanceNorRenewsIt(long lastStopHours, boolean leaps) {
        stop(8 * HOUR);
        stop(20 * HOUR);
        clocks.run(MINUTE);
        clocks.box(1).clock.confirm(clocks.trueMs - 8 * HOUR);
        clocks.run(2 * MINUTE);
        clocks.box(1).clock.confirm(clocks.trueMs);
        clocks.run(10 * SECOND);

        clocks.box(1).saved = null;
        stop(lastStopHours * HOUR);

        assertBehindBy(leaps ? 0 : lastStopHours * HOUR);
    }

    @ParameterizedTest
    @CsvSource({"false, 9, 0", "true, 9, 0", "false, 40, 2", "true, 240, 13"})
    void aLocalClusterGoesOnByItselfAStepAMinute(boolean sleeps, long hours, long minutes) {
        clocks = Clocks.running(3, true);
        runLong(HOUR);
        if (sleeps) {
            clocks.boxes.forEach(box -> box.monotonicErrorMs -= hours * HOUR);
            clocks.trueMs += hours * HOUR;
        } else {
            clocks.outage(hours * HOUR);
        }
        clocks.run(2 * SECOND);

        for (long minute = 1; minute <= minutes; minute++) {
            assertThat(clocks.box(1).clock.status().leaptMs()).isEqualTo(minute * 1050 * MINUTE);
            clocks.run(MINUTE + SECOND);
        }
        assertBehindBy(0);
    }

    @Test
    void butNotByYears() {
        clocks = Clocks.running(1, true);
        clocks.setAllWallErrors(2 * 365 * DAY);
        stop(SECOND);
        assertBehindBy(SECOND);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("fullStop.seeds", 60));
    }

    /** Any majority comes back, with clocks that creep ahead, and now and then with a node that has lost its files. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noHistoryGainsOverHalfADayInADay(long seed) {
        record Mark(long trueMs, long errorMs) {}
        SplittableRandom random = new SplittableRandom(seed);
        clocks = Clocks.running(3 + 2 * random.nextInt(2), false);
        List<Mark> marks = new ArrayList<>(List.of(new Mark(clocks.trueMs, 0)));
        for (int stop = 0; stop < 8; stop++) {
            List<Box> up = new ArrayList<>(clocks.boxes);
            up.forEach(Box::stop);
            IntStream.range(0, random.nextInt(up.size() / 2 + 1)).forEach(_ -> up.remove(random.nextInt(up.size())));
            if (up.size() == clocks.boxes.size()) {
                up.get(random.nextInt(up.size())).saved = null;
            }
            clocks.setAllWallErrors(marks.getLast().errorMs() + random.nextLong(13 * HOUR));
            up.forEach(Box::start);
            clocks.run(10 * SECOND);

            Mark now = new Mark(clocks.trueMs, up.getFirst().errorMs());
            assertThat(marks)
                    .filteredOn(mark -> now.trueMs() - mark.trueMs() < DAY)
                    .allMatch(mark -> now.errorMs() - mark.errorMs() <= 12 * HOUR);
            runLong(random.nextBoolean() ? 0 : random.nextLong(10 * HOUR));
            marks.add(new Mark(clocks.trueMs, up.getFirst().errorMs()));
        }
    }

    private void stop(long forMs) {
        clocks.outage(forMs);
        clocks.run(2 * SECOND);
    }

    /** Node 3 is cut off, and its machine is suspended for as long. */
    private void stopOneAndTwo(long forMs) {
        clocks.box(3).monotonicErrorMs -= forMs;
        clocks.trueMs += forMs;
        clocks.box(1).start();
        clocks.box(2).start();
        clocks.run(10 * SECOND);
    }

    private void runLong(long forMs) {
        clocks.roundMs = 10 * SECOND;
        clocks.run(forMs);
        clocks.roundMs = 500;
    }

    /** Each stop may also lose the time since the last save. */
    private void assertBehindBy(long lagMs) {
        long lostMs = lagMs == 0 ? 0 : 2 * NodeClock.SAVE_EVERY_MS;
        assertThat(clocks.errorsMs()).isNotEmpty().allMatch(ms -> Math.abs(ms + lagMs) <= lostMs);
    }
}
