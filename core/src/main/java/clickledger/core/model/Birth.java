package clickledger.core.model;

import clickledger.core.replica.ShardId;

/**
 * The moment at which a click shard gave the upper part of its keys to a new one. The child's history is the parent's up to here.
 *
 * @param keys the parent's until then
 * @param border the child's first key
 * @param stampMs above that of every row before, and at most that of every row after
 * @param position of the next row, in both shards
 * @param batch the parent's last batch with changes from before
 */
public record Birth(
        ShardId parent, ShardId child, KeyRange keys, long border, long stampMs, long position, long batch) {
    /** What the parent or the child owns afterwards. */
    public KeyRange keysOf(ShardId shard) {
        return shard.equals(child) ? new KeyRange(border, keys.end()) : new KeyRange(keys.from(), border);
    }
}
