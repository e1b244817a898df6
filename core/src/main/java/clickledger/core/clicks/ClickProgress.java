package clickledger.core.clicks;

import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.model.Ancestry;
import clickledger.core.model.Birth;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Checkpoint;
import java.util.List;

/**
 * How far a click shard's checkpoint has got.
 *
 * @param stampMs it holds every attempt and verdict that was stamped before this time
 * @param batches the last batch that it has closed
 * @param dropped for each ledger shard, the last batch that it can no longer deliver
 * @param rows how many attempts and verdicts it has stored
 * @param births those of its {@link Ancestry}
 */
public record ClickProgress(
        long stampMs, long batches, ByShard<Long> dropped, long rows, ArchiveState archive, List<Birth> births) {
    public static ClickProgress of(Checkpoint checkpoint) {
        SavedShard saved = SavedShard.decode(checkpoint.state());
        return new ClickProgress(
                saved.machine().stampMs(),
                saved.machine().batches(),
                saved.outbox().delivered(),
                saved.machine().counters().attempts()
                        + saved.machine().counters().verdicts(),
                saved.archive(),
                saved.births());
    }
}
