package clickledger.cluster.time;

import static clickledger.cluster.time.Clocks.DAY;
import static clickledger.cluster.time.Clocks.HOUR;
import static clickledger.cluster.time.Clocks.MINUTE;
import static clickledger.cluster.time.Clocks.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.time.Clocks.Answer;
import clickledger.testkit.KnownIssue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How traffic ends the lag after a full stop, and how it doesn't. No operator acts in any of these. */
@Tag("slow")
class ClockCatchUpTest {
    private static final long ROUND_MS = 12 * SECOND;

    /** Short enough for a round to see the clicks since the last as recent. */
    private static final long BUSY_ROUND_MS = 9 * SECOND;

    enum Senders {
        BUSY,
        /** Sends nothing newer while its oldest click gets {@code retry}. */
        OLDEST_FIRST,
        SPARSE,
        ONE_IS_SLOW,
        ONE_PHONE_IN_50_IS_A_DAY_AHEAD
    }

    private Clocks clocks = Clocks.running(3, false);
    private final ArrayDeque<Long> unsent = new ArrayDeque<>();
    private long senderErrorMs;
    private long rejected;
    private long farthestAheadMs;

    /** Waiting until all senders agree with the wall clock would stall with the second, third and fourth kind. */
    @ParameterizedTest
    @EnumSource
    void aTrueOutageEndsByItself(Senders senders) {
        stopWhileClicksGather(10 * HOUR, senders);

        run(14 * MINUTE, senders);
        assertThat(clocks.box(2).errorMs()).isLessThan(-9 * HOUR);
        run(2 * HOUR, senders);

        assertIsRightAgain();
        assertThat(rejected).isZero();
        assertThat(farthestAheadMs).isLessThanOrEqualTo(0);
    }

    @Test
    void phonesWithAWrongDateDoNotPullAClusterWhoseClocksAreWrongToo() {
        clocks.outage(HOUR);
        clocks.setAllWallErrors(3 * DAY);
        SplittableRandom random = new SplittableRandom(1);
        // Their clicks also come in whole requests, which would fill any list of the last 50 attempts.
        clocks.run(20 * MINUTE, () -> {
            clocks.box(1).offer(times(200, _ -> clocks.trueMs + (random.nextInt(50) == 0 ? DAY : 0)));
            if (random.nextInt(40) == 0) {
                clocks.box(1).offer(times(50, _ -> clocks.trueMs + DAY));
            }
        });
        assertThat(clocks.errorsMs()).allMatch(ms -> Math.abs(ms) <= SECOND);
    }

    @Test
    void sendersThatShareALeapPullOnlyAfterFifteenMinutes() {
        clocks.outage(MINUTE);
        clocks.setAllWallErrors(3 * DAY);
        senderErrorMs = 3 * DAY;
        run(14 * MINUTE, Senders.BUSY);
        assertThat(farthestAheadMs).isLessThanOrEqualTo(0);

        run(2 * MINUTE, Senders.BUSY);
        long stepMs = 17 * HOUR + 30 * MINUTE;
        assertThat(farthestAheadMs).isBetween(stepMs - 5 * MINUTE, stepMs);
        for (int step = 0; step < 4; step++) {
            long beforeMs = farthestAheadMs;
            run(2 * MINUTE, Senders.BUSY);
            assertThat(farthestAheadMs - beforeMs).isLessThanOrEqualTo(stepMs);
        }
        assertThat(farthestAheadMs).isBetween(3 * DAY - 5 * MINUTE, 3 * DAY);
        assertThat(clocks.box(3).clock.status().leaptMs()).isBetween(3 * DAY - 5 * MINUTE, 3 * DAY + 2 * MINUTE);
    }

    @Test
    void pullingEndsADayAfterTheFirstAttemptOnEveryNode() {
        clocks.outage(HOUR);
        clocks.roundMs = ROUND_MS;
        clocks.run(2 * DAY);
        assertThat(clocks.box(2).clock.status().pulls()).isTrue();

        run(23 * HOUR, Senders.SPARSE);
        clocks.box(2).start();
        run(30 * MINUTE, Senders.SPARSE);
        assertThat(clocks.box(2).clock.status().pulls()).isTrue();
        run(HOUR, Senders.SPARSE);
        assertThat(clocks.boxes).noneMatch(box -> box.clock.status().pulls());

        clocks.setAllWallErrors(3 * DAY);
        senderErrorMs = 3 * DAY;
        run(HOUR, Senders.BUSY);
        assertThat(farthestAheadMs).isLessThan(5 * SECOND);
    }

