package clickledger.cluster.time;

import static clickledger.cluster.time.Clocks.DAY;
import static clickledger.cluster.time.Clocks.HOUR;
import static clickledger.cluster.time.Clocks.MINUTE;
import static clickledger.cluster.time.Clocks.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.time.Clocks.Answer;
import clickledger.testkit.KnownIssue;
import java.util.Collections;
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

/**
 * What must hold after a stop or a restore, for senders that work through their backlogs in the order of arrival: no click
 * is lost, the time never passes the true one, and it catches up soon after they have.
 */
@Tag("slow")
class BacklogTest {
    private static final long ROUND_MS = 2 * SECOND;
    private static final int NOBODY = 0;

    private Clocks clocks;
    private SplittableRandom random = new SplittableRandom(0);
    private long stoppedMs;

    /** Who leads each of the two shards, or {@link #NOBODY}. */
    private final int[] leaders = {1, 2};

    /** A leader that answers no clicks, though the others know of no failure. */
    private int silent = NOBODY;

    /** Has one request under way. One click in twenty came up to 6 h late. */
    private final class Sender {
        private final long endMs = clocks.trueMs;
        private final int size;
        private final long spacingMs;
        private final long retryMs;
        private final boolean repeatsWhole;
        private long frontMs = stoppedMs;
        private long nextTryMs;
        private long pauseMs;
        private long[] request = {};
        private int[] unconfirmed = {};

        Sender(int size, int requests, long retryMs, boolean repeatsWhole) {
            this.size = size;
            this.spacingMs = Math.ceilDiv(endMs - stoppedMs, size * requests);
            this.retryMs = retryMs;
            this.repeatsWhole = repeatsWhole;
        }

        boolean waits() {
            return unconfirmed.length > 0;
        }

        boolean isDone() {
            return !waits() && frontMs >= endMs;
        }

        void send() {
            if (isDone() || clocks.trueMs < nextTryMs) {
                return;
            }
            if (!waits()) {
                request = LongStream.generate(this::nextClick).limit(size).toArray();
                unconfirmed = IntStream.range(0, size).toArray();
            }
            List<Answer> answers = offer(request);
            assertThat(IntStream.of(unconfirmed)
                            .filter(i -> answers.get(i) == Answer.REJECTED)
                            .count())
                    .as("lost clicks")
                    .isZero();
            unconfirmed = IntStream.of(unconfirmed)
                    .filter(i -> answers.get(i) == Answer.RETRY)
                    .toArray();
            if (!repeatsWhole) {
                request = IntStream.of(unconfirmed).mapToLong(i -> request[i]).toArray();
                unconfirmed = IntStream.range(0, request.length).toArray();
            }
            nextTryMs = waits() ? clocks.trueMs + retryMs : clocks.trueMs + pauseMs;
        }

