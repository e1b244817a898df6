package clickledger.core.ledger;

/** How a sum of changes lies in an array of longs, in a click shard and in a ledger shard. */
public final class Sums {
    /** At 10^12 micros a change, this many sum to less than 2^62. */
    public static final int MAX_CHANGES = 1 << 22;

    /** A sum is five longs. */
    public static final int ADVERTISER = 0;

    public static final int AD = 1;
    public static final int SLICE = 2;
    public static final int COUNT = 3;
    public static final int COST = 4;
    public static final int SUM_LONGS = 5;

    /** Receives one sum. */
    public interface Sink {
        void accept(long advertiserId, long adId, long slice, long count, long costMicros);
    }

    private Sums() {}

    /** A window, a billing period and a kind, in one word. */
    public static long slice(int minute, int period, int kind) {
        return ((long) minute << 32) | Integer.toUnsignedLong((period << 2) | kind);
    }

    /** Of a sum's key. Only its high bits are well mixed. */
    public static long hash(long advertiserId, long adId, long slice) {
        return advertiserId * 0xC2B2_AE3D_27D4_EB4FL + adId * 0x9E37_79B9_7F4A_7C15L + slice * 0xD6E8_FEB8_6659_FD93L;
    }

    public static int minuteOf(long slice) {
        return (int) (slice >> 32);
    }

    public static int periodOf(long slice) {
        return (int) slice >> 2;
    }

    public static int kindOf(long slice) {
        return (int) slice & 3;
    }
}
