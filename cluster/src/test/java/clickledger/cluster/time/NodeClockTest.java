package clickledger.cluster.time;

import static clickledger.cluster.time.Clocks.DAY;
import static clickledger.cluster.time.Clocks.HOUR;
import static clickledger.cluster.time.Clocks.MINUTE;
import static clickledger.cluster.time.Clocks.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.time.Clocks.Answer;
import clickledger.cluster.time.Clocks.Box;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts of what may happen to the machines' clocks. {@link LeapAfterStopTest} has the leaps after a full stop. */
class NodeClockTest {
    private Clocks clocks = Clocks.running(3, false);

    @Test
    void aNewClusterTakesTheMajoritysWallClockAndNoNodeStartsAlone() {
        clocks = new Clocks(3, false);
        clocks.box(1).wallErrorMs = 25 * HOUR;
        clocks.box(1).start();
        clocks.box(2).start();
        clocks.run(MINUTE);
        assertThat(clocks.box(1).clock.status().nowMs()).isNull();
        assertThat(clocks.box(2).nowMs()).isEmpty();

        clocks.box(3).start();
        clocks.run(SECOND);
        assertThat(clocks.box(1).nowMs()).isEmpty();
        clocks.box(1).wallErrorMs = 0;
        assertOffBy(0);
    }

