package clickledger.storage.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CuckooTableTest {
    private static final int LINES = 100;
    private static final long FIRST_SEGMENT = 1021;

    private record Id(long hash, long segment) {}

    /** The narrow mask gives few lines and fingerprints, so that entries overflow. */
    @ParameterizedTest
    @ValueSource(longs = {IdHash.MASK, 0xFFC0_0000_0300_0000L})
    void aFullTableSplitAgainAndAgainNamesEveryIdsSegment(long mask) {
        SplittableRandom random = new SplittableRandom(1);
        HashRange range = HashRange.ALL;
        CuckooTable table = new CuckooTable(0, 8, LINES, 0, FIRST_SEGMENT);
        List<Id> ids = new ArrayList<>();
        long segment = FIRST_SEGMENT;
        while (range.depth() < 8) {
            for (long end = FIRST_SEGMENT + table.tags(); segment < end; segment++) {
                IdSlice slice = new IdSlice();
                int count = (int) ((0.965 * LINES * Line.ENTRIES - ids.size()) / (end - segment));
                slice.clear(count, 0);
                while (slice.count < count) {
                    long hash =
                            ((long) range.prefix() << 1 << (63 - range.depth()) | random.nextLong() >>> range.depth())
                                    & mask;
                    slice.present[slice.count++] = hash;
                    ids.add(new Id(hash, segment));
                }
                table.addRest(slice, segment);
            }
            check(table, ids, segment);
            assertThat(table.hasOverflow()).isEqualTo(mask != IdHash.MASK);
            assertThat(table.canSplit(segment)).isTrue();
            assertThat(table.canSplit(segment + 1)).isFalse();

            int which = random.nextInt(2);
            HashRange half = range.half(which);
            ids.removeIf(id -> !half.contains(id.hash()));
            table = table.split().get(which);
            range = half;
            check(table, ids, segment);
        }
        assertThat(table.canSplit(segment)).isFalse();

        table.removeBefore(FIRST_SEGMENT + 300);
        ids.removeIf(id -> id.segment() < FIRST_SEGMENT + 300);
        check(table, ids, segment);
    }

    private static void check(CuckooTable table, List<Id> ids, long endSegment) {
        assertThat(table.size()).isEqualTo(ids.size());
        List<Id> missed = new ArrayList<>();
        for (Id id : ids) {
            Candidates candidates = new Candidates(id.segment(), id.segment() + 1);
            table.search(id.hash(), endSegment, candidates, 0);
            missed.add(id);
            candidates.forEachNewestFirst((_, _) -> missed.removeLast());
        }
        assertThat(missed).isEmpty();
    }
}
