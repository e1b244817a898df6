package clickledger.recount;

/** Which ids belong to one click shard: it is number {@code index} of {@code shards}. */
public record ShardShare(int index, int shards) {
    /** SQL that tells whether the id with this CRC-32C belongs here. */
    String holds(String crc) {
        return "(" + crc + " % 512 * " + shards + " // 512 = " + index + ")";
    }
}