    /** Two leaps within one minute are taken at once only if together they are less than a step. */
    @ParameterizedTest
    @CsvSource({"8, 0", "9, 2"})
    void onALocalClusterTheFirstClickIsEnoughAfterAStopOrASleep(int leapHours, int minutesBetween) {
        clocks = Clocks.running(3, true);
        clocks.outage(leapHours * HOUR);
        clocks.run(SECOND);
        assertThat(clocks.box(1).offer(clocks.trueMs - 20 * HOUR, clocks.trueMs, clocks.trueMs + HOUR))
                .containsExactly(Answer.ACCEPTED, Answer.ACCEPTED, Answer.REJECTED);

        clocks.run(minutesBetween * MINUTE);
        clocks.boxes.forEach(box -> box.monotonicErrorMs -= leapHours * HOUR);
        clocks.trueMs += leapHours * HOUR;
        clocks.run(SECOND);
        assertThat(clocks.box(2).offer(clocks.trueMs + MINUTE)).containsExactly(Answer.ACCEPTED);
        clocks.run(SECOND);
        assertThat(clocks.errorsMs()).containsOnly(0L);
    }

    /** Every kind of outage and leap, with senders that share the leap and senders that don't. */
    @ParameterizedTest
    @EnumSource
    void noLeapStallsAndOnlyALongSharedOneAfterAStopReachesTheFuture(Senders senders) {
        List<LongUnaryOperator> leaps = List.of(_ -> 3 * DAY, _ -> -3 * DAY, minute -> 4 * MINUTE * (minute + 1));
        for (long outageMs : new long[] {0, MINUTE, HOUR, 3 * DAY}) {
            for (LongUnaryOperator leap : leaps) {
                for (int minutes : new int[] {2, 10, 120}) {
                    for (long afterMs : new long[] {0, 14 * MINUTE}) {
                        check(senders, outageMs, leap, minutes, afterMs, false);
                        check(senders, outageMs, leap, minutes, afterMs, true);
                    }
                }
            }
        }
    }

    /** A new leader is offered all the retries at once, and has seen none of them before. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100, 2000})
    void wronglyDatedClicksDoNotPullHoweverOftenTheyAreRetried(int rightClicksInTwentySeconds) {
        restartWithClocksThreeDaysAhead();
        List<Long> retried = new ArrayList<>();
        for (int turn = 0; turn < 270; turn++) {
            if (turn % Math.ceilDiv(100, rightClicksInTwentySeconds) == 0) {
                retried.add(clocks.trueMs + 2 * DAY);
            }
            clocks.box(1).term = turn / 100;
            clocks.run(20 * SECOND, () -> clocks.box(1).offer(times(retried.size(), i -> retried.get((int) i))));
            clocks.box(1).offer(times(rightClicksInTwentySeconds, _ -> clocks.trueMs));
        }
        assertThat(clocks.errorsMs()).allMatch(ms -> Math.abs(ms) <= MINUTE);
    }

    @Test
    void aNodeThatLedForAMomentDoesNotPullByWhatItSawThen() {
        restartWithClocksThreeDaysAhead();
        long[] retried = times(60, i -> clocks.trueMs + 2 * DAY + i);
        clocks.box(1).offer(retried);
        clocks.run(20 * MINUTE);
        clocks.box(1).term++;
        clocks.run(10 * SECOND, () -> clocks.box(1).offer(retried));
        assertThat(clocks.errorsMs()).allMatch(ms -> Math.abs(ms) <= MINUTE);
    }

    /** As {@code import} sends it. The oldest clicks go to another leader than the newest. */
    @ParameterizedTest
    @CsvSource({"false, 50, 30000", "false, 5, 5000", "true, 3, 20000", "true, 50, 20000"})
    void aBacklogOfDaysThatIsAllInFlightLosesNothing(boolean local, long retrySeconds, int clicks) {
        clocks = Clocks.running(3, local);
        long stoppedMs = clocks.trueMs;
        clocks.outage(3 * DAY);
        clocks.run(2 * SECOND);
        long[] older = times(clicks, i -> stoppedMs + i * DAY / clicks);
        long[] newer = times(clicks, i -> stoppedMs + DAY + i * 2 * DAY / clicks);
        for (long endMs = clocks.trueMs + HOUR; clocks.trueMs < endMs; ) {
            newer = offerAndKeepRetries(2, newer);
            clocks.run(SECOND);
            older = offerAndKeepRetries(1, older);
            clocks.run((retrySeconds - 1) * SECOND);
        }
        assertThat(rejected).isZero();
        assertThat(older).isEmpty();
        assertThat(newer).isEmpty();
    }

