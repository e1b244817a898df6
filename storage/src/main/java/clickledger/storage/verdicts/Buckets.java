package clickledger.storage.verdicts;

import java.nio.ByteBuffer;

/**
 * A run's directory. The hash's high bits choose a bucket of about 16 items, whose slot holds the position of its
 * first item and a 192-bit Bloom filter. So an absent id costs one slot, and a second read about 1 time in 150. A last
 * position closes the directory.
 */
final class Buckets {
    static final int SLOT_BYTES = 32;

    private static final int ITEMS_PER_BUCKET = 16;
    private static final int FILTER_WORDS = 3;

    private Buckets() {}

    static int countFor(long items) {
        return Math.toIntExact(Math.max(1, Math.ceilDiv(items, ITEMS_PER_BUCKET)));
    }

    static int directoryBytes(int buckets) {
        return buckets * SLOT_BYTES + Long.BYTES;
    }

    static int of(long hash, int buckets) {
        return (int) Math.unsignedMultiplyHigh(hash, buckets);
    }

    static void add(ByteBuffer directory, int slotAt, long hash) {
        for (int word = 0; word < FILTER_WORDS; word++) {
            int at = slotAt + (1 + word) * Long.BYTES;
            directory.putLong(at, directory.getLong(at) | bits(hash, word));
        }
    }

    static boolean mayHold(ByteBuffer directory, int slotAt, long hash) {
        for (int word = 0; word < FILTER_WORDS; word++) {
            if ((~directory.getLong(slotAt + (1 + word) * Long.BYTES) & bits(hash, word)) != 0) {
                return false;
            }
        }
        return true;
    }

    private static long bits(long hash, int word) {
        int twelve = (int) (hash >>> (12 * word));
        return 1L << (twelve & 63) | 1L << (twelve >>> 6 & 63);
    }
}
