package clickledger.core.salting;

/** How a sum of changes lies in an array of longs. */
final class Sums {
    /** At 10^12 micros a change, this many sum to less than 2^62. */
    static final int MAX_CHANGES = 1 << 22;

    /** A sum is five longs. */
    static final int ADVERTISER = 0;

    static final int AD = 1;
    static final int SLICE = 2;
    static final int COUNT = 3;
    static final int COST = 4;
    static final int SUM_LONGS = 5;

    /** Receives one sum. */
    interface Sink {
        void accept(long advertiserId, long adId, long slice, long count, long costMicros);
    }

    private Sums() {}

    /** A window, a billing period and a kind, in one word. */
    static long slice(int minute, int period, int kind) {
        return ((long) minute << 32) | Integer.toUnsignedLong((period << 2) | kind);
    }

    static int minuteOf(long slice) {
        return (int) (slice >> 32);
    }

    static int periodOf(long slice) {
        return (int) slice >> 2;
    }

    static int kindOf(long slice) {
        return (int) slice & 3;
    }
}
