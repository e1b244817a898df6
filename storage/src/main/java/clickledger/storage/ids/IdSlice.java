package clickledger.storage.ids;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** What one segment adds to one hash range of the fingerprint table, and what it takes out. It is filled again and again. */
final class IdSlice {
    /** The first {@link #count} are the hashes of the ids that have a valid attempt in the segment. */
    long[] present = {};

    int count;

    /** For each id whose first valid attempt there is a duplicate: its hash, and how many segments back it was. */
    long[] moves = {};

    int moveCount;

    /** Room for the locator's bytes. */
    byte[] stored = {};

    void clear(int mostEntries, int storedBytes) {
        present = LongArrays.grow(present, mostEntries, 0);
        moves = LongArrays.grow(moves, mostEntries, 0);
        stored = ByteArrays.grow(stored, storedBytes, 0);
        count = 0;
        moveCount = 0;
    }

    void keepOnly(HashRange range) {
        count = keepOnly(range, present, count);
        moveCount = keepOnly(range, moves, moveCount);
    }

    private static int keepOnly(HashRange range, long[] hashes, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (range.contains(hashes[i])) {
                hashes[kept++] = hashes[i];
            }
        }
        return kept;
    }
}
