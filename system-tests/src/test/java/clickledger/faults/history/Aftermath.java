package clickledger.faults.history;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;

/**
 * What the cluster held once the faults were over and every period with a recorded write was sealed.
 *
 * @param settledNs reads that began after this must show everything
 * @param rows the recorder's rows of the archive, by shard and position
 */
public record Aftermath(long settledNs, List<SeenRow> rows, List<ShardExtent> extents, List<Statement> statements) {
    /** Counts over a shard's whole archive, other senders' rows included, and the position of its last cut. */
    public record ShardExtent(int shard, long rows, long distinctPositions, long endPosition, long cutPosition) {}

    /**
     * A sealed period's documents.
     *
     * @param sealSha256 the hash of its {@code seal.json}
     * @param invoiceNumbers of all its invoices, in the order of the list
     * @param invoiced the sum of all its invoices
     * @param others what the archive bills to it for other senders' advertisers
     * @param wrongFiles the archive files that did not have their listed hash, with the hash that they had
     */
    public record Statement(
            LocalDate period,
            String sealSha256,
            List<Long> invoiceNumbers,
            Figures invoiced,
            Figures others,
            Map<String, String> wrongFiles) {}
}
