package clickledger.core.ledger.publish;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Orders row numbers by several keys, given from the least significant to the most. Each key costs one pass for every
 * 11 bits of its range, so small ids are cheap and no distribution of ids is slow.
 */
final class RadixSort {
    private static final int MAX_DIGIT_BITS = 11;

    private int[] order;
    private int[] spareOrder;
    private long[] keys;
    private long[] spareKeys;

    RadixSort(int rows) {
        order = new int[rows];
        Arrays.setAll(order, row -> row);
        spareOrder = new int[rows];
        keys = new long[rows];
        spareKeys = new long[rows];
    }

    /** Sorts by one more key, and keeps the present order among equals. */
    void by(IntToLongFunction keyOfRow) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        long[] keysByRow = spareKeys;
        for (int row = 0; row < order.length; row++) {
            long key = keyOfRow.applyAsLong(row);
            keysByRow[row] = key;
            least = Math.min(least, key);
            most = Math.max(most, key);
        }
        for (int i = 0; i < order.length; i++) {
            keys[i] = keysByRow[order[i]];
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
        int passes = Math.ceilDiv(bits, MAX_DIGIT_BITS);
        for (int pass = 0; pass < passes; pass++) {
            int digitBits = Math.ceilDiv(bits, passes);
            distribute(least, pass * digitBits, (1 << digitBits) - 1);
        }
    }

    int[] order() {
        return order;
    }

    private void distribute(long least, int shift, int mask) {
        long[] fromKeys = keys;
        int[] fromOrder = order;
        long[] toKeys = spareKeys;
        int[] toOrder = spareOrder;
        int[] starts = new int[mask + 2];
        for (long key : fromKeys) {
            starts[((int) ((key - least) >>> shift) & mask) + 1]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (int i = 0; i < fromKeys.length; i++) {
            int to = starts[(int) ((fromKeys[i] - least) >>> shift) & mask]++;
            toKeys[to] = fromKeys[i];
            toOrder[to] = fromOrder[i];
        }
        keys = toKeys;
        order = toOrder;
        spareKeys = fromKeys;
        spareOrder = fromOrder;
    }
}