    @Test
    void liveClicksDoNotPullPastASenderThatIsStillWorkingThroughItsBacklog() {
        long[] nextMs = {clocks.trueMs};
        clocks.outage(3 * DAY);
        clocks.run(2 * HOUR, () -> {
            // Some dates are anywhere in the past. They must not hold the time back for good.
            clocks.box(1)
                    .offer(times(300, i -> i > 0 ? clocks.trueMs : clocks.trueMs - clocks.trueMs * 7919 % (4 * DAY)));
            if (offerAndKeepRetries(1, times(30, i -> Math.min(nextMs[0] + i, clocks.trueMs))).length == 0) {
                nextMs[0] += 30 * SECOND;
            }
        });
        assertThat(rejected).isZero();
        assertIsRightAgain();
    }

    /** Unlike a backlog, they never catch up. The shard has a new term every five hours. */
    @ParameterizedTest
    @CsvSource({
        "false, 1200, 0",
        "false, 1430, 0",
        "false, 1500, 0",
        "false, 2880, 0",
        "true, 1500, 0",
        "false, 1500, 20"
    })
    void aSteadyShareOfOldClicksDoesNotHoldTheTimeBackForGood(boolean local, long ageMinutes, long jitterMinutes) {
        clocks = Clocks.running(3, local);
        clocks.outage(3 * DAY);
        clocks.roundMs = BUSY_ROUND_MS;
        SplittableRandom random = new SplittableRandom(1);
        clocks.run(DAY + HOUR, () -> {
            clocks.box(1).term = clocks.trueMs / (5 * HOUR);
            offerBesideLiveClicks(1, () -> ageMinutes * MINUTE + random.nextLong(jitterMinutes * MINUTE + 1));
        });
        assertThat(clocks.errorsMs()).as("the time is held back").allMatch(ms -> ms >= -MINUTE);
    }

    @Test
    @KnownIssue(failsWith = "the time is held back")
    void aSteadyShareOfOldClicksHoldsLiveOnesForUnderAnHour() {
        clocks.outage(3 * DAY);
        clocks.roundMs = BUSY_ROUND_MS;
        clocks.run(HOUR, () -> offerBesideLiveClicks(1, () -> 1500 * MINUTE));
        assertThat(clocks.errorsMs()).as("the time is held back").allMatch(ms -> ms >= -MINUTE);
    }

    /** Its sender falls behind in each day's twelve busy hours, and gains an hour a day in all. */
    @Test
    void aBacklogThatGainsOnlyOverWholeDaysLosesNothing() {
        long[] ageMs = {1500 * MINUTE};
        clocks.outage(3 * DAY);
        clocks.roundMs = BUSY_ROUND_MS;
        long startMs = clocks.trueMs;
        clocks.run(9 * DAY, () -> {
            ageMs[0] += (clocks.trueMs - startMs) % DAY < 12 * HOUR ? BUSY_ROUND_MS / 12 : -BUSY_ROUND_MS / 6;
            rejected += Collections.frequency(offerBesideLiveClicks(1, () -> ageMs[0]), Answer.REJECTED);
        });
        assertThat(rejected).isZero();
        assertIsRightAgain();
    }

    /** When the steady share is given up, the backlog is four hours ahead of it. */
    @Test
    void aSlowBacklogOutlastsASteadyShareThatIsGivenUp() {
        long[] ageMs = {2 * DAY};
        clocks.outage(3 * DAY);
        clocks.roundMs = BUSY_ROUND_MS;
        clocks.run(8 * DAY, () -> {
            ageMs[0] -= BUSY_ROUND_MS / 6;
            offerBesideLiveClicks(1, () -> 2 * DAY);
            rejected += Collections.frequency(offerBesideLiveClicks(1, () -> ageMs[0]), Answer.REJECTED);
            rejected +=
                    Collections.frequency(clocks.box(1).offer(clocks.trueMs - ageMs[0] - 6 * HOUR), Answer.REJECTED);
        });
        assertThat(rejected).isZero();
        assertIsRightAgain();
    }

