package clickledger.cluster.time;

import static clickledger.cluster.time.Clocks.DAY;
import static clickledger.cluster.time.Clocks.HOUR;
import static clickledger.cluster.time.Clocks.MINUTE;
import static clickledger.cluster.time.Clocks.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.time.Clocks.Answer;
import clickledger.testkit.KnownIssue;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What must hold after a stop or a restore, for senders that work through their backlogs in the order of arrival: no click
 * is lost, and the time never passes the true one.
 */
@Tag("slow")
class BacklogTest {
    private static final long ROUND_MS = 2 * SECOND;

    private Clocks clocks;
    private SplittableRandom random = new SplittableRandom(0);
    private long stoppedMs;

    /** Has one request under way. One click in twenty came up to 6 h late. */
    private final class Sender {
        private final long endMs = clocks.trueMs;
        private final int size;
        private final long spacingMs;
        private final long retryMs;
        private final boolean repeatsWhole;
        private long frontMs = stoppedMs;
        private long nextTryMs;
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
            List<Answer> answers = clocks.box(1).offer(request);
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
            nextTryMs = waits() ? clocks.trueMs + retryMs : clocks.trueMs;
        }

        private long nextClick() {
            frontMs = Math.min(endMs, frontMs + spacingMs);
            return frontMs - latenessMs(6 * HOUR);
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("backlog.seeds", 40));
    }

    /** Each sender may begin up to five hours after the start. */
    @ParameterizedTest
    @MethodSource("seeds")
    void afterUpToHalfADayEveryBacklogIsTakenWholeBesideLiveClicks(long seed) {
        List<Sender> senders = stopAtRandom(seed, 12 * HOUR - MINUTE, 5 * HOUR, true);

        runUntilDone(
                senders,
                6 * HOUR,
                () -> assertThat(clocks.box(2).offer(clocks.trueMs)).containsExactly(Answer.ACCEPTED));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterAnyStopAnOperatorsStepsLoseNothing(long seed) {
        List<Sender> senders = stopAtRandom(seed, anyLengthMs(seed), HOUR, false);

        runUntilDone(senders, 3 * HOUR, stepsWhenAllWait(senders));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aGapOfAnyLengthIsTakenWholeBeforeItIsAccepted(long seed) {
        List<Sender> senders = stopAtRandom(seed, anyLengthMs(seed), HOUR, true);
        clocks.boxes.forEach(box -> box.clock.awaitGap(stoppedMs, () -> true));

        runUntilDone(senders, 3 * HOUR, stepsWhenAllWait(senders));
    }

    @ParameterizedTest
    @CsvSource({"40, 10", "40, 50", "312, 10"})
    void aLocalClustersOwnStepsLoseNothingOfASenderThatKeepsUp(long hours, long retrySeconds) {
        stop(true, hours * HOUR);
        runUntilDone(
                List.of(new Sender(4800, 1 + (int) hours / 24, retrySeconds * SECOND, true)), 20 * MINUTE, () -> {});
    }

    /** The sender begins three minutes after the start. */
    @Test
    @KnownIssue(failsWith = "lost clicks")
    void norOfOneThatBeginsLate() {
        stop(true, 3 * DAY);
        Sender sender = new Sender(100, 50, 2 * SECOND, false);
        sender.nextTryMs = clocks.trueMs + 3 * MINUTE;
        runUntilDone(List.of(sender), 20 * MINUTE, () -> {});
    }

    /** An operator who does what the status says. */
    private Runnable stepsWhenAllWait(List<Sender> senders) {
        long[] nextWordMs = {0};
        return () -> {
            if (clocks.trueMs >= nextWordMs[0] && senders.stream().allMatch(each -> each.waits() || each.isDone())) {
                NodeClock clock = clocks.box(3).clock;
                clock.confirm(
                        clock.status().nextStep().map(Instant::toEpochMilli).orElse(clocks.trueMs));
                nextWordMs[0] = clocks.trueMs + 2 * MINUTE;
            }
        };
    }

    private static long anyLengthMs(long seed) {
        return List.of(HOUR, DAY, 3 * DAY, 13 * DAY).get((int) (seed % 4));
    }

    private List<Sender> stopAtRandom(long seed, long longestMs, long latestBeginMs, boolean mayBeLocal) {
        random = new SplittableRandom(seed);
        stop(mayBeLocal && random.nextInt(4) == 0, random.nextLong(10 * MINUTE, longestMs));
        List<Sender> senders = IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(_ -> new Sender(
                        random.nextInt(50, 500),
                        1 << random.nextInt(9),
                        random.nextLong(SECOND, 50 * SECOND),
                        random.nextBoolean()))
                .toList();
        senders.forEach(sender -> sender.nextTryMs = clocks.trueMs + random.nextLong(latestBeginMs));
        return senders;
    }

    private void stop(boolean local, long forMs) {
        clocks = Clocks.running(3, local);
        stoppedMs = clocks.trueMs;
        clocks.outage(forMs);
    }

    private void runUntilDone(List<Sender> senders, long limitMs, Runnable beside) {
        clocks.run(2 * SECOND);
        clocks.roundMs = ROUND_MS;
        long startMs = clocks.trueMs;
        while (!senders.stream().allMatch(Sender::isDone)) {
            assertThat(clocks.trueMs - startMs).as("the backlogs' time").isLessThan(limitMs);
            clocks.run(ROUND_MS, beside);
            senders.forEach(Sender::send);
            assertThat(clocks.box(1).errorMs()).isNotPositive();
        }
    }

    private long latenessMs(long mostMs) {
        return random.nextLong(random.nextInt(20) == 0 ? mostMs : SECOND);
    }
}
