package clickledger.core.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.blocks.ClickIds;
import java.util.UUID;

/**
 * The keys by which a {@link ShardMap} routes: a click's from its id alone, and a ledger entry's from its advertiser. A key has 32
 * bits, of which the highest nine are its partition. These functions never change.
 */
public final class Partitions {
    public static final int COUNT = 512;

    private static final int PARTITION_BITS = 9;

    /** A prime, so that ids that are all multiples of a power of two or ten still spread. */
    private static final long ADVERTISER_MODULUS = 1_000_003;

    private static final long ADVERTISER_MULTIPLIER = 618_041;

    private static final int UUID_BYTES = 16;

    /**
     * What each value of each of a UUID's bytes does to its key. Among texts of one length, a CRC changes by the exclusive or of what each
     * changed character would do alone.
     */
    private static final int[] UUID_TERMS = uuidTerms();

    private static final int ZERO_UUID_KEY = (int) keyOfClickId(new UUID(0, 0).toString());

    private Partitions() {}

    /** The partition is the id's CRC-32C modulo 512, and the CRC's other bits follow it. */
    public static long keyOfClickId(byte[] text, int offset, int length) {
        return ClickIds.key(text, offset, length);
    }

    public static long keyOfClickId(String clickId) {
        return keyOfClickId(clickId.getBytes(US_ASCII), 0, clickId.length());
    }

    /** Of a {@link ClickIds packed id}, without making its text. */
    public static long keyOfPackedId(byte[] packed, int offset) {
        if (!ClickIds.isUuid(packed, offset)) {
            return keyOfClickId(packed, offset + 1, ClickIds.packedLength(packed, offset) - 1);
        }
        return Integer.toUnsignedLong(ZERO_UUID_KEY
                ^ termsOf(ClickIds.uuidHigh(packed, offset), Long.BYTES)
                ^ termsOf(ClickIds.uuidLow(packed, offset), 0));
    }

    /** Bytes are counted from the UUID's lowest. */
    private static int termsOf(long half, int firstByte) {
        int terms = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            terms ^= UUID_TERMS[((firstByte + i) << Byte.SIZE) + ((int) (half >>> (i * Byte.SIZE)) & 0xFF)];
        }
        return terms;
    }

    private static int[] uuidTerms() {
        byte[] text = new byte[ClickIds.UUID_LENGTH];
        long zero = keyOfClickId(text, 0, ClickIds.unpackUuid(0, 0, text, 0));
        int[] terms = new int[UUID_BYTES << Byte.SIZE];
        for (int i = 0; i < terms.length; i++) {
            int place = i >>> Byte.SIZE;
            long bits = (i & 0xFFL) << (place % Long.BYTES * Byte.SIZE);
            boolean isLow = place < Long.BYTES;
            int length = ClickIds.unpackUuid(isLow ? 0 : bits, isLow ? bits : 0, text, 0);
            terms[i] = (int) (zero ^ keyOfClickId(text, 0, length));
        }
        return terms;
    }

    /** All advertisers of a partition have one key, since a seal compares each partition's sum with one ledger shard. */
    public static long keyOfAdvertiser(long advertiserId) {
        return firstKey(ofAdvertiser(advertiserId));
    }

    /** Plain enough to be written in SQL. */
    public static int ofAdvertiser(long advertiserId) {
        return (int) (advertiserId % ADVERTISER_MODULUS * ADVERTISER_MULTIPLIER % ADVERTISER_MODULUS % COUNT);
    }

    public static long firstKey(int partition) {
        return (long) partition << (Integer.SIZE - PARTITION_BITS);
    }

    static int ofKey(long key) {
        return (int) (key >> (Integer.SIZE - PARTITION_BITS));
    }
}
