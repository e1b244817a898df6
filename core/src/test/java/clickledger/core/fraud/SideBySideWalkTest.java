package clickledger.core.fraud;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Done;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SideBySideWalkTest {
    private static final long END = 10_000_000_000L;

    private record Asked(long from, long end, CompletableFuture<Long> next) {}

    private final List<Asked> waiting = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    /** A step passes over all but the wanted hundredth of the log at once. */
    @ParameterizedTest
    @MethodSource("seeds")
    void eachPositionIsTakenOnceAndAllWalkersWorkWhereTheRowsAre(int seed) {
        Random random = new Random(seed);
        long wantedFrom = random.nextLong(END - END / 100);
        TreeMap<Long, Long> taken = new TreeMap<>();
        CompletableFuture<Done> walk = SideBySideWalk.over(0, END, this::ask);
        int busySteps = 0;
        while (!waiting.isEmpty()) {
            assertThat(walk).isNotDone();
            assertThat(waiting).hasSizeLessThanOrEqualTo(SideBySideWalk.WALKERS);
            busySteps += waiting.size() == SideBySideWalk.WALKERS ? 1 : 0;
            Asked step = waiting.remove(random.nextInt(waiting.size()));
            long next = step.from() > wantedFrom + END / 100
                    ? step.end()
                    : Math.min(step.end(), Math.max(step.from(), wantedFrom) + 1 + random.nextInt(500_000));
            assertThat(taken.put(step.from(), next)).isNull();
            step.next().complete(next);
        }

        assertThat(walk).isCompletedWithValue(Done.DONE);
        assertThat(taken.values())
                .containsExactlyElementsOf(
                        withEnd(new ArrayList<>(taken.tailMap(0L, false).keySet())));
        assertThat(taken.firstKey()).isZero();
        assertThat(busySteps).isGreaterThan(taken.size() / 2);
    }

    @Test
    void aFailureStopsTheOthersAndWaitsForTheirSteps() {
        CompletableFuture<Done> walk = SideBySideWalk.over(0, END, this::ask);
        waiting.removeFirst().next().complete(1L);

        waiting.removeFirst().next().completeExceptionally(new IllegalStateException("no"));
        assertThat(walk).isNotDone();
        Asked other = waiting.removeFirst();
        other.next().complete(other.from() + 1);

        assertThat(waiting).isEmpty();
        assertThat(walk).isCompletedExceptionally();
    }

    private static List<Long> withEnd(List<Long> starts) {
        starts.add(END);
        return starts;
    }

    private CompletableFuture<Long> ask(long from, long end) {
        waiting.add(new Asked(from, end, new CompletableFuture<>()));
        return waiting.getLast().next();
    }
}