    @Test
    void daysWithNoClicksDoNotCountAgainstABacklog() {
        clocks.outage(3 * DAY);
        clocks.roundMs = BUSY_ROUND_MS;
        clocks.run(20 * MINUTE, () -> offerBesideLiveClicks(1, () -> 2 * DAY));
        clocks.run(2 * DAY);

        assertThat(clocks.box(1).errorMs()).isLessThan(-DAY);
        clocks.run(
                HOUR,
                () -> rejected += Collections.frequency(offerBesideLiveClicks(1, () -> 2 * DAY), Answer.REJECTED));
        assertThat(rejected).isZero();
    }

    /** It has seen the live clicks, and sees the backlog no more. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatHasLostItsLeadsDoesNotPullPastABacklog(boolean local) {
        clocks = Clocks.running(3, local);
        clocks.outage(3 * DAY);
        for (int node : List.of(1, 2)) {
            clocks.run(
                    20 * MINUTE,
                    () -> rejected +=
                            Collections.frequency(offerBesideLiveClicks(node, () -> 2 * DAY), Answer.REJECTED));
        }
        assertThat(rejected).as("lost clicks").isZero();
    }

    /** Only the rest tells it from a steady share. */
    @Test
    void aBacklogThatGainsNothingForAnHourStillLosesNothing() {
        long[] ageMs = {1500 * MINUTE};
        clocks.outage(3 * DAY);
        Runnable offer = () -> {
            long[] timesMs = times(50, i -> clocks.trueMs - (i < 5 ? ageMs[0] : 0));
            rejected += Collections.frequency(clocks.box(1).offer(timesMs), Answer.REJECTED);
        };
        clocks.run(HOUR, offer);
        clocks.run(HOUR, () -> {
            ageMs[0] = Math.max(0, ageMs[0] - 10 * SECOND);
            offer.run();
        });

        assertThat(rejected).isZero();
        assertIsRightAgain();
    }

    @Test
    void pullingGoesOnWhileALagIsLeft() {
        clocks.outage(10 * HOUR);
        clocks.roundMs = ROUND_MS;
        clocks.run(MINUTE);
        clocks.box(1).offer(clocks.trueMs - 11 * HOUR);
        clocks.run(2 * DAY);

        run(20 * MINUTE, Senders.BUSY);
        assertIsRightAgain();
    }

    @Test
    void aBacklogThatComesInPartsOfHoursIsThroughInMinutes() {
        long stoppedMs = clocks.trueMs;
        clocks.outage(3 * DAY);
        long startMs = clocks.trueMs;
        for (long fromMs = stoppedMs; fromMs < startMs; fromMs += 12 * HOUR) {
            long[] part = LongStream.iterate(fromMs, timeMs -> timeMs + 30 * SECOND)
                    .limit(1440)
                    .toArray();
            while (part.length > 0) {
                assertThat(clocks.trueMs - startMs).isLessThan(25 * MINUTE);
                part = offerAndKeepRetries(1, part);
                clocks.run(SECOND);
            }
        }
        assertThat(rejected).isZero();
    }

    /** A tenth of the clicks are old. */
    private List<Answer> offerBesideLiveClicks(int node, LongSupplier ageMs) {
        return clocks.box(node).offer(times(50, i -> clocks.trueMs - (i < 5 ? ageMs.getAsLong() : 0)));
    }

    private void restartWithClocksThreeDaysAhead() {
        clocks.setAllWallErrors(3 * DAY);
        clocks.outage(SECOND);
        clocks.run(2 * SECOND);
    }

    private long[] offerAndKeepRetries(int node, long[] timesMs) {
        List<Answer> answers = clocks.box(node).offer(timesMs);
        rejected += Collections.frequency(answers, Answer.REJECTED);
        return IntStream.range(0, timesMs.length)
                .filter(i -> answers.get(i) == Answer.RETRY)
                .mapToLong(i -> timesMs[i])
                .toArray();
    }

