package clickledger.core.sealing;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing.BucketSum;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.ledger.Sealing.SumBuckets;
import clickledger.core.ledger.Sealing.SumWindows;
import clickledger.core.ledger.Sealing.WindowSum;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What sealing asks of a node that holds a replica of a click shard ({@code Shards.callNode}). Each answer depends on
 * the shard's archive alone. A request fails with {@code UNAVAILABLE} until that replica holds every file up to the
 * period's cut. Lists may hold figures that are all zero.
 */
public final class Recounting {
    /** How a replica's refusal begins while its shard has yet to list the last segments before the cut. */
    public static final String NOT_YET_ARCHIVED = "it is archived only up to ";

    /** How it begins when the node has thrown its work away, and would start afresh. */
    public static final String FAILED = "its recount failed: ";

    private Recounting() {}

    /** A hint to go on with the quick recount of the period, as far as it is archived. It is repeated all day, and answered at once. */
    @Format("recount.prepare")
    public record Prepare(ShardId shard, int period) implements Request<Done> {}

    /** Starts the recount or joins it. It is answered within about two seconds, finished or not. {@code withSources} is always true.
     * With {@code ownIndexes} it fails if it has used an index that another node made. A {@code quick} one may only confirm the
     * ledger. Any other is by the SQL alone, and so are the answers to the requests below. */
    @Format("recount.run")
    public record Recount(
            ShardId shard,
            int period,
            @Since(3) boolean withSources,
            @Since(4) boolean ownIndexes,
            @Since(5) boolean quick)
            implements Request<Progress> {
        /** By the SQL alone. */
        public Recount(ShardId shard, int period, boolean withSources, boolean ownIndexes) {
            this(shard, period, withSources, ownIndexes, false);
        }
    }

    /** Others have overruled the node's recount, so it drops that, its notes and its indexes of old rows, which may be the cause. */
    @Format(value = "recount.forget", since = 2)
    public record Forget(ShardId shard) implements Request<Done> {}

    /** Without a result, the recount is still running. */
    @Format("recount.progress")
    public record Progress(@Nullable Result result) {}

    /**
     * What one click shard's archive bills to the period, and what it reports.
     *
     * @param priorPeriods the part of the partitions' totals that belongs to earlier service periods
     */
    public record Result(
            List<PartitionSum> partitions,
            Amounts priorPeriods,
            long invalid,
            long duplicates,
            long conflicts,
            long unmatchedVerdicts,
            Seal.ArchiveCut archive,
            @Since(3) @Nullable Amounts tooOld) {}

    /** The recount's side of {@link SumBuckets}. */
    @Format("recount.recount-buckets")
    public record RecountBuckets(ShardId shard, SumBuckets sum) implements Request<Buckets> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("recount.buckets")
    public record Buckets(List<BucketSum> buckets) {}

    /** The recount's side of {@link SumWindows}. */
    @Format("recount.recount-windows")
    public record RecountWindows(ShardId shard, SumWindows sum) implements Request<Windows> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("recount.windows")
    public record Windows(List<WindowSum> windows) {}
}
