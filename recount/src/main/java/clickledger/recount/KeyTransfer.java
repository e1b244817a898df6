package clickledger.recount;

/**
 * A click shard gave the keys from {@code borderKey} on to a new one. A key is the CRC-32C of a click id, with its lowest nine bits
 * moved to the top.
 *
 * @param fromKey the parent's first key
 * @param endKey the first above the parent's keys until then
 * @param stampMs every row before has an earlier stamp, and no row after has
 * @param position of the next row, in both shards
 */
public record KeyTransfer(
        int parent, int child, long fromKey, long borderKey, long endKey, long stampMs, long position) {}
