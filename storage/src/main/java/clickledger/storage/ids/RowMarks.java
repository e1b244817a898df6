package clickledger.storage.ids;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import java.util.Arrays;

/**
 * The locator of a segment in memory. Each of the first {@code count} marks is a row's hash, its kind,
 * and whether a later valid attempt in the segment replaced it as its id's latest.
 */
record RowMarks(long[] marks, int count) implements Locator {
    static final int INVALID = 0;
    static final int CLICK = 1;
    static final int DUPLICATE = 2;
    static final int VERDICT = 3;
    static final int REPLACED = 4;
    static final int STATES = 2 * REPLACED;

    private static final int KIND_MASK = 3;

    /** A filter of so many of the hash's bits spares nearly all rows a search. */
    private static final int FILTER_BITS = 15;

    static int kindOf(long mark) {
        return (int) mark & KIND_MASK;
    }

    static long ofAttempt(long hash, long eventTimeMs, boolean backfilled, long stampMs) {
        return hash | (ClickRules.validity(eventTimeMs, backfilled, stampMs) == ItemStatus.ACCEPTED ? CLICK : INVALID);
    }

    /** A click or a duplicate: the two kinds whose bits differ. */
    static boolean isValidAttempt(long mark) {
        return ((mark ^ mark >> 1) & 1) != 0;
    }

    /** For the mark of an attempt. */
    static Decision decisionOf(long mark) {
        return switch (kindOf(mark)) {
            case CLICK -> Decision.CLICK;
            case DUPLICATE -> Decision.DUPLICATE;
            default -> Decision.INVALID;
        };
    }

    /** The kind, and whether the row was replaced. */
    static int stateOf(long mark) {
        return (int) mark & (STATES - 1);
    }

    @Override
    public Matches matches(long[] hashes, boolean clicksOnly) {
        return matchesFrom(0, hashes, clicksOnly);
    }

    Matches matchesFrom(int fromRow, long[] hashes, boolean clicksOnly) {
        Matches matches = new Matches();
        boolean[] mayBeWanted = new boolean[1 << FILTER_BITS];
        for (long hash : hashes) {
            mayBeWanted[HashRange.top(hash, FILTER_BITS)] = true;
        }
        for (int row = fromRow; row < count; row++) {
            if (!mayBeWanted[HashRange.top(marks[row], FILTER_BITS)]
                    || Arrays.binarySearch(hashes, marks[row] & IdHash.MASK) < 0) {
                continue;
            }
            int kind = kindOf(marks[row]);
            if (kind == CLICK || (!clicksOnly && kind != VERDICT)) {
                matches.add(row, decisionOf(marks[row]));
            }
        }
        return matches;
    }
}
