package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.Hashing;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
import clickledger.recount.SegmentFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks exported periods with no cluster. It changes nothing in them, and needs no right to. */
public final class Verifier {
    /**
     * A period that passed every check.
     *
     * @param gaps the restores that the period followed
     */
    public record Verified(
            LocalDate period,
            String sealHash,
            int sealFormat,
            String series,
            int files,
            long attempts,
            long clicks,
            BigInteger costMicros,
            long invoices,
            long adjustments,
            List<SealedPeriod.Gap> gaps) {}

    private final Limits limits;
    private final Path scratchParent;

    public Verifier(Limits limits, Path scratchParent) {
        this.limits = limits;
        this.scratchParent = scratchParent;
    }

    /**
     * Checks each export, and that each follows the one before it.
     *
     * @param lastSealHash what the hash of the last export's seal must be, if that is known
     * @throws BrokenArchiveException at the first thing that is wrong
     */
    public List<Verified> verify(List<Path> folders, @Nullable String lastSealHash) throws IOException {
        if (lastSealHash != null) {
            String found = Hashing.of(folders.getLast().resolve(Export.SEAL));
            if (!found.equalsIgnoreCase(lastSealHash)) {
                throw new BrokenArchiveException(Export.SEAL, "has the hash " + found + ", not " + lastSealHash);
            }
        }
        List<Verified> verified = new ArrayList<>();
        SharedFiles shared = new SharedFiles();
        Export previous = null;
        for (Path folder : folders) {
            try (Scratch scratch = new Scratch(scratchParent)) {
                Export export = new Export(folder, limits.threads());
                verified.add(verify(export, scratch));
                if (previous != null) {
                    checkFollows(previous, export, scratch);
                }
                shared.add(export);
                previous = export;
            } catch (BrokenArchiveException broken) {
                throw folders.size() == 1 ? broken : broken.in(folder);
            }
        }
        return verified;
    }

    private Verified verify(Export export, Scratch scratch) {
        SealedPeriod seal = export.seal();
        try (Database database = open(scratch)) {
            new ShapeCheck(export, database).run();
        }
        RecountCheck recount = new RecountCheck(export, limits, scratch);
        for (int shard = 0; shard < seal.clickShards().size(); shard++) {
            List<SegmentFiles> segments;
            try (Database database = open(scratch)) {
                segments = ExportedArchive.segments(export, shard, database);
            }
            recount.recount(shard, segments);
        }
        long first = seal.ledgerShards().getFirst().firstInvoiceNumber();
        long invoices = 0;
        try (Database database = open(scratch)) {
            recount.compare(database);
            for (int shard = 0; shard < seal.ledgerShards().size(); shard++) {
                new ChainCheck(export, shard).run(database);
                new InvoiceCheck(export, shard).run(database);
                if (seal.commitsToTables()) {
                    new InvoiceRootCheck(export, shard).run(database);
                }
                new EvidenceCheck(export, shard).run(database);
                requireNumber(seal.ledgerShards().get(shard), first + invoices);
                invoices += seal.ledgerShards().get(shard).invoices();
            }
        }
        return new Verified(
                seal.period(),
                export.sealHash(),
                seal.format(),
                seal.series(),
                export.files(),
                seal.recount().attempts(),
                seal.clicks(),
                seal.costMicros(),
                invoices,
                seal.recount().adjustments(),
                Objects.requireNonNullElse(seal.gaps(), List.of()));
    }

    private void checkFollows(Export earlier, Export later, Scratch scratch) {
        if (!later.seal().previousSealHash().equals(earlier.sealHash())) {
            throw new BrokenArchiveException(
                    Export.SEAL,
                    "of " + later.seal().period() + " doesn't follow the seal of "
                            + earlier.seal().period());
        }
        SealedPeriod.LedgerShard last = earlier.seal().ledgerShards().getLast();
        requireNumber(later.seal().ledgerShards().getFirst(), last.firstInvoiceNumber() + last.invoices());
        try (Database database = open(scratch)) {
            for (int shard = 0; shard < later.seal().ledgerShards().size(); shard++) {
                InvoiceCheck.checkCarriedOver(earlier, later, shard, database);
            }
        }
    }

    private static void requireNumber(SealedPeriod.LedgerShard shard, long expected) {
        if (shard.firstInvoiceNumber() != expected) {
            throw new BrokenArchiveException(Export.SEAL, "has a gap in its invoice numbers at " + expected);
        }
    }

    private Database open(Scratch scratch) {
        return new Database(limits, scratch.resolve("spill"));
    }
}
