package clickledger.core.sealing;

import clickledger.core.backup.Gap;
import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.ledger.BudgetClose;
import clickledger.core.ledger.CreditSum;
import clickledger.core.mending.Judged;
import clickledger.core.model.Ancestry;
import clickledger.core.model.Birth;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The final word on one period. Both totals include prior-period lines. Hashes are SHA-256 in lower-case hex. What
 * may be null is null in the seals of 0.2.0, whose document has format 1.
 *
 * @param archives of each click shard
 * @param ledgers of each ledger shard
 * @param previousHash the hash of the seal before it; 64 zeros for the first
 * @param hash of its {@link SealDocument}
 * @param statesDays whether that says how long the days before it were
 * @param rulesVersion the newest rules of counting that the recount knew
 * @param gaps those of the restores that the period followed
 * @param credits null until the cluster has billed its first credit
 */
@Format("seal")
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
        ByShard<ArchiveCut> archives,
        ByShard<LedgerClose> ledgers,
        String previousHash,
        String hash,
        @Since(1) @Nullable Integer rulesVersion,
        @Since(1) @Nullable List<Gap> gaps,
        @Since(2) boolean statesDays,
        @Since(3) @Nullable Credits credits) {

    /** The shards that there were at its cut. */
    public ShardMap shardMap(ClusterSpec spec) {
        return spec.initialMap().before(cutMs).with(births());
    }

    /** With repeats. */
    List<Birth> births() {
        return archives.values().stream()
                .flatMap(cut -> cut.birthsOrNone().stream())
                .toList();
    }

    public CreditSum creditSum() {
        return credits == null ? CreditSum.ZERO : credits.sum();
    }

    /** Whether a ledger shard has had a budget change before its cut. */
    public boolean hasBudgets() {
        return ledgers.values().stream().anyMatch(close -> close.budgets() != null);
    }

    /** The lines for cost beyond campaigns' limits. They are no part of its cost. */
    public CreditSum overdelivery() {
        return ledgers.values().stream().map(LedgerClose::overdelivery).reduce(CreditSum.ZERO, CreditSum::plus);
    }

    /** Whether it has the hashes of the invoices and of the evidence. */
    public boolean commitsToTables() {
        return rulesVersion != null;
    }

    /**
     * What the recount read of one click shard.
     *
     * @param cutPosition how many attempts and verdicts the shard had stored before the cut
     * @param filesHash the hash of the list of the files that were read, by name, as {@code sha256sum} prints it
     * @param attempts the segments whose file of attempts, if they have one, is in that list
     * @param verdicts the same for verdicts
     * @param rowsDigest the sum of the digests of the period's own segments, from the position {@code rowsDigestFrom} on
     * @param carried the older rows that it looked up, in files that are not in that list
     * @param judged for the shard's replicas to check themselves by. The document and its hash leave it out
     * @param births those of the shard's {@link Ancestry} before the cut; null if there are none
     * @param sources its table by source, or none if it bills nothing; null before format version 3
     */
    public record ArchiveCut(
            long cutPosition,
            int files,
            String filesHash,
            List<Segments> attempts,
            List<Segments> verdicts,
            @Since(1) @Nullable Long rowsDigestFrom,
            @Since(1) @Nullable Long rowsDigest,
            @Since(1) @Nullable List<CarriedFile> carried,
            @Since(1) @Nullable Judged judged,
            @Since(3) @Nullable List<Birth> births,
            @Since(3) @Nullable List<CarriedFile> sources) {
        /** The files that the recount wrote, which the shard keeps with its archive. */
        public List<CarriedFile> keptFiles() {
            return Stream.concat(Stream.ofNullable(carried), Stream.ofNullable(sources))
                    .flatMap(List::stream)
                    .toList();
        }

        public List<Birth> birthsOrNone() {
            return births == null ? List.of() : births;
        }
    }

    /** The period's credits and charges, whose numbers run on from {@code firstNumber}. They are no part of its cost. */
    public record Credits(long firstNumber, CreditSum sum, String sha256) {}

    /** A range of segment numbers, both ends included. */
    public record Segments(long first, long last) {
        public boolean holds(long segment) {
            return segment >= first && segment <= last;
        }
    }

    /**
     * What one ledger shard fixed when it closed the period.
     *
     * @param firstInvoiceNumber the number of its first invoice; the others follow in advertiser order
     */
    public record LedgerClose(
            String chainHead,
            long clicks,
            BigInteger costMicros,
            long invoices,
            long firstInvoiceNumber,
            @Since(1) @Nullable String invoicesRoot,
            @Since(1) @Nullable String evidenceHash,
            @Since(5) @Nullable BudgetClose budgets) {
        public LedgerClose(
                String chainHead,
                long clicks,
                BigInteger costMicros,
                long invoices,
                long firstInvoiceNumber,
                @Nullable String invoicesRoot,
                @Nullable String evidenceHash) {
            this(chainHead, clicks, costMicros, invoices, firstInvoiceNumber, invoicesRoot, evidenceHash, null);
        }

        public CreditSum overdelivery() {
            return budgets == null ? CreditSum.ZERO : budgets.overdelivery().sum();
        }
    }
}
