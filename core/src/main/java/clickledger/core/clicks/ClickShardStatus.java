package clickledger.core.clicks;

import clickledger.core.io.Format;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its click shard.
 *
 * @param batches how many batches have been closed
 * @param outboxBytes the size of the batches that some ledger shard still lacks
 * @param outboxBatches how many batches the slowest ledger shard lacks
 * @param queuedBytes what the leader has admitted and not yet proposed
 * @param refusedItems attempts and verdicts that this replica refused as overloaded since it started
 * @param lastCheckpointMs how long this replica's latest checkpoint took, files included
 * @param unarchivedSegments rolled segments whose Parquet files are not on a majority yet
 * @param refusing why it would refuse clicks now, in words that follow the shard's name
 */
@Format("click.shard-status")
public record ClickShardStatus(
        boolean leading,
        long stampMs,
        Counters counters,
        List<HotAd> hotAds,
        long batches,
        long outboxBytes,
        long outboxBatches,
        long queuedBytes,
        long refusedItems,
        long lastCheckpointMs,
        long unarchivedSegments,
        @Nullable String refusing) {

    /**
     * Totals since the cluster was created, the same on every replica.
     *
     * @param late clicks that were late
     * @param salted clicks that travelled inside a partial count
     * @param deltaRows rows sent to ledger shards. Leaders log these two, and a change of leader can leave out an entry's
     */
    public record Counters(
            long attempts,
            long clicks,
            long duplicates,
            long invalid,
            long late,
            long verdicts,
            long voided,
            long reinstated,
            long salted,
            long deltaRows) {
        static final Counters ZERO = new Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    }

    /** An ad that this shard sums before sending, with its estimated share of the shard's recent clicks. */
    public record HotAd(long advertiserId, long adId, double share) {}
}
