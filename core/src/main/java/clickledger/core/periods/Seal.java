package clickledger.core.periods;

import java.math.BigInteger;
import java.util.List;

/**
 * The final word on one period. Both totals include prior-period lines. Hashes are SHA-256 in lower-case hex.
 *
 * @param archives one for each click shard, in order
 * @param ledgers one for each ledger shard, in order
 * @param previousHash the hash of the seal before it; 64 zeros for the first
 */
public record Seal(
        String clusterId,
        int period,
        String currency,
        long startMs,
        long endMs,
        long cutMs,
        long clicks,
        BigInteger costMicros,
        Reconciliation recount,
        List<ArchiveCut> archives,
        List<LedgerClose> ledgers,
        String previousHash,
        String hash) {

    /**
     * What the recount read of one click shard.
     *
     * @param cutPosition how many attempts and verdicts the shard had stored before the cut
     * @param filesHash the hash of the list of the files that were read, each with its own hash
     */
    public record ArchiveCut(long cutPosition, int files, String filesHash) {}

    /**
     * What one ledger shard fixed when it closed the period.
     *
     * @param firstInvoiceNumber the number of its first invoice; the others follow in advertiser order
     */
    public record LedgerClose(
            String chainHead, long clicks, BigInteger costMicros, long invoices, long firstInvoiceNumber) {}
}
