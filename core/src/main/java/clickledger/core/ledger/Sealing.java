package clickledger.core.ledger;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Request;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What sealing asks of a ledger shard. The three reads sum the stored entries that are billed to a period, and any
 * replica answers them. Every request fails with {@code UNAVAILABLE} until that replica's watermark has reached the
 * period's cut.
 */
public final class Sealing {
    private Sealing() {}

    /** Scans the period's entries, which may take many seconds; asking again joins the scan. */
    @Format("ledger.sum-partitions")
    public record SumPartitions(int period) implements Request<PartitionSums> {}

    /**
     * What the shard bills to the period.
     *
     * @param adjustments how many adjustments to the period the sums include; a follower may be behind
     * @param partitions in order, without those that have no entries
     */
    @Format("ledger.partition-sums")
    public record PartitionSums(long adjustments, List<PartitionSum> partitions) {}

    public record PartitionSum(int partition, Amounts total, long digest) {}

    /**
     * Some windows of some ledger partitions: those whose {@link WindowDigest#bucket} of so many bits is listed.
     *
     * @param partitions sorted
     * @param buckets sorted
     */
    public record Scope(List<Integer> partitions, int bits, List<Integer> buckets) {
        public static Scope all(List<Integer> partitions) {
            return new Scope(partitions, 0, List.of(0));
        }

        public boolean hasAdvertiser(long advertiserId) {
            return Collections.binarySearch(partitions, Partitions.ofAdvertiser(advertiserId)) >= 0;
        }

        public boolean hasBucketOf(long advertiserId, long adId, int minute) {
            return Collections.binarySearch(buckets, WindowDigest.bucket(advertiserId, adId, minute, bits)) >= 0;
        }
    }

    /** Sums a scope by its finer buckets of {@code bits} bits. */
    @Format("ledger.sum-buckets")
    public record SumBuckets(int period, Scope scope, int bits) implements Request<BucketSums> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** The buckets are in no order. */
    @Format("ledger.bucket-sums")
    public record BucketSums(long adjustments, List<BucketSum> buckets) {}

    /** {@code entries} is 0 in a recount, which has none. */
    public record BucketSum(int bucket, Amounts total, long digest, long entries) {}

    /** The first {@code limit} windows of a scope that follow a window, in order. */
    @Format("ledger.sum-windows")
    public record SumWindows(int period, Scope scope, WindowKey after, int limit) implements Request<WindowSums> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("ledger.window-sums")
    public record WindowSums(long adjustments, List<WindowSum> windows) {}

    public record WindowSum(WindowKey window, Amounts total) {}

    /**
     * Writes and publishes {@code recount} entries, through the leader. It does nothing unless the period is
     * open and has exactly {@code basedOn} adjustments, as many as the sums that were compared. So a repeated or a
     * stale request changes nothing. Each window may be named once.
     *
     * @param reopens whether to undo the close of the period, and of later ones, first. That is for a close which no seal
     *     names, and which followed a history that a shard has lost
     */
    @Format("ledger.adjust")
    public record Adjust(
            int period,
            int round,
            long basedOn,
            List<Adjustment> adjustments,
            @Since(2) boolean reopens) implements Request<Adjusted> {
        public Adjust(int period, int round, long basedOn, List<Adjustment> adjustments) {
            this(period, round, basedOn, adjustments, false);
        }
    }

    /** How many adjustments the period has in this shard now. */
    @Format("ledger.adjusted")
    public record Adjusted(long adjustments) {}

    /**
     * Closes a period, through the leader, and writes its invoices. Periods close in order. Fails with
     * {@code CONFLICT} unless the period has as many {@code adjustments} as the sums that were compared. Asking
     * again gives the same answer.
     *
     * @param credits those that have been posted for it; null if it has none
     */
    @Format("ledger.close-period")
    public record ClosePeriod(
            int period, long adjustments, @Since(3) CreditPostings.@Nullable Total credits)
            implements Request<ClosedPeriod> {
        public ClosePeriod(int period, long adjustments) {
            this(period, adjustments, null);
        }
    }

    /** Whether the asked replica has closed the period. With {@code current}, only the leader answers, after a read barrier. */
    @Format(value = "ledger.ask-closed", since = 2)
    public record AskClosed(int period, boolean current) implements Request<IsClosed> {}

    @Format(value = "ledger.is-closed", since = 2)
    public record IsClosed(boolean closed) {}

    /**
     * What a close has fixed.
     *
     * @param chainHead the last hash of the period's chain in this shard, in hex
     * @param entries how many entries are billed to the period
     * @param priorPeriod the part of {@code total} that is on prior-period lines
     * @param adjusted the part of {@code total} that is in {@code recount} entries
     * @param credits those on its invoices, which are no part of {@code total}; null if there are none
     * @param budgets null until the shard's first budget change
     */
    @Format("ledger.closed-period")
    public record ClosedPeriod(
            int period,
            String chainHead,
            long entries,
            long adjustments,
            Amounts total,
            Amounts priorPeriod,
            Amounts adjusted,
            long invoices,
            @Since(3) CreditPostings.@Nullable Total credits,
            @Since(5) @Nullable BudgetClose budgets) {
        public ClosedPeriod(
                int period,
                String chainHead,
                long entries,
                long adjustments,
                Amounts total,
                Amounts priorPeriod,
                Amounts adjusted,
                long invoices) {
            this(period, chainHead, entries, adjustments, total, priorPeriod, adjusted, invoices, null, null);
        }
    }

    /**
     * Hashes a closed period's invoices and evidence for its seal. Any replica that has closed the period answers from
     * its own files. That may take many seconds; asking again joins the work.
     */
    @Format("ledger.hash-period")
    public record HashPeriod(int period, long firstInvoiceNumber) implements Request<HashedPeriod> {}

    /** The hashes are in hex. */
    @Format("ledger.hashed-period")
    public record HashedPeriod(ClosedPeriod closed, String invoicesRoot, String evidenceHash) {}

    /** A closed period's entries, for export. Any replica that has closed the period answers. */
    @Format("ledger.export-entries")
    public record ExportEntries(int period, Page page) implements Request<ExportedEntries> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** The same page with one row for each minute and reason, which sums its entries and names no advertiser or ad. */
    @Format(value = "ledger.sum-entries", since = 5)
    public record SumEntries(int period, Page page) implements Request<ExportedEntries> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** Packed {@link ExportedRows}, in an order that is the same on every replica. */
    @Format("ledger.exported-entries")
    public record ExportedEntries(byte[] rows, @Nullable String nextCursor) {}

    /** The publishes that make up a closed period's chain, in order. Any replica that has closed it answers. */
    @Format("ledger.export-chain")
    public record ExportChain(int period, Page page) implements Request<ExportedChain> {}

    @Format("ledger.exported-chain")
    public record ExportedChain(
            List<Publish> publishes, @Nullable String nextCursor) {}
}
