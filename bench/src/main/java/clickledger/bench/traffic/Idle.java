package clickledger.bench.traffic;

import java.util.zip.CRC32C;

/** The click partitions, from inclusive to exclusive, that get no traffic. */
public record Idle(int fromPartition, int toPartition) {
    public static final Idle NONE = new Idle(0, 0);

    private static final int PARTITIONS = 512;

    public Idle {
        if (fromPartition < 0 || toPartition > PARTITIONS || toPartition - fromPartition == PARTITIONS) {
            throw new IllegalArgumentException("partitions are numbered 0 to 511, and not all of them can be idle");
        }
    }

    public static Idle partition(int partition) {
        return new Idle(partition, partition + 1);
    }

    /** The partitions p with p * shards / 512 = shard. */
    public static Idle shard(int shard, int shards) {
        if (shard < 0 || shard >= shards) {
            throw new IllegalArgumentException("the click shards are numbered 0 to " + (shards - 1));
        }
        return new Idle(Math.ceilDiv(shard * PARTITIONS, shards), Math.ceilDiv((shard + 1) * PARTITIONS, shards));
    }

    public boolean any() {
        return toPartition > fromPartition;
    }

    /** Whether the click id in these bytes belongs to an idle partition. */
    public boolean holds(byte[] text, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(text, offset, length);
        long partition = crc.getValue() % PARTITIONS;
        return partition >= fromPartition && partition < toPartition;
    }
}
