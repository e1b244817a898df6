package clickledger.storage.ids;

/**
 * Packed ids that are looked up together, so that their cache misses overlap. The first {@code count} places each have
 * a hash, and the id's offset in {@code bytes}.
 */
record IdBatch(byte[] bytes, int[] offsets, long[] hashes, int count) {
    /** The ids at these places, in this order. */
    IdBatch only(int[] places) {
        IdBatch some = new IdBatch(bytes, new int[places.length], new long[places.length], places.length);
        for (int i = 0; i < places.length; i++) {
            some.offsets[i] = offsets[places[i]];
            some.hashes[i] = hashes[places[i]];
        }
        return some;
    }
}
