package clickledger.core.clicks;

import clickledger.core.replica.Checkpoint;
import java.util.List;

/**
 * How far a click shard's checkpoint has got.
 *
 * @param stampMs it holds every attempt and verdict that was stamped before this time
 * @param batches the last batch that it has closed
 * @param dropped for each ledger shard, the last batch that it can no longer deliver
 */
public record ClickProgress(long stampMs, long batches, List<Long> dropped) {
    public static ClickProgress of(Checkpoint checkpoint) {
        SavedShard saved = SavedShard.decode(checkpoint.state());
        return new ClickProgress(
                saved.machine().stampMs(),
                saved.machine().batches(),
                saved.outbox().delivered());
    }
}
