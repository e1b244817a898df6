package clickledger.storage.ids;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** What one segment adds to one hash range of the fingerprint table, and what it takes out. It is filled again and again. */
final class IdSlice {
    /** The first {@link #count} are the hashes of the ids that have a valid attempt in the segment. */
    long[] present = {};

    int count;

    /** For each id whose first valid attempt there is a duplicate: its hash, and how many segments back it was. */
    final LongArrayList moves = new LongArrayList();
}
