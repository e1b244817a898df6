package clickledger.storage.verdicts;

/**
 * The sizes of a {@link RunVerdictStore}. They change no answer and no run, so tests make them small.
 *
 * @param maxHeldDirectoryBytes a run with a larger directory is <i>large</i>. That stays in the file, so that memory doesn't grow
 *     with two months of verdicts
 * @param stripeBits so many of a hash's first bits choose its stripe of the {@link RunIndex}
 * @param keyBits so many more tell its ids apart
 */
public record StoreShape(int maxHeldDirectoryBytes, int stripeBits, int keyBits) {
    /** With 4 billion ids, the index names a run in vain for one absent id in 4,000. */
    public static final StoreShape REAL = new StoreShape(4 << 20, 4, 40);

    int stripes() {
        return 1 << stripeBits;
    }

    long keys() {
        return 1L << keyBits;
    }

    int stripeOf(long hash) {
        return (int) (hash >>> (Long.SIZE - stripeBits));
    }

    long keyOf(long hash) {
        return hash << stripeBits >>> (Long.SIZE - keyBits);
    }

    /** The least hash with that key. */
    long hashOf(int stripe, long key) {
        return (stripe * keys() + key) << (Long.SIZE - stripeBits - keyBits);
    }
}
