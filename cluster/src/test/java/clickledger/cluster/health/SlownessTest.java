package clickledger.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.health.Slowness.Cause;
import clickledger.cluster.health.Slowness.Finding;
import clickledger.cluster.health.Slowness.Round;
import clickledger.cluster.health.Slowness.Witness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SlownessTest {
    private static final long MARGIN_MS = 15;
    private static final Witness CONTENT = witness(2, 1, 2, 1, 1, 1);
    private static final Round GOOD = round(CONTENT, 1, 0, false);

    private final Slowness slowness = new Slowness(MARGIN_MS);

    @ParameterizedTest
    @EnumSource
    void aLastingFaultIsNamedWithinThreeSeconds(Cause cause) {
        assertThat(msUntil(true, bad(cause))).isLessThanOrEqualTo(3000);
        assertThat(slowness.verdict().map(Finding::cause)).contains(cause);
    }

    @Test
    void halfOfTheWitnessesCondemnNobodyWhateverTheySay() {
        forSeeds((random, judged) -> {
            int witnesses = 1 + random.nextInt(4);
            int wrong = Math.max(1, witnesses / 2);
            judged.take(new Round(
                    IntStream.range(0, witnesses)
                            .mapToObj(i -> i < wrong
                                    ? witness(random.nextInt(2000), random.nextInt(50), random.nextInt(5), 0, 0, 0)
                                    : witness(2, 1, 2, 1, 30, 30))
                            .toList(),
                    30,
                    30,
                    random.nextInt(500),
                    false,
                    null));
        });
    }

    @Test
    void nobodyIsSlowWhereAllAreAboutAsSlow() {
        forSeeds((random, judged) -> {
            int levelMs = 1 + random.nextInt(1000);
            judged.take(new Round(
                    IntStream.range(0, 4)
                            .mapToObj(_ -> witness(
                                    random.nextInt(levelMs, 3 * levelMs),
                                    levelMs,
                                    random.nextInt(levelMs, 3 * levelMs),
                                    levelMs,
                                    random.nextInt(levelMs, 3 * levelMs),
                                    random.nextInt(levelMs, 3 * levelMs)))
                            .toList(),
                    random.nextInt(levelMs, 3 * levelMs),
                    random.nextInt(levelMs, 3 * levelMs),
                    random.nextInt(levelMs),
                    false,
                    null));
        });
    }

    /** Its timer fires every 100 ms, and so misses up to that much of the longest wait. */
    @Test
    void aNodeThatIsLateByItsOwnWorkIsNotSlow() {
        forSeeds((random, judged) -> {
            int pauseMs = random.nextInt(1000);
            Witness each = witness(3L * pauseMs + random.nextInt(100), random.nextInt(3 * pauseMs + 1), 2, 1, 1, 1);
            judged.take(new Round(Collections.nCopies(4, each), 2L * pauseMs, pauseMs, pauseMs, true, null));
        });
    }

    /** The times are from five real nodes with one full core each. */
    @Test
    void workIsNoExcuseForASlowDisk() {
        assertThat(msUntil(true, round(witness(38, 5, 34, 2, 9, 1), 92, 11, true)))
                .isLessThanOrEqualTo(3000);
        assertThat(slowness.verdict().map(Finding::cause)).contains(Cause.DISK);
    }

    @Test
    void workIsNoExcuseForLostPackets() {
        assertThat(msUntil(true, round(witness(230, 5, 34, 2, 9, 1), 9, 11, true)))
                .isLessThanOrEqualTo(3000);
        assertThat(slowness.verdict().map(Finding::cause)).contains(Cause.LOSS);
    }

    @Test
    void workIsNoExcuseForADelayOfTheNetwork() {
        assertThat(msUntil(true, round(witness(90, 51, 40, 1, 1, 1), 1, 4, true)))
                .isLessThanOrEqualTo(3000);
    }

    @Test
    void aPauseEveryTwoSecondsIsNotEnough() {
        for (int round = 0; round < 1000; round++) {
            slowness.take(round % 4 < 2 ? bad(Cause.PAUSES) : GOOD);
            assertThat(slowness.verdict()).isEmpty();
        }
    }

    @Test
    void eachRelapseDoublesTheWaitUntilItIsForgotten() {
        List<Long> waitsS = new ArrayList<>();
        for (int relapse = 0; relapse < 8; relapse++) {
            msUntil(true, bad(Cause.PAUSES));
            waitsS.add(msUntil(false, GOOD) / 10_000 * 10);
        }
        assertThat(waitsS).containsExactly(10L, 20L, 40L, 80L, 160L, 320L, 600L, 600L);

        IntStream.range(0, 7200).forEach(_ -> slowness.take(GOOD));
        msUntil(true, bad(Cause.DISK));
        assertThat(msUntil(false, GOOD)).isBetween(10_000L, 15_000L);
    }

    @Test
    void noPatternOfFaultsMakesItComeAndGoMoreThanOnceAMinute() {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Slowness judged = new Slowness(MARGIN_MS);
            int longestPhase = 1 << random.nextInt(1, 9);
            int condemned = 0;
            int rounds = 0;
            for (boolean faulty = true; rounds < 7200; faulty = !faulty) {
                for (int left = 1 + random.nextInt(longestPhase); left > 0; left--, rounds++) {
                    boolean wasQuick = judged.verdict().isEmpty();
                    judged.take(faulty ? bad(Cause.DELAY) : GOOD);
                    condemned += wasQuick && judged.verdict().isPresent() ? 1 : 0;
                }
            }
            assertThat(condemned).as("in an hour, with seed %d", seed).isLessThan(60);
        }
    }

    /** Nobody may be found slow in any of the rounds. */
    private static void forSeeds(BiConsumer<SplittableRandom, Slowness> takeRound) {
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Slowness judged = new Slowness(MARGIN_MS);
            for (int round = 0; round < 200; round++) {
                takeRound.accept(random, judged);
                assertThat(judged.verdict()).as("seed %d", seed).isEmpty();
            }
        }
    }

    private long msUntil(boolean slow, Round round) {
        long tookMs = 0;
        for (; slowness.verdict().isPresent() != slow && tookMs < 3_600_000; tookMs += Slowness.ROUND_MS) {
            slowness.take(round);
        }
        return tookMs;
    }

    private static Round bad(Cause cause) {
        return switch (cause) {
            case STALL -> new Round(List.of(), 1, 1, 0, false, "a read hangs");
            case STARVED -> new Round(Collections.nCopies(4, witness(70, 4, 25, 3, 9, 3)), 30, 80, 20, false, null);
            case PAUSES -> round(witness(200, 1, 2, 1, 1, 1), 200, 150, false);
            case DELAY -> round(witness(52, 51, 2, 1, 1, 1), 1, 0, false);
            case LOSS -> round(witness(205, 1, 2, 1, 1, 1), 1, 0, false);
            case DISK -> round(CONTENT, 40, 0, false);
        };
    }

    private static Witness witness(
            long worstMs, long bestMs, long usualMs, long usualBestMs, long diskMs, long coreWaitMs) {
        return new Witness(worstMs, bestMs, usualMs, usualBestMs, diskMs, coreWaitMs, 0, null);
    }

    private static Round round(Witness each, long diskMs, long pauseMs, boolean overworked) {
        return new Round(Collections.nCopies(4, each), diskMs, 1, pauseMs, overworked, null);
    }
}
