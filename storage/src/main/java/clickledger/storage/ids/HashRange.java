package clickledger.storage.ids;

/** The hashes whose top {@code depth} bits are {@code prefix}. */
record HashRange(int depth, int prefix) {
    static final HashRange ALL = new HashRange(0, 0);

    /** The top {@code bits} bits of a hash, for up to 31 bits and for none. */
    static int top(long hash, int bits) {
        return (int) (hash >>> 1 >>> (Long.SIZE - 1 - bits));
    }

    boolean contains(long hash) {
        return top(hash, depth) == prefix;
    }

    /** The first of {@code 2^bits} equal buckets that the range reaches into. */
    int firstBucket(int bits) {
        return (int) ((long) prefix << bits >>> depth);
    }

    int lastBucket(int bits) {
        return (int) ((((prefix + 1L) << bits) - 1) >>> depth);
    }

    HashRange half(int which) {
        return new HashRange(depth + 1, 2 * prefix + which);
    }
}
