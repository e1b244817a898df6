package clickledger.storage.archive;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Where a segment's verdicts lie among its positions, which tells an attempt's row in its file without reading that.
 *
 * @param ends the position after each run of consecutive verdicts
 * @param totals how many verdicts lie before that position
 */
record VerdictRuns(long[] ends, int[] totals) {
    static VerdictRuns read(ParquetReader verdicts, int rows) {
        LongArrayList ends = new LongArrayList();
        IntArrayList totals = new IntArrayList();
        for (int row = 0; row < rows; row++) {
            long end = verdicts.integer(VerdictTable.POSITION, row) + 1;
            if (row + 1 == rows || verdicts.integer(VerdictTable.POSITION, row + 1) != end) {
                ends.add(end);
                totals.add(row + 1);
            }
        }
        return new VerdictRuns(ends.toLongArray(), totals.toIntArray());
    }

    /** How many of the segment's verdicts have a lower position. */
    int before(long position) {
        int found = Arrays.binarySearch(ends, position);
        int next = found >= 0 ? found + 1 : -found - 1;
        int inEarlierRuns = next == 0 ? 0 : totals[next - 1];
        return next == ends.length
                ? inEarlierRuns
                : (int) Math.max(inEarlierRuns, totals[next] - (ends[next] - position));
    }

    int bytes() {
        return 128 + ends.length * (Long.BYTES + Integer.BYTES);
    }
}
