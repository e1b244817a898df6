package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.Hashing;
import clickledger.recount.Limits;
import clickledger.recount.OldRows;
import clickledger.recount.Scratch;
import clickledger.recount.SegmentFiles;
import clickledger.recount.Totals;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Checks exported periods with no cluster. It changes nothing in them, and needs no right to. */
public final class Verifier {
    /**
     * A period that passed every check.
     *
     * @param carriedRows the old rows that it carries
     * @param comparedRows how many of those the earlier exports hold too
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
            long credits,
            BigInteger creditsMicros,
            BigInteger overdeliveryMicros,
            long carriedRows,
            long comparedRows,
            List<SealedPeriod.Gap> gaps) {}

    private static final int LEAST_BYTES_A_ROW = 10;

    private final Limits most;
    private final Path scratchParent;
    private final LongConsumer onRecounted;

    /** Its threads are as many as the largest export so far has needed. */
    private Limits limits;

    /** {@code onRecounted} is told the clicks of each click shard. */
    public Verifier(Limits limits, Path scratchParent, LongConsumer onRecounted) {
        this.onRecounted = onRecounted;
        this.most = limits;
        this.limits = limits.forRows(0);
        this.scratchParent = scratchParent;
    }

    /**
     * Checks each export, and that each follows the one before it.
     *
     * @param evidence further exports. Those of earlier periods are not recounted, but vouch for the old rows.
     * @param lastSealHash what the hash of the last export's seal must be, if that is known
     * @throws BrokenArchiveException at the first thing that is wrong
     */
    public List<Verified> verify(List<Path> folders, List<Path> evidence, @Nullable String lastSealHash)
            throws IOException {
        if (lastSealHash != null) {
            String found = Hashing.of(folders.getLast().resolve(Export.SEAL));
            if (!found.equalsIgnoreCase(lastSealHash)) {
                throw new BrokenArchiveException(Export.SEAL, "has the hash " + found + ", not " + lastSealHash);
            }
        }
        List<Verified> verified = new ArrayList<>();
        KnownArchive known = new KnownArchive();
        List<Path> credits = new ArrayList<>();
        List<Export> unbroken = addEvidence(evidence, folders.getFirst(), known, credits);
        Export previous = null;
        for (Path folder : folders) {
            try (Scratch scratch = new Scratch(scratchParent)) {
                Export export = read(folder);
                verified.add(verify(export, known, scratch));
                if (previous != null) {
                    checkFollows(previous, export, scratch);
                }
                checkBudgets(export, unbroken, scratch);
                unbroken.add(export);
                credits.addAll(CreditCheck.filesOf(export));
                previous = export;
            } catch (BrokenArchiveException broken) {
                throw folders.size() == 1 ? broken : broken.in(folder);
            }
        }
        if (!credits.isEmpty()) {
            try (Scratch scratch = new Scratch(scratchParent);
                    Database database = open(scratch)) {
                CreditCheck.checkIdsDiffer(credits, database);
            }
        }
        return verified;
    }

    /** Takes the exports from before the first that is to be verified. Where periods are neighbours, their seals must be too. Gives those that lead up to it with no gap, oldest first. */
    private List<Export> addEvidence(List<Path> evidence, Path first, KnownArchive known, List<Path> credits)
            throws IOException {
        List<Export> unbroken = new ArrayList<>();
        if (evidence.isEmpty()) {
            return unbroken;
        }
        LocalDate firstPeriod = Export.sealOf(first).period();
        SealedPeriod later = Export.sealOf(first);
        NavigableMap<LocalDate, Path> byPeriod = new TreeMap<>();
        for (Path folder : evidence) {
            byPeriod.put(Export.sealOf(folder).period(), folder);
        }
        for (Path folder : byPeriod.headMap(later.period(), false).reversed().values()) {
            try (Scratch scratch = new Scratch(scratchParent);
                    Database database = open(scratch)) {
                Export export = read(folder);
                if (export.seal().period().plusDays(1).equals(later.period())) {
                    requireFollows(export, later);
                }
                for (int shard = 0; shard < export.seal().clickShards().size(); shard++) {
                    known.add(export, shard, ExportedArchive.segments(export, shard, database));
                }
                if (export.seal().period().plusDays(unbroken.size() + 1L).equals(firstPeriod)) {
                    for (int shard = 0; shard < export.seal().ledgerShards().size(); shard++) {
                        BudgetCheck.checkHashes(export, shard, database);
                    }
                    unbroken.addFirst(export);
                }
                credits.addAll(CreditCheck.filesOf(export));
                later = export.seal();
            } catch (BrokenArchiveException broken) {
                throw broken.in(folder);
            }
        }
        return unbroken;
    }

