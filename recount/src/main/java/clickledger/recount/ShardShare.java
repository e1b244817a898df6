package clickledger.recount;

/** Which partitions belong to one shard: it is number {@code index} of {@code shards}. */
public record ShardShare(int index, int shards) {
    private static final int PARTITIONS = 512;

    /** Whether the partition of this hash belongs here. A click's hash is the CRC-32C of its id. */
    public boolean holds(long hash) {
        return hash % PARTITIONS * shards / PARTITIONS == index;
    }

    public boolean holdsAdvertiser(long advertiserId) {
        return holds(advertiserId % 1_000_003 * 618_041 % 1_000_003);
    }
}
