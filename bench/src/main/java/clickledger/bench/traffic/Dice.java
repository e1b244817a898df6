package clickledger.bench.traffic;

/** Random numbers that are a pure function of a seed, a purpose and an index, so that nothing has to be remembered. */
final class Dice {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final long key;

    Dice(long seed, String purpose) {
        key = scramble(scramble(seed) + purpose.hashCode());
    }

    long bits(long index) {
        return scramble(key + index * GOLDEN_RATIO);
    }

    /** From 0 inclusive to 1 exclusive. */
    double share(long index) {
        return (bits(index) >>> 11) * 0x1p-53;
    }

    /** From {@code from} inclusive to {@code to} exclusive, or {@code from} if they are equal. */
    long between(long index, long from, long to) {
        return from + Math.unsignedMultiplyHigh(bits(index), to - from);
    }

    /** The finalizer of SplitMix64. */
    private static long scramble(long value) {
        long z = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }
}
