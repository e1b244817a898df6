package clickledger.storage.ids;

import clickledger.core.ids.Decision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The locator of a segment in memory. Each of the first {@code count} marks is a row's hash, its {@link RowWriter} kind,
 * and whether a later valid attempt in the segment replaced it as its id's latest.
 */
record RowMarks(long[] marks, int count) implements Locator {
    static final long REPLACED = 4;

    static int kindOf(long mark) {
        return (int) mark & RowWriter.KIND_MASK;
    }

    static boolean isReplaced(long mark) {
        return (mark & REPLACED) != 0;
    }

    @Override
    public List<Match> matches(long[] hashes, boolean clicksOnly) {
        List<Match> matches = new ArrayList<>();
        for (int row = 0; row < count; row++) {
            if (Arrays.binarySearch(hashes, marks[row] & IdHash.MASK) < 0) {
                continue;
            }
            int kind = kindOf(marks[row]);
            if (kind == RowWriter.CLICK) {
                matches.add(new Match(row, Decision.CLICK));
            } else if (!clicksOnly && kind != RowWriter.VERDICT) {
                matches.add(new Match(row, kind == RowWriter.INVALID ? Decision.INVALID : Decision.DUPLICATE));
            }
        }
        return matches;
    }
}