        private long nextClick() {
            frontMs = Math.min(endMs, frontMs + spacingMs);
            return frontMs - latenessMs(6 * HOUR);
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("backlog.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterAStopEveryBacklogIsTakenWholeWithNoOperator(long seed) {
        List<Sender> senders = stopAtRandom(seed);
        boolean isLive = random.nextBoolean();

        // Without live clicks, each request shows only its own end, and waits a sixtieth of that leap or 30 s.
        runUntilDone(senders, isLive ? 80 * MINUTE : 10 * HOUR, isLive ? () -> sendLive(6 * HOUR) : () -> {});

        clocks.run(isLive ? 2 * MINUTE : 6 * MINUTE, () -> sendLive(6 * HOUR));
        long steadyAtMs = senders.getFirst().endMs + NodeClock.STEADY_MS + MINUTE;
        clocks.run(steadyAtMs - clocks.trueMs, () -> sendLive(6 * HOUR));
        assertThat(offer(clocks.trueMs)).containsExactly(Answer.ACCEPTED);
    }

    /** The first minutes decide, in which a few clicks of a request wait for a step. */
    @ParameterizedTest
    @MethodSource("seeds")
    void sendersThatPauseBeforeARepeatAndAfterItLoseNothing(long seed) {
        random = new SplittableRandom(seed);
        stop(false, 3 * DAY);
        List<Sender> senders = IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(_ -> new Sender(100, random.nextInt(3000, 4300), random.nextLong(40, 51) * SECOND, false))
                .toList();
        for (Sender sender : senders) {
            sender.pauseMs = 50 * SECOND;
            sender.nextTryMs = clocks.trueMs + random.nextLong(MINUTE);
        }
        clocks.run(25 * MINUTE, () -> {
            sendLive(6 * HOUR);
            senders.forEach(Sender::send);
        });
        assertThat(clocks.box(1).errorMs()).isGreaterThan(-3 * DAY + 17 * HOUR);
    }

    /** The operator confirms the next half day whenever all senders wait. Each may begin up to an hour late. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aGapOfAnyLengthIsTakenWholeBeforeItIsAccepted(long seed) {
        List<Sender> senders = stopAtRandom(seed);
        clocks.boxes.forEach(box -> box.clock.awaitGap(stoppedMs, () -> true));
        senders.forEach(sender -> sender.nextTryMs = clocks.trueMs + random.nextLong(HOUR));
        long[] nextWordMs = {0};

        runUntilDone(senders, 3 * HOUR, () -> {
            sendLive(6 * HOUR);
            if (clocks.trueMs >= nextWordMs[0] && senders.stream().allMatch(each -> each.waits() || each.isDone())) {
                long nowMs = clocks.box(3).nowMs().orElseThrow();
                clocks.box(3).clock.confirm(Math.min(clocks.trueMs, nowMs + 12 * HOUR));
                nextWordMs[0] = clocks.trueMs + 2 * MINUTE;
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"false, 10, 20", "false, 40, 22", "true, 40, 20"})
    void aRequestThatIsRepeatedWholeDoesNotHoldTheTimeBack(boolean local, long hours, long limitMinutes) {
        stop(local, hours * HOUR);
        runUntilDone(List.of(new Sender(4800, 1, 10 * SECOND, true)), limitMinutes * MINUTE, () -> {});
    }

    /** A fast sender's clicks of the last minute span hours, and protect its late ones by themselves. */
    @Test
    void aBacklogThatGoesOnlyTenTimesAsFastAsItCameKeepsItsLateClicks() {
        stop(false, 30 * HOUR);
        runUntilDone(List.of(new Sender(50, 5400, SECOND, false)), 4 * HOUR, () -> sendLive(6 * HOUR));
    }

    @Test
    void stragglersOfUpToADayAreNotTakenForABacklog() {
        stop(false, 3 * DAY);
        clocks.run(25 * MINUTE, () -> sendLive(DAY));
        assertThat(offer(clocks.trueMs)).containsExactly(Answer.ACCEPTED);
    }

    /** Its sender repeats only the rows that wait, so the other shard's leader sees nothing but live clicks. */
    @ParameterizedTest
    @CsvSource({"false, 2, 0, 100", "true, 2, 0, 100", "false, 50, 0, 600", "false, 50, 50, 4", "false, 50, 50, 104"})
    void aBacklogThatWaitsForAShardWithNoLeaderIsNotPassed(
            boolean local, long retrySeconds, long pauseSeconds, long leaderlessSeconds) {
        Sender sender = holdTheTime(local, retrySeconds * SECOND, pauseSeconds * SECOND);
        runBeside(sender, sender.nextTryMs - clocks.trueMs - ROUND_MS);

        lead(1, NOBODY);
        runBeside(sender, leaderlessSeconds * SECOND);
        lead(1, 2);

        finish(sender);
    }

    /** It has seen live clicks until just before the backlog's next request. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatLosesItsLeadWhileASenderPausesDoesNotPassIt(boolean local) {
        Sender sender = holdTheTime(local, 50 * SECOND, 50 * SECOND);
        runBeside(sender, sender.nextTryMs - clocks.trueMs - ROUND_MS);

        lead(0, 3);

        finish(sender);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void leadsThatMoveOrLapseAtAnyMomentCostNoClick(long seed) {
        random = new SplittableRandom(seed);
        boolean local = random.nextBoolean();
        long retryMs = random.nextLong(50 * SECOND);
        Sender sender = holdTheTime(local, retryMs, random.nextLong(50 * SECOND - (local ? retryMs : 0)));
        for (int change = 0; change < 12; change++) {
            lead(random.nextInt(2), random.nextInt(4));
            runBeside(sender, random.nextLong(ROUND_MS, 4 * MINUTE));
        }
        lead(0, 1);
        lead(1, 2);

        finish(sender);
    }

    /** The node that took the request is gone before it can tell of a failed write. Only the change of leader shows it. */
    @Test
    void aBacklogWhoseRequestsDieWithALeaderIsNotPassed() {
        Sender sender = holdTheTime(false, 50 * SECOND, 50 * SECOND);
        for (int successor : new int[] {3, 2}) {
            runBeside(sender, sender.nextTryMs - clocks.trueMs - ROUND_MS);
            silent = leaders[1];
            runBeside(sender, 4 * SECOND);
            assertThat(sender.waits()).isTrue();
            silent = NOBODY;
            lead(1, successor);
        }

        finish(sender);
    }

    @Test
    @KnownIssue(failsWith = "the time is held back")
    void aLeadThatKeepsMovingDoesNotHoldUpTheFirstStep() {
        stop(false, HOUR);
        runWhileALeadMoves(20 * MINUTE);
        assertThat(clocks.errorsMs()).as("the time is held back").allMatch(ms -> ms >= -MINUTE);
    }

    @Test
    void aLeadThatKeepsMovingHoldsLiveClicksForADayAtMost() {
        stop(false, HOUR);
        runWhileALeadMoves(DAY + 30 * MINUTE);
        assertThat(offer(clocks.trueMs)).containsExactly(Answer.ACCEPTED);
    }

    /** Node 2 hangs now and then, and is handed its lead back. No write fails. */
    private void runWhileALeadMoves(long forMs) {
        for (long endMs = clocks.trueMs + forMs; clocks.trueMs < endMs; ) {
            clocks.run(MINUTE, () -> sendLive(SECOND));
            lead(1, 3);
            clocks.run(30 * SECOND, () -> sendLive(SECOND));
            lead(1, 2);
        }
    }

    /** A shard lacks a leader for one request, whose repeat is all that comes in the next minute and a half. */
    @Test
    @KnownIssue(failsWith = "lost clicks")
    void onALocalClusterASenderThatPausesBeforeARepeatAndAfterItIsNotPassed() {
        Sender sender = holdTheTime(true, 50 * SECOND, 50 * SECOND);
        runBeside(sender, sender.nextTryMs - clocks.trueMs - ROUND_MS);

        lead(1, NOBODY);
        runBeside(sender, 4 * SECOND);
        lead(1, 2);

        finish(sender);
    }

    /** One click waits for a step. Its repeat reaches one leader, and the next request comes 80 s after the step. */
    @Test
    void aSenderThatPausesBeforeARepeatAndAfterItIsNotPassed() {
        stop(false, 3 * DAY);
        clocks.run(14 * MINUTE, () -> sendLive(6 * HOUR));
        long frontMs = stoppedMs + HOUR;
        long[] request = LongStream.range(0, 100)
                .map(i -> i == 0 ? frontMs : stoppedMs + i)
                .toArray();
        assertThat(offer(request)).containsOnlyOnce(Answer.RETRY);
        clocks.run(50 * SECOND, () -> sendLive(6 * HOUR));
        assertThat(offer(frontMs)).containsExactly(Answer.RETRY);
        clocks.run(50 * SECOND, () -> sendLive(6 * HOUR));
        assertThat(offer(frontMs)).containsExactly(Answer.ACCEPTED);
        clocks.run(40 * SECOND, () -> sendLive(6 * HOUR));

        assertThat(offer(frontMs + 1, frontMs + 2)).as("lost clicks").containsOnly(Answer.ACCEPTED);
    }

    /** Machines may boot with the time at which they stopped, and so have no lag at first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBacklogThatHasWaitedForAShardSinceBeforeTheStopIsNotPassed(boolean bootWithOldTime) {
        stopWhileABacklogWaits(false, bootWithOldTime);
    }

    @Test
    @KnownIssue(failsWith = "lost clicks")
    void onALocalClusterABacklogThatHasWaitedForAShardSinceBeforeTheStopIsNotPassed() {
        stopWhileABacklogWaits(true, false);
    }

    /** The sender is 12 h behind, and its shard stays down for an hour after the start. */
    private void stopWhileABacklogWaits(boolean local, boolean bootWithOldTime) {
        stop(local, 0);
        stoppedMs -= 12 * HOUR;
        Sender sender = new Sender(100, 50, 2 * SECOND, false);
        lead(1, NOBODY);
        sender.send();
        assertThat(sender.waits()).isTrue();

        clocks.setAllWallErrors(bootWithOldTime ? -3 * DAY : 0);
        clocks.outage(3 * DAY);
        clocks.run(MINUTE);
        clocks.setAllWallErrors(0);
        runBeside(sender, HOUR);
        lead(1, 2);

        runBeside(sender, 20 * MINUTE);
        assertThat(sender.isDone()).isTrue();
        assertThat(offer(clocks.trueMs)).containsExactly(Answer.ACCEPTED);
    }

    @Test
    void aShardThatLosesItsLeaderAfterTheStartDoesNotHoldUpTheFirstStep() {
        stop(false, 10 * HOUR);
        clocks.run(3 * MINUTE, () -> sendLive(6 * HOUR));
        lead(1, NOBODY);
        clocks.run(13 * MINUTE, () -> sendLive(6 * HOUR));
        assertThat(clocks.errorsMs()).allMatch(ms -> ms >= -MINUTE);
    }

    /** A failed write looks like a moment with no leader. The last case is a shard that stays down. */
    @ParameterizedTest
    @CsvSource({"false, 2", "true, 2", "false, 60"})
    void writesThatKeepFailingHoldLiveClicksForADay(boolean local, long secondsInEachMinute) {
        stop(local, 3 * DAY);
        Runnable fail = () -> {
            clocks.lacksALeader = clocks.trueMs % MINUTE < secondsInEachMinute * SECOND;
            sendLive(SECOND);
        };
        clocks.run(23 * HOUR, fail);
        assertThat(clocks.errorsMs()).allMatch(ms -> ms < -DAY);

        clocks.run(HOUR + 30 * MINUTE, fail);
        assertThat(clocks.errorsMs()).as("the time is held back").allMatch(ms -> ms >= -MINUTE);
    }

    @Test
    @KnownIssue(failsWith = "the time is held back")
    void withNoBacklogTheyHoldLiveClicksForUnderAnHour() {
        stop(false, 3 * DAY);
        clocks.run(HOUR, () -> {
            clocks.lacksALeader = clocks.trueMs % MINUTE < 2 * SECOND;
            sendLive(SECOND);
        });

        assertThat(clocks.errorsMs()).as("the time is held back").allMatch(ms -> ms >= -MINUTE);
    }

    /** Others' writes fail. It gains, and is seen in each minute. */
    @Test
    void aBacklogThatIsSeenStillHoldsTheTimeAfterADayOfFailedWrites() {
        Sender sender = holdTheTime(false, 2 * SECOND, 40 * SECOND);
        long heldAtMs = clocks.box(1).errorMs();
        clocks.lacksALeader = true;
        runBeside(sender, 25 * HOUR);

        assertThat(clocks.box(1).errorMs()).as("the time is held back").isBetween(heldAtMs + HOUR, -DAY);
    }

    /** Leaves a slow backlog that has held the time for some minutes, against live clicks. */
    private Sender holdTheTime(boolean local, long retryMs, long pauseMs) {
        stop(local, 3 * DAY);
        Sender sender = new Sender(100, 5000, retryMs, false);
        sender.pauseMs = pauseMs;
        runBeside(sender, 23 * MINUTE);
        assertThat(clocks.box(1).errorMs()).isBetween(-3 * DAY + 17 * HOUR, -DAY);
        return sender;
    }

    private void finish(Sender sender) {
        runBeside(sender, 5 * MINUTE);
        sender.pauseMs = 0;
        runUntilDone(List.of(sender), 4 * HOUR, () -> sendLive(6 * HOUR));
        assertThat(offer(clocks.trueMs)).containsExactly(Answer.ACCEPTED);
    }

    private void runBeside(Sender sender, long forMs) {
        clocks.run(forMs, () -> {
            sendLive(6 * HOUR);
            sender.send();
        });
    }

    private void lead(int shard, int node) {
        leaders[shard] = node;
        clocks.boxes.forEach(box -> box.leads = IntStream.of(leaders).anyMatch(id -> id == box.id));
        clocks.lacksALeader = IntStream.of(leaders).anyMatch(id -> id == NOBODY);
        if (node != NOBODY) {
            clocks.box(node).term++;
        }
    }

    private List<Sender> stopAtRandom(long seed) {
        random = new SplittableRandom(seed);
        long longestMs = List.of(HOUR, DAY, 3 * DAY, 13 * DAY).get(random.nextInt(4));
        stop(random.nextInt(4) == 0, random.nextLong(10 * MINUTE, longestMs));
        return IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(_ -> new Sender(
                        random.nextInt(50, 500),
                        1 << random.nextInt(9),
                        random.nextLong(SECOND, 50 * SECOND),
                        random.nextBoolean()))
                .toList();
    }

    private void stop(boolean local, long forMs) {
        clocks = Clocks.running(3, local);
        clocks.box(3).leads = false;
        stoppedMs = clocks.trueMs;
        clocks.outage(forMs);
        clocks.run(2 * SECOND);
        clocks.roundMs = ROUND_MS;
    }

    private void runUntilDone(List<Sender> senders, long limitMs, Runnable beside) {
        long startMs = clocks.trueMs;
        while (!senders.stream().allMatch(Sender::isDone)) {
            assertThat(clocks.trueMs - startMs).as("the backlogs' time").isLessThan(limitMs);
            clocks.run(ROUND_MS, beside);
            senders.forEach(Sender::send);
            assertThat(clocks.box(1).errorMs()).isNotPositive();
        }
    }

    private void sendLive(long latestMs) {
        offer(LongStream.generate(() -> clocks.trueMs - latenessMs(latestMs))
                .limit(40)
                .toArray());
    }

    private long latenessMs(long mostMs) {
        return random.nextLong(random.nextInt(20) == 0 ? mostMs : SECOND);
    }

    private List<Answer> offer(long... timesMs) {
        var answers = IntStream.range(0, 2)
                .mapToObj(shard -> offerTo(
                                leaders[shard],
                                LongStream.of(timesMs)
                                        .filter(ms -> ms % 2 == shard)
                                        .toArray())
                        .iterator())
                .toList();
        return LongStream.of(timesMs)
                .mapToObj(ms -> answers.get((int) (ms % 2)).next())
                .toList();
    }

    private List<Answer> offerTo(int node, long[] timesMs) {
        return node == NOBODY || node == silent
                ? Collections.nCopies(timesMs.length, Answer.RETRY)
                : clocks.box(node).offer(timesMs);
    }
}
