package clickledger.cluster.aside;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.IdResend;
import clickledger.core.clicks.ResendStories.Row;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.model.Attempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

    /** The last lot is the rest. */
    private static List<LostStories.Lot> gather(List<Row> rows, int rowsOfASpan) {
        List<List<Row>> spans =
                rows.stream().gather(Gatherers.windowFixed(rowsOfASpan)).toList();
        LostStories stories = new LostStories(rows.size());
        List<BitSet> continued = new ArrayList<>();
        spans.reversed().forEach(span -> continued.addFirst(stories.continued(span)));
        List<LostStories.Lot> lots = new ArrayList<>();
        spans.forEach(span -> lots.add(stories.add(span, continued.removeFirst())));
        lots.add(stories.rest());
        return lots;
    }

    private static Map<String, List<Row>> byId(List<Row> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row.lost().clickId()));
    }

    private static Row attempt(String id, long timeMs) {
        return new Row(StampedRow.of(new Attempt(id, 1, 1, timeMs, 5, null), timeMs), true);
    }
}
