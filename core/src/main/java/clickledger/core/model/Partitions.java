package clickledger.core.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.zip.CRC32C;

/** Routes clicks by their id alone, and ledger entries by their advertiser. These functions never change. */
public final class Partitions {
    public static final int COUNT = 512;

    /** A prime, so that ids that are all multiples of a power of two or ten still spread. */
    private static final long ADVERTISER_MODULUS = 1_000_003;

    private static final long ADVERTISER_MULTIPLIER = 618_041;

    private Partitions() {}

    public static int ofClickId(byte[] text, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(text, offset, length);
        return (int) (crc.getValue() % COUNT);
    }

    public static int ofClickId(String clickId) {
        return ofClickId(clickId.getBytes(US_ASCII), 0, clickId.length());
    }

    /** Plain enough to be written in SQL. */
    public static int ofAdvertiser(long advertiserId) {
        return (int) (advertiserId % ADVERTISER_MODULUS * ADVERTISER_MULTIPLIER % ADVERTISER_MODULUS % COUNT);
    }

    /** Each shard holds a contiguous range of partitions. */
    public static int shardOf(int partition, int shards) {
        return partition * shards / COUNT;
    }
}