    private void check(
            Senders senders, long outageMs, LongUnaryOperator leap, int minutes, long afterMs, boolean shared) {
        clocks = Clocks.running(3, false);
        unsent.clear();
        farthestAheadMs = 0;
        if (outageMs > 0) {
            stopWhileClicksGather(outageMs, senders);
        }
        run(afterMs, senders);
        for (int minute = 0; minute < minutes; minute++) {
            clocks.setAllWallErrors(leap.applyAsLong(minute));
            senderErrorMs = shared ? leap.applyAsLong(minute) : 0;
            run(MINUTE, senders);
        }
        clocks.setAllWallErrors(0);
        senderErrorMs = 0;
        run(2 * HOUR, senders);

        if (!(shared && outageMs > 0 && minutes > 15 && leap.applyAsLong(0) == 3 * DAY)) {
            String story = "outage %d ms, leap %d ms for %d min after %d ms, shared %b"
                    .formatted(outageMs, leap.applyAsLong(0), minutes, afterMs, shared);
            assertThat(farthestAheadMs).as(story).isLessThanOrEqualTo(NodeClock.SHORT_STOP_MS);
            assertThat(clocks.errorsMs()).as(story).allMatch(ms -> ms >= -MINUTE);
            assertThat(unsent).as(story).isEmpty();
        }
    }

    private void assertIsRightAgain() {
        assertThat(clocks.errorsMs()).allMatch(ms -> ms >= -MINUTE);
        assertThat(unsent).isEmpty();
    }

    private void stopWhileClicksGather(long forMs, Senders senders) {
        long gapMs = senders == Senders.SPARSE ? 10 * MINUTE : MINUTE;
        // Only a sender that keeps its order needs its whole backlog played.
        long fromMs = senders == Senders.OLDEST_FIRST ? 0 : Math.max(0, forMs - 100 * gapMs);
        for (long atMs = fromMs; atMs < forMs; atMs += gapMs) {
            unsent.add(clocks.trueMs + atMs);
        }
        clocks.outage(forMs);
    }

    private void run(long forMs, Senders senders) {
        clocks.roundMs = ROUND_MS;
        clocks.run(forMs, () -> {
            send(senders);
            farthestAheadMs = Math.max(farthestAheadMs, clocks.box(1).nowMs().orElse(0) - clocks.trueMs);
        });
    }

    private void send(Senders senders) {
        long nowMs = clocks.trueMs + senderErrorMs;
        if (clocks.trueMs % (senders == Senders.SPARSE ? 10 * MINUTE : MINUTE) < ROUND_MS) {
            unsent.add(nowMs);
        }
        switch (senders) {
            case OLDEST_FIRST -> sendOldestFirst();
            case ONE_IS_SLOW -> sendAll(nowMs - 10 * MINUTE);
            case ONE_PHONE_IN_50_IS_A_DAY_AHEAD -> sendAll(times(50, i -> i == 0 ? nowMs + DAY : nowMs));
            default -> sendAll();
        }
    }

    /** It repeats a refused click once a second, and the leader's node has its rounds meanwhile. */
    private void sendOldestFirst() {
        for (long tries = ROUND_MS / SECOND; tries > 0 && !unsent.isEmpty(); ) {
            Answer answer = clocks.box(1).offer(unsent.getFirst()).getFirst();
            if (answer == Answer.RETRY) {
                tries--;
                clocks.box(1).clock.tick();
            } else {
                unsent.removeFirst();
                rejected += answer == Answer.REJECTED ? 1 : 0;
            }
        }
    }

    /** The {@code others} are sent once. */
    private void sendAll(long... others) {
        long[] timesMs = LongStream.concat(unsent.stream().mapToLong(Long::longValue), Arrays.stream(others))
                .toArray();
        int own = unsent.size();
        unsent.clear();
        List<Answer> answers = timesMs.length == 0 ? List.of() : clocks.box(1).offer(timesMs);
        for (int i = 0; i < own; i++) {
            rejected += answers.get(i) == Answer.REJECTED ? 1 : 0;
            if (answers.get(i) == Answer.RETRY) {
                unsent.add(timesMs[i]);
            }
        }
    }

    private static long[] times(int count, LongUnaryOperator ofIndex) {
        return LongStream.range(0, count).map(ofIndex).toArray();
    }
}
