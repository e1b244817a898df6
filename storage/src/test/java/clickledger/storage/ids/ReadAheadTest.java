package clickledger.storage.ids;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.model.AttemptRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two segments of 5,000 clicks that only files hold. */
class ReadAheadTest {
    private static final int ROWS = 5_000;
    private static final long LOCATOR_BYTES = ROWS * LocatorFile.ENTRY_BYTES;

    private CheckedIndex checked = new CheckedIndex(CheckedIndex.settings(ROWS, 64 << 20));

    @BeforeEach
    void fileTheClicks() throws Exception {
        checked.append(ids(0, ROWS).stream().map(checked::attempt).toList());
        checked.append(ids(ROWS, 2 * ROWS).stream().map(checked::attempt).toList());
        checked.reopen();
        readAhead(List.of("c0", "c" + ROWS));
    }

    @AfterEach
    void close() {
        checked.close();
    }

    @Test
    void idsInAnyOrderOpenEachSegmentOnceAndTheirLookupsReadNothing() {
        List<String> asked = new ArrayList<>(ids(ROWS - 100, ROWS + 100));
        asked.addAll(List.of("unknown", asked.getFirst()));
        Collections.shuffle(asked, new Random(1));
        checked.archive.reads.set(0);

        Map<String, FiledClick> filed = readAhead(asked);
        checked.files.list().forEach(checked.files::delete);

        assertThat(asked)
                .allSatisfy(id -> assertThat(checked.index
                                        .lookUp(new AttemptRows(new byte[0]), checked.nowMs)
                                        .clickOf(id, filed.get(id))
                                == null)
                        .isEqualTo(id.equals("unknown")));
        assertThat(checked.archive.reads).hasValue(2);
    }

    @Test
    void aSweepsLocatorIsHeldForAsLongAsTheSweepAsksIt() {
        long bytesAtRest = checked.index.memoryBytes();

        readAhead(ids(0, 1_000));

        assertThat(checked.index.memoryBytes()).isEqualTo(bytesAtRest + LOCATOR_BYTES);
        checked.files.delete(Formats.locatorName(0));
        assertThat(readAhead(ids(1_000, ROWS)).values()).hasSize(ROWS - 1_000).allMatch(filed -> filed.click() != null);
        checked.advance(10_000);
        assertThat(checked.index.memoryBytes()).isEqualTo(bytesAtRest + LOCATOR_BYTES);
        checked.advance(10_000);
        assertThat(checked.index.memoryBytes()).isEqualTo(bytesAtRest);
    }

    @Test
    void aReplayHoldsItsLocatorToo() {
        checked.append(ids(0, 1_000).stream().map(checked::attempt).toList());
        checked.files.delete(Formats.locatorName(0));

        checked.append(ids(1_000, 2_000).stream().map(checked::attempt).toList());

        ids(0, ROWS).forEach(checked::checkFind);
    }

    @Test
    void aTrickleOfLookupsHoldsNothing() {
        long bytesAtRest = checked.index.memoryBytes();

        for (int first = 0; first < ROWS; first += 200) {
            readAhead(ids(first, first + 200));
            assertThat(checked.index.memoryBytes()).isEqualTo(bytesAtRest);
            checked.advance(10_000);
        }
    }

    @Test
    void noMoreLocatorsAreHeldThanTheBudgetAllows() throws Exception {
        checked.close();
        checked =
                new CheckedIndex(new SegmentedIdIndex.Settings(ROWS, 64 << 20, 6 * LOCATOR_BYTES, new IdHash(7), 128));
        fileTheClicks();
        long bytesAtRest = checked.index.memoryBytes();

        assertThat(readAhead(ids(0, 2 * ROWS)).values()).hasSize(2 * ROWS).allMatch(filed -> filed.click() != null);

        assertThat(checked.index.memoryBytes()).isEqualTo(bytesAtRest + LOCATOR_BYTES);
    }

    private Map<String, FiledClick> readAhead(List<String> ids) {
        return checked.index.readAhead(ids).make();
    }

    private static List<String> ids(int from, int to) {
        return IntStream.range(from, to).mapToObj(i -> "c" + i).toList();
    }
}