    @Test
    void aLeaderNeedsAMajorityWithinTwoSecondsAndNoticesItsOwnStepAtOnce() {
        clocks.box(2).wallErrorMs = 2001;
        clocks.box(3).wallErrorMs = -2000;
        clocks.run(SECOND);
        assertThat(clocks.box(1).nowMs()).hasValue(clocks.trueMs);
        assertThat(clocks.box(2).nowMs()).isEmpty();
        assertThat(clocks.box(1).clock.trustedNowMs(List.of(1, 2, 3, 4, 5))).isEmpty();

        for (long stepMs : new long[] {DAY, -DAY}) {
            clocks.box(1).wallErrorMs = stepMs;
            assertThat(clocks.box(1).nowMs()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 11", "false, 40", "true, 11", "true, 40"})
    void aRestoredClusterLeapsOnlyIfItsGapStaysValid(boolean local, long outageHours) {
        clocks = Clocks.running(3, local);
        long snapshotMs = clocks.trueMs;
        clocks.outage(outageHours * HOUR);
        clocks.boxes.forEach(box -> box.clock.awaitGap(snapshotMs, () -> true));

        clocks.run(30 * MINUTE);

        assertThat(clocks.box(1).offer(snapshotMs - 6 * HOUR, clocks.trueMs))
                .containsExactly(
                        Clocks.Answer.ACCEPTED, outageHours < 12 ? Clocks.Answer.ACCEPTED : Clocks.Answer.RETRY);
        clocks.boxes.forEach(box -> box.clock.gapAccepted());
        clocks.run(30 * MINUTE);
        if (local || outageHours < 12) {
            assertOffBy(0);
        } else {
            assertThat(clocks.box(1).offer(clocks.trueMs)).containsExactly(Answer.RETRY);
            assertThat(clocks.box(1).clock.status().leaptMs()).isZero();
        }
    }

    @Test
    void aRestoredClustersTimeStandsUntilItIsFounded() {
        clocks = new Clocks(3, false);
        long snapshotMs = clocks.trueMs - 3 * HOUR;
        long foundedMs = clocks.trueMs + 10 * MINUTE;
        for (Box box : clocks.boxes) {
            box.saved = NodeClock.Kept.at(snapshotMs);
            box.start();
            box.clock.awaitGap(snapshotMs, () -> clocks.trueMs >= foundedMs);
        }

        clocks.run(10 * MINUTE + SECOND);

        assertOffBy(snapshotMs - foundedMs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecentSnapshotsTimeLeapsOnceTheGapIsAcceptedOrAfterFifteenMinutes(boolean accepts) {
        long snapshotMs = restoreAfter(3 * HOUR);
        clocks.run(14 * MINUTE);
        assertThat(clocks.box(1).offer(snapshotMs - 23 * HOUR, clocks.trueMs))
                .containsExactly(Answer.ACCEPTED, Answer.RETRY);

        if (accepts) {
            clocks.boxes.forEach(box -> box.clock.gapAccepted());
        }
        clocks.run(accepts ? SECOND : MINUTE + SECOND);

        assertOffBy(0);
    }

    @Test
    void anOpenGapLetsAnOperatorConfirmWhatLeavesItsLateClicksValid() {
        long snapshotMs = restoreAfter(14 * HOUR);

        clocks.box(1).clock.confirm(clocks.trueMs);

        assertThat(clocks.box(1).offer(snapshotMs - 6 * HOUR, clocks.trueMs)).containsOnly(Answer.ACCEPTED);
    }

    @Test
    void aStepThroughAnOpenGapIsBoundedAndItsRepeatMovesNothing() {
        long snapshotMs = restoreAfter(40 * HOUR);
        NodeClock clock = clocks.box(1).clock;
        clocks.run(HOUR);
        assertThatThrownBy(() -> clock.confirm(snapshotMs + 19 * HOUR)).hasMessageContaining("a time on the way");

        clock.confirm(snapshotMs + 12 * HOUR);
        assertThatThrownBy(() -> clock.confirm(snapshotMs + DAY)).hasMessageContaining("a time on the way");
        clocks.run(2 * MINUTE);
        clock.confirm(snapshotMs + 12 * HOUR);

        assertThatThrownBy(() -> clock.confirm(clocks.trueMs)).hasMessageContaining("a time on the way");
        assertOffBy(-29 * HOUR);
    }

    @Test
    void hoursInWhichNothingWasSentAgainDoNotCountAsAStep() {
        restoreAfter(14 * HOUR);
        clocks.roundMs = 10 * SECOND;
        clocks.run(5 * HOUR);
        assertThatThrownBy(() -> clocks.box(1).clock.confirm(clocks.trueMs)).hasMessageContaining("accept the gap");
    }

    private long restoreAfter(long outageMs) {
        long snapshotMs = clocks.trueMs;
        clocks.outage(outageMs);
        clocks.boxes.forEach(box -> box.clock.awaitGap(snapshotMs, () -> true));
        clocks.run(2 * SECOND);
        return snapshotMs;
    }

    @Test
    void aNodeThatHasHeardNobodyStampsNothing() {
        clocks.box(1).stop();
        clocks.box(1).start();
        assertThat(clocks.box(1).nowMs()).isEmpty();
    }

    @Test
    void oldAndSlowReadingsDoNotCount() {
        clocks.trueMs += 16 * SECOND;
        assertThat(clocks.box(1).nowMs()).isEmpty();
        clocks.delayMs = 2500;
        clocks.run(SECOND);
        assertThat(clocks.box(1).nowMs()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {3 * DAY, -3 * DAY, 4 * MINUTE})
    void aLeapOfAllWallClocksOnlySlewsIt(long leapMs) {
        clocks.setAllWallErrors(leapMs);
        clocks.run(1000 * SECOND);
        assertThat(clocks.errorsMs()).containsOnly(Long.signum(leapMs) * SECOND);
        assertThat(clocks.box(2).clock.status().lagMs()).isEqualTo(leapMs - Long.signum(leapMs) * SECOND);

        clocks.setAllWallErrors(0);
        clocks.run(1010 * SECOND);
        assertThat(clocks.errorsMs()).containsOnly(0L);
    }

    @Test
    void smallStepsDoNotAddUpEvenWithRestartsInTurn() {
        for (int step = 1; step <= 30; step++) {
            clocks.setAllWallErrors(4 * MINUTE * step);
            Box restarted = clocks.box(step % 3 + 1);
            restarted.stop();
            clocks.run(20 * SECOND);
            restarted.start();
            clocks.run(40 * SECOND);
        }
        assertOffBy(0);
        assertThat(clocks.box(1).clock.status().leaptMs()).isZero();
    }

    @Test
    void aLeapAcrossARestartCostsOnlyTheTimeOfTheStop() {
        clocks.run(NodeClock.SAVE_EVERY_MS);
        clocks.setAllWallErrors(3 * DAY);
        clocks.outage(20 * SECOND);
        clocks.run(MINUTE);
        assertThat(clocks.box(1).offer(clocks.trueMs)).containsExactly(Answer.ACCEPTED);
        assertThat(clocks.errorsMs()).allMatch(ms -> ms < 0 && ms > -30 * SECOND);
    }

    @Test
    void aNodeThatWasLongDownDoesNotTakeTheClusterBack() {
        clocks.box(1).stop();
        clocks.roundMs = 10 * SECOND;
        clocks.run(2 * HOUR);
        clocks.roundMs = 500;
        clocks.outage(MINUTE);
        clocks.box(3).stop();
        clocks.run(3 * SECOND);
        assertOffBy(0);
    }

    @Test
    void oneSurvivorKeepsTheTimeThroughTheOthersOutage() {
        clocks.box(1).stop();
        clocks.box(2).stop();
        clocks.run(HOUR);
        clocks.box(1).start();
        clocks.run(SECOND);
        assertOffBy(0);
    }

    @Test
    void machinesThatWereSuspendedCatchUpFromOneThatWasNot() {
        clocks.box(1).monotonicErrorMs -= HOUR;
        clocks.box(2).monotonicErrorMs -= HOUR;
        clocks.trueMs += HOUR;
        clocks.run(SECOND);
        assertOffBy(0);
    }

    @Test
    void oneMonotonicClockThatLeapsIsOutvoted() {
        clocks.box(1).monotonicErrorMs += 3 * DAY;
        assertThat(clocks.box(1).nowMs()).isEmpty();
        clocks.run(SECOND);
        assertOffBy(0);
    }

    @Test
    void aNodeThatIsAloneDoesNotSlewTowardItsOwnWallClock() {
        clocks.box(1).cutOff = true;
        clocks.box(1).wallErrorMs = DAY;
        clocks.roundMs = 10 * SECOND;
        clocks.run(3 * HOUR);

        clocks.setAllWallErrors(DAY);
        clocks.box(1).cutOff = false;
        clocks.run(20 * SECOND);
        assertOffBy(0);
    }

    @Test
    void lopsidedDelaysDoNotMakeALaggingClusterRunFast() {
        clocks.setAllWallErrors(3 * DAY);
        clocks.delayMs = 1900;
        clocks.run(1000 * SECOND);
        assertOffBy(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {3 * DAY, -HOUR})
    void anOperatorConfirmsALeapForGood(long leapMs) {
        clocks.box(3).stop();
        clocks.setAllWallErrors(leapMs);
        clocks.run(SECOND);
        assertThatThrownBy(() -> clocks.box(1).clock.confirm(clocks.trueMs)).hasMessageContaining("over 5 min");

        clocks.box(1).clock.confirm(clocks.trueMs + leapMs - MINUTE);
        clocks.run(SECOND);
        assertOffBy(leapMs);

        clocks.outage(SECOND);
        clocks.box(1).stop();
        clocks.run(3 * SECOND);
        assertOffBy(leapMs);
        assertThat(clocks.box(3).clock.status().leaptMs() / MINUTE)
                .isBetween(Math.max(0, leapMs) / MINUTE - 1, Math.max(0, leapMs) / MINUTE);
    }

    @Test
    void aNodeInAMinorityConfirmsNothing() {
        clocks.box(1).cutOff = true;
        clocks.box(1).wallErrorMs = DAY;
        clocks.run(MINUTE);
        assertThatThrownBy(() -> clocks.box(1).clock.confirm(clocks.trueMs + DAY))
                .hasMessageContaining("no majority");
    }

    @Test
    void noMixOfFaultsStampsTheFutureAndAConfirmationAlwaysMends() {
        LongStream.range(0, 200).forEach(seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            clocks = Clocks.running(3 + 2 * random.nextInt(2), false);
            long startMs = clocks.trueMs;
            for (int step = 0; step < 20; step++) {
                misbehave(random);
                clocks.run(
                        random.nextLong(500, 20 * SECOND),
                        () -> assertThat(clocks.boxes)
                                .as("seed %d", seed)
                                .allMatch(box -> box.nowMs().orElse(0) <= clocks.trueMs + slewedAtMostMs(startMs)));
            }
            clocks.setAllWallErrors(0);
            clocks.boxes.forEach(box -> box.cutOff = false);
            clocks.boxes.stream().filter(box -> box.clock == null).forEach(Box::start);
            clocks.run(3 * SECOND);
            assertOffBy(clocks.box(1).errorMs());
            clocks.box(1).clock.confirm(clocks.trueMs);
            clocks.run(SECOND);
            assertOffBy(0);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {SECOND, HOUR})
    void aNodeThatMissedAConfirmationDoesNotUndoIt(long stopMs) {
        clocks.setAllWallErrors(3 * HOUR);
        clocks.run(SECOND);
        clocks.box(1).clock.confirm(clocks.trueMs + 3 * HOUR);
        clocks.setAllWallErrors(0);
        clocks.run(SECOND);
        clocks.box(3).cutOff = true;
        clocks.box(1).clock.confirm(clocks.trueMs);
        clocks.run(SECOND);

        clocks.box(1).stop();
        clocks.box(2).stop();
        clocks.run(stopMs);
        clocks.box(3).cutOff = false;
        clocks.box(1).start();
        clocks.box(2).start();
        clocks.run(3 * SECOND);
        assertOffBy(0);
    }

    @ParameterizedTest
    @CsvSource({"4, 2, 6", "4, 6, 10", "4320, 2, 0", "4320, 6, 0"})
    void aLagFromBeforeAStopEndsWithItUnlessItIsTooLong(long lagMinutes, long stopMinutes, long gainedMinutes) {
        clocks.setAllWallErrors(lagMinutes * MINUTE);
        clocks.run(2 * NodeClock.SAVE_EVERY_MS);
        clocks.outage(stopMinutes * MINUTE);
        clocks.run(SECOND);
        long errorMs = (gainedMinutes - stopMinutes) * MINUTE;
        assertThat(clocks.errorsMs()).allMatch(ms -> Math.abs(ms - errorMs) <= NodeClock.SAVE_EVERY_MS);
    }

    @Test
    void aShardsQuorumThatIsAMinorityOfTheNodesConfirmsNothing() {
        clocks = Clocks.running(5, false);
        clocks.replicas = 3;
        List.of(3, 4, 5).forEach(id -> clocks.box(id).cutOff = true);
        List.of(1, 2).forEach(id -> clocks.box(id).wallErrorMs = DAY);
        clocks.run(MINUTE);
        assertThatThrownBy(() -> clocks.box(1).clock.confirm(clocks.trueMs + DAY))
                .hasMessageContaining("no majority");
    }

    private long slewedAtMostMs(long sinceMs) {
        return SECOND + (clocks.trueMs - sinceMs) / 1000;
    }

    private void misbehave(SplittableRandom random) {
        Box box = clocks.box(1 + random.nextInt(clocks.boxes.size()));
        long errorMs = random.nextLong(-1, 2) * 3 * DAY;
        switch (random.nextInt(7)) {
            case 0 -> box.stop();
            case 1 -> box.start();
            case 2 -> box.cutOff = !box.cutOff;
            case 3 -> box.wallErrorMs = errorMs;
            case 4 -> clocks.setAllWallErrors(errorMs);
            case 5 -> clocks.outage(random.nextLong(10 * MINUTE));
            default -> {
                long suspendedMs = random.nextLong(HOUR);
                box.monotonicErrorMs -= suspendedMs;
                clocks.trueMs += suspendedMs;
            }
        }
    }

    private void assertOffBy(long errorMs) {
        assertThat(clocks.errorsMs()).allMatch(ms -> Math.abs(ms - errorMs) <= NodeClock.TOLERANCE_MS);
    }
}
