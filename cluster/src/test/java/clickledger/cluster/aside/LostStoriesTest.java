package clickledger.cluster.aside;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.resend.IdResend;
import clickledger.core.clicks.resend.ResendStories.Row;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.model.Attempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostStoriesTest {
    private static final long HOUR_MS = 3_600_000;

    @Test
    void eachIdIsWholeInOneBatchAndFewAreHeldToTheEnd() {
        Random random = new Random(1);
        List<Row> rows = IntStream.range(0, 50_000)
                .mapToObj(row -> attempt("c" + random.nextInt(40_000), row * HOUR_MS))
                .toList();

        List<LostStories.Lot> lots = gather(rows);

        assertThat(lots.stream()
                        .flatMap(lot -> lot.batches().stream())
                        .flatMap(batch -> byId(batch).values().stream())
                        .collect(Collectors.toSet())
                        .equals(Set.copyOf(byId(rows).values())))
                .isTrue();
        assertThat(lots.getLast().batches().stream().mapToInt(List::size).sum()).isLessThan(rows.size() / 20 + 4000);
    }

    @Test
    void idsThatOutgrowTheMemoryAreNotHeld() {
        List<Row> span =
                IntStream.range(0, 3000).mapToObj(row -> attempt("c" + row, 0)).toList();
        LostStories stories = new LostStories(2L * span.size(), 100_000);
        var _ = stories.continued(span);

        var _ = stories.add(0, span, stories.continued(span));

        assertThat(storiesIn(List.of(stories.rest())).size()).isBetween(100, 400);
        assertThat(stories.needsReading()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void furtherReadingsGiveTheSameStoriesOnce(long seed) {
        Random random = new Random(seed);
        List<Row> rows = new ArrayList<>();
        for (int row = 0; row < 6000; row++) {
            // Few ids are open at first, so that many are complete when they are put off.
            String id = random.nextInt(4) == 0 ? "stuck" : "c" + random.nextInt(row / 2, row + 1);
            Row next = attempt(id.equals("stuck") ? id + row / 2000 : id, row * 100L);
            rows.addAll(Collections.nCopies(random.nextInt(1, 4), next));
        }
        int rowsOfASpan = random.nextInt(1, 500);
        LostStories roomy = new LostStories(rows.size(), Long.MAX_VALUE);
        LostStories tight = new LostStories(rows.size(), random.nextInt(5_000, 30_000));
        List<LostStories.Lot> rests = new ArrayList<>();

        assertThat(storiesIn(gather(rows, rowsOfASpan, tight, rests::add)))
                .isEqualTo(storiesIn(gather(rows, rowsOfASpan, roomy, _ -> {})));
        assertThat(tight.needlessRows()).isPositive().isEqualTo(roomy.needlessRows());
        assertThat(rests.size()).isGreaterThan(2);
    }

    @Test
    void smallWritesShareTheirBatches() {
        List<Row> rows = IntStream.range(0, 5000)
                .mapToObj(row -> attempt("c" + row, row))
                .toList();

        assertThat(gather(rows, 1).stream()
                        .flatMap(lot -> lot.batches().stream())
                        .map(List::size))
                .containsExactly(4000, 1000);
    }

    @Test
    void overlappingFoldersGiveEachRowOnceAndInOrder() {
        Row first = attempt("c", 0);
        Row second = attempt("c", HOUR_MS);

        assertThat(gather(List.of(new Row(second.lost(), false), first, second)))
                .flatMap(LostStories.Lot::batches)
                .containsExactly(List.of(first, second));
    }

    @Test
    void aStuckIdShrinksToAFewRows() {
        List<LostStories.Lot> lots = gather(IntStream.range(0, 50_000)
                .mapToObj(row -> attempt("c", row * 100L))
                .toList());

        assertThat(lots)
                .flatMap(LostStories.Lot::batches)
                .singleElement()
                .satisfies(batch -> assertThat(batch).hasSizeLessThan(20));
    }

    @Test
    void aStoryThatIsTooLongIsNotSent() {
        List<Row> rows = IntStream.rangeClosed(0, IdResend.MAX_ROWS)
                .mapToObj(row -> attempt("c", row * HOUR_MS))
                .toList();

        List<LostStories.Lot> lots = gather(rows);

        assertThat(lots).flatMap(LostStories.Lot::batches).isEmpty();
        assertThat(lots).flatMap(LostStories.Lot::tooLong).isEqualTo(rows);
    }

    private static List<LostStories.Lot> gather(List<Row> rows) {
        return gather(rows, 10_000);
    }

    private static List<LostStories.Lot> gather(List<Row> rows, int rowsOfASpan) {
        return gather(rows, rowsOfASpan, new LostStories(rows.size(), Long.MAX_VALUE), _ -> {});
    }

    /** The last lot is the rest. */
    private static List<LostStories.Lot> gather(
            List<Row> rows, int rowsOfASpan, LostStories stories, Consumer<LostStories.Lot> onRest) {
        List<List<Row>> spans =
                rows.stream().gather(Gatherers.windowFixed(rowsOfASpan)).toList();
        List<BitSet> continued = new ArrayList<>();
        spans.reversed().forEach(span -> continued.addFirst(stories.continued(span)));
        List<LostStories.Lot> lots = new ArrayList<>();
        while (stories.needsReading()) {
            for (int span = 0; span < spans.size(); span++) {
                lots.add(stories.add(span, spans.get(span), continued.get(span)));
            }
            lots.add(stories.rest());
            onRest.accept(lots.getLast());
        }
        return lots;
    }

    private static List<List<Row>> storiesIn(List<LostStories.Lot> lots) {
        return lots.stream()
                .flatMap(lot -> lot.batches().stream())
                .flatMap(batch -> byId(batch).values().stream())
                .sorted(Comparator.comparing(story -> story.getFirst().lost().clickId()))
                .toList();
    }

    private static Map<String, List<Row>> byId(List<Row> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row.lost().clickId()));
    }

    private static Row attempt(String id, long timeMs) {
        return new Row(StampedRow.of(new Attempt(id, 1, 1, timeMs, 5, null), timeMs), true);
    }
}