    private void checkBudgets(Export export, List<Export> earlier, Scratch scratch) {
        BudgetCheck.checkSum(export.seal());
        if (export.seal().overdeliveryMicros() != null
                || (!earlier.isEmpty() && earlier.getLast().seal().overdeliveryMicros() != null)) {
            Checks checks = new Checks();
            for (int shard = 0; shard < export.seal().ledgerShards().size(); shard++) {
                checks.add(new BudgetCheck(export, shard, earlier)::run);
            }
            checks.run(limits, scratch);
        }
    }

    private Verified verify(Export export, KnownArchive known, Scratch scratch) {
        SealedPeriod seal = export.seal();
        CoverCheck.run(seal);
        ShapeCheck.of(export).run(limits, scratch);
        RecountCheck recount = new RecountCheck(export, most, scratch);
        long comparedRows = 0;
        for (int shard = 0; shard < seal.clickShards().size(); shard++) {
            comparedRows += checkClickShard(export, shard, recount, known, scratch);
        }
        checkLedger(export, recount, scratch);
        return new Verified(
                seal.period(),
                export.sealHash(),
                seal.format(),
                seal.series(),
                export.files(),
                seal.recount().attempts(),
                seal.clicks(),
                seal.costMicros(),
                seal.ledgerShards().stream()
                        .mapToLong(SealedPeriod.LedgerShard::invoices)
                        .sum(),
                seal.recount().adjustments(),
                seal.credits() == null ? 0 : seal.credits().count(),
                seal.credits() == null ? BigInteger.ZERO : seal.credits().amountMicros(),
                Objects.requireNonNullElse(seal.overdeliveryMicros(), BigInteger.ZERO),
                seal.clickShards().stream()
                        .flatMap(shard -> shard.carriedFiles().stream())
                        .mapToLong(SealedPeriod.CarriedFile::rows)
                        .sum(),
                comparedRows,
                Objects.requireNonNullElse(seal.gaps(), List.of()));
    }

    private void checkLedger(Export export, RecountCheck recount, Scratch scratch) {
        List<SealedPeriod.LedgerShard> shards = export.seal().ledgerShards();
        Checks checks = new Checks();
        checks.add(database -> CreditCheck.run(export, database));
        try (Database database = open(scratch)) {
            recount.compare(database);
        }
        for (int shard = 0; shard < shards.size(); shard++) {
            checks.add(new ChainCheck(export, shard)::run);
            checks.add(new InvoiceCheck(export, shard)::run);
            if (export.seal().commitsToTables()) {
                checks.add(new InvoiceRootCheck(export, shard)::run);
            }
            checks.add(new EvidenceCheck(export, shard)::run);
        }
        checks.run(limits, scratch);
        long number = shards.getFirst().firstInvoiceNumber();
        for (SealedPeriod.LedgerShard shard : shards) {
            requireNumber(shard, number);
            number += shard.invoices();
        }
    }

    /** Returns how many of its carried rows the earlier exports hold. */
    private long checkClickShard(Export export, int shard, RecountCheck recount, KnownArchive known, Scratch scratch) {
        List<SegmentFiles> own;
        List<SegmentFiles> all;
        OldRows.Carried carried;
        OldRows.Carried uncompared;
        long comparedRows;
        try (Database database = open(scratch)) {
            CarriedCheck check = new CarriedCheck(export, shard, database);
            carried = check.checkAlone();
            own = ExportedArchive.segments(export, shard, database);
            known.add(export, shard, own);
            all = known.segments(shard);
            check.checkPlaces(own, all);
            comparedRows = check.compareWith(all);
            uncompared = check.uncompared(scratch);
        }
        RecountCheck.Outcome alone = recount.recount(shard, own, carried);
        if (files(all) > files(own)) {
            recount.checkNoRowIsMissing(shard, alone, all, uncompared);
        }
        onRecounted.accept(
                alone.partitions().values().stream().mapToLong(Totals::clicks).sum());
        return comparedRows;
    }

    private static long files(List<SegmentFiles> segments) {
        return segments.stream().mapToLong(segment -> segment.files().size()).sum();
    }

    private static void requireFollows(Export earlier, SealedPeriod later) {
        if (!later.previousSealHash().equals(earlier.sealHash())) {
            throw new BrokenArchiveException(
                    Export.SEAL,
                    "of " + later.period() + " doesn't follow the seal of "
                            + earlier.seal().period());
        }
    }

    private void checkFollows(Export earlier, Export later, Scratch scratch) {
        requireFollows(earlier, later.seal());
        CreditCheck.checkFollows(earlier.seal(), later.seal());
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

    private Export read(Path folder) throws IOException {
        Export export = new Export(folder, most.threads());
        limits = limits.withThreadsUpTo(
                most.forRows(export.sizeBytes() / LEAST_BYTES_A_ROW).threads());
        return export;
    }

    private Database open(Scratch scratch) {
        return new Database(limits, scratch.resolve("spill"));
    }
}
