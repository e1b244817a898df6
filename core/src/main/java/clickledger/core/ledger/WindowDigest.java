package clickledger.core.ledger;

/**
 * A digest of what is billed to a set of windows. It is linear: the digest of a set is the wrapping sum of the digests
 * of its changes, however they are grouped. So the ledger adds it up entry by entry and the recount click by click,
 * and neither has to total each window. It notices a click that is counted in the wrong window, ad or advertiser. It
 * guards against bugs, not against an adversary.
 *
 * <p>The recount computes the same function in SQL, where an overflow is an error, so the weight stays within 63 bits
 * at every step. The function never changes.
 */
public final class WindowDigest {
    public static final int MAX_BUCKET_BITS = 30;

    private static final long PRIME = 2_147_483_647;
    private static final long CLICK_FACTOR = 0x9E3779B97F4A7C15L;
    private static final long VOID_FACTOR = 0xC2B2AE3D27D4EB4FL;

    private WindowDigest() {}

    /**
     * The digest of one change to one window.
     *
     * @param clicks the change in clicks net of voids, as in a ledger entry
     * @param costMicros the low 64 bits of the change in cost
     */
    public static long of(long advertiserId, long adId, long windowStartMs, long clicks, long voided, long costMicros) {
        return weight(advertiserId, adId, windowStartMs) * (costMicros + clicks * CLICK_FACTOR + voided * VOID_FACTOR);
    }

    /** The window's bucket among 2^bits, by which a difference is narrowed down. More bits split each bucket further. */
    public static int bucket(long advertiserId, long adId, int minute, int bits) {
        return (int) mix(advertiserId, adId, minute) & ((1 << bits) - 1);
    }

    /** Odd, so that a difference in a single window never cancels, and below 2^31. */
    private static long weight(long advertiserId, long adId, long windowStartMs) {
        long mixed = mix(advertiserId, adId, windowStartMs / 60_000);
        return ((mixed ^ (mixed >> 13)) * mixed % PRIME) | 1;
    }

    private static long mix(long advertiserId, long adId, long minute) {
        return (advertiserId % PRIME * 741_103_597 + adId % PRIME * 887_987_685 + minute * 332_484_803) % PRIME;
    }
}
