package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.HORIZON_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The lineage against the rules as they are written, on a list of all the attempts. */
class BackfillLineageTest {
    /** It divides the horizon, so that times often lie on its border. */
    private static final long GRID_MS = HORIZON_MS / 17;

    private record Linked(StoredAttempt stored, Charge click) {
        long timeMs() {
            return stored.attempt().eventTimeMs();
        }
    }

    private final List<Linked> all = new ArrayList<>();
    private long stampMs = 1000 * GRID_MS;

    static IntStream seeds() {
        return IntStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itTellsWhatAllTheAttemptsWould(int seed) {
        Random random = new Random(seed);
        List<BackfillLineage.Question> asked = Stream.generate(
                        () -> new BackfillLineage.Question("c", before(stampMs + 100 * GRID_MS, 340, random)))
                .limit(random.nextInt(30))
                .toList();
        BackfillLineage lineage = new BackfillLineage(asked);
        for (int position = 0; position < 300; position++) {
            stampMs += random.nextInt(25) == 0 ? random.nextInt(20) * GRID_MS + random.nextInt(2) : 0;
            boolean backfilled = random.nextInt(5) <= seed % 4;
            Attempt attempt = new Attempt(
                    "c",
                    17,
                    position,
                    before(stampMs, backfilled ? 20 + seed : 17, random),
                    1,
                    null,
                    backfilled ? "b" : null);
            Optional<Charge> repeated = repeatedBy(attempt);
            Linked next = new Linked(
                    new StoredAttempt(
                            position, stampMs, attempt, repeated.isEmpty() ? Decision.CLICK : Decision.DUPLICATE),
                    repeated.orElse(Charge.of(attempt)));
            all.add(next);
            lineage = random.nextInt(10) == 0 ? lineage.copy() : lineage;

            assertThat(lineage.add(next.stored())).isEqualTo(next.click());
        }
        for (BackfillLineage.Question question : asked) {
            assertThat(lineage.candidates(question.eventTimeMs(), stampMs))
                    .containsExactlyInAnyOrderElementsOf(
                            candidates(one -> Math.abs(one.timeMs() - question.eventTimeMs())));
        }
        assertThat(lineage.withoutTimes().candidates((Long) null, stampMs))
                .containsExactlyInAnyOrderElementsOf(candidates(one -> isRecent(one) ? 0 : Long.MAX_VALUE));
    }

    private static long before(long timeMs, int steps, Random random) {
        return timeMs - random.nextInt(steps) * GRID_MS + random.nextInt(3) - 1;
    }

    private boolean isRecent(Linked earlier) {
        return stampMs - earlier.stored().stampMs() <= HORIZON_MS;
    }

    private Optional<Charge> repeatedBy(Attempt attempt) {
        Predicate<Linked> isNear = earlier -> ClickRules.areNear(earlier.timeMs(), attempt.eventTimeMs());
        return attempt.backfill() != null
                ? latest(isNear)
                : latest(earlier ->
                                isRecent(earlier) && earlier.stored().attempt().backfill() == null)
                        .or(() -> latest(isNear.and(this::isRecent)));
    }

    private Optional<Charge> latest(Predicate<Linked> isWanted) {
        return all.reversed().stream().filter(isWanted).findFirst().map(Linked::click);
    }

    private List<Candidate> candidates(ToLongFunction<Linked> distanceMs) {
        return all.stream()
                .collect(Collectors.toMap(Linked::click, distanceMs::applyAsLong, Math::min))
                .entrySet()
                .stream()
                .filter(nearest -> nearest.getValue() <= HORIZON_MS)
                .map(nearest -> new Candidate(nearest.getKey(), nearest.getValue()))
                .toList();
    }
}
