package clickledger.core.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.zip.CRC32C;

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

    private Partitions() {}

    /** The partition is the id's CRC-32C modulo 512, and the CRC's other bits follow it. */
    public static long keyOfClickId(byte[] text, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(text, offset, length);
        return Integer.toUnsignedLong(Integer.rotateRight((int) crc.getValue(), PARTITION_BITS));
    }

    public static long keyOfClickId(String clickId) {
        return keyOfClickId(clickId.getBytes(US_ASCII), 0, clickId.length());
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
