package clickledger.recount.audit;

import static java.util.stream.Collectors.joining;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Counts;
import clickledger.recount.Database;
import clickledger.recount.Limits;
import clickledger.recount.OldRows;
import clickledger.recount.PeriodRecount;
import clickledger.recount.Scratch;
import clickledger.recount.SegmentFiles;
import clickledger.recount.ShardShare;
import clickledger.recount.Totals;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Recounts an export's archive, and compares the result with the seal, the ledger's entries and the invoice lines. */
final class RecountCheck {
    /** What one click shard bills. Each partition's totals have a digest of its windows. */
    record Outcome(Map<Integer, Totals> partitions, Totals priorPeriods, Counts counts) {
        Outcome(PeriodRecount recount) {
            this(recount.partitions(), recount.priorPeriods(), recount.counts());
        }
    }

    private static final String FIGURES = "clicks, voided, cost_micros";
    private static final String WEIGHTED = FIGURES + ", clicks_weighted, voided_weighted, cost_weighted";

    private final Export export;
    private final SealedPeriod seal;
    private final Limits limits;
    private final Scratch scratch;
    private final List<Path> recountedLines = new ArrayList<>();

    /** A wrong bill makes these differ too, and is the better thing to report. */
    private final List<BrokenArchiveException> wrongSources = new ArrayList<>();

    private Totals total = Totals.ZERO;
    private Totals prior = Totals.ZERO;
    private Counts counts = Counts.ZERO;

    RecountCheck(Export export, Limits limits, Scratch scratch) {
        this.export = export;
        this.seal = export.seal();
        this.limits = limits;
        this.scratch = scratch;
    }

    /** Adds a click shard's recount from the export alone. */
    Outcome recount(int shard, List<SegmentFiles> segments, OldRows.Carried carried) {
        try (PeriodRecount recount = open(shard, carried)) {
            recount.advance(_ -> segments, seal.cutMs());
            checkDigest(shard, recount);
            SourceCheck sources = new SourceCheck(export, shard, limits, scratch);
            if (!sources.agreesWith(recount)) {
                wrongSources.add(sources.wrong("differs from a fresh recount"));
            }
            total = recount.partitions().values().stream().reduce(total, Totals::plus);
            prior = prior.plus(recount.priorPeriods());
            counts = counts.plus(recount.counts());
            recount.withChanges(database -> {
                Path file = scratch.resolve("lines-" + recountedLines.size());
                database.set("file", Database.literal(file));
                defineLines(database, "lines", "SELECT *, event_time_ms AS time_ms FROM changes");
                // Parquet has no 128-bit integers, and would store them as floating point.
                database.execute("COPY (SELECT advertiser_id, ad_id, service_period, COLUMNS('clicks|voided|cost')"
                        + "::DECIMAL(38,0) FROM lines) TO ${file} (FORMAT parquet)");
                recountedLines.add(file);
            });
            return new Outcome(recount);
        }
    }

    /**
     * Recounts the shard again with the files of earlier exports. It finds for itself which old rows matter, so one
     * that was not carried shows as a difference.
     *
     * @param rest the carried rows that those files lack
     */
    void checkNoRowIsMissing(int shard, Outcome alone, List<SegmentFiles> known, OldRows.Carried rest) {
        try (PeriodRecount recount = open(shard, rest)) {
            recount.advance(_ -> known, seal.cutMs());
            if (!new Outcome(recount).equals(alone)) {
                throw new BrokenArchiveException(
                        Export.clickFolder(shard),
                        "lacks old rows that earlier exports hold, and that change its recount");
            }
        }
    }

    private PeriodRecount open(int shard, OldRows.Carried carried) {
        ShardShare share = seal.clickShare(shard);
        return new PeriodRecount(seal.borders(), share, export::path, limits, scratch.resolve("work"), carried);
    }

    private void checkDigest(int shard, PeriodRecount recount) {
        SealedPeriod.ClickShard sealed = seal.clickShards().get(shard);
        Long fromPosition = sealed.rowsDigestFrom();
        if (fromPosition != null
                && !HexFormat.of().toHexDigits(recount.rowsDigest(fromPosition)).equals(sealed.rowsDigest())) {
            throw new BrokenArchiveException(Export.clickFolder(shard), "doesn't hold the rows that the log had");
        }
    }

    /** Call it once every click shard is recounted. */
    void compare(Database database) {
        defineTable(database, Table.ENTRIES);
        defineTable(database, Table.LINES);
        defineLines(database, "entry_lines", """
                SELECT advertiser_id, ad_id, window_start_ms AS time_ms, clicks_delta AS clicks, voided_delta AS voided,
                    cost_delta_micros AS cost_micros FROM entries""");
        database.set(
                "recounted",
                recountedLines.isEmpty() ? "(FROM entry_lines LIMIT 0)" : Database.parquet(recountedLines));
        compareLines(database, "lines", FIGURES, Table.LINES);
        compareLines(database, "entry_lines", WEIGHTED, Table.ENTRIES);
        database.query("""
                SELECT count(*), coalesce(sum(clicks_delta), 0)::BIGINT, coalesce(sum(cost_delta_micros), 0)::HUGEINT
                FROM entries WHERE reason = 'recount'
                """, row -> compareSeal(row.getLong(1), row.getLong(2), (BigInteger) row.getObject(3)));
        if (!wrongSources.isEmpty()) {
            throw wrongSources.getFirst();
        }
    }

    private void compareSeal(long adjustments, long adjustedClicks, BigInteger adjustedCostMicros) {
        long voided = total.voided() - prior.voided();
        SealedPeriod.Recount found = new SealedPeriod.Recount(
                total.clicks() - prior.clicks() + voided + counts.invalid() + counts.duplicates(),
                counts.invalid(),
                counts.duplicates(),
                counts.conflicts(),
                voided,
                prior.clicks(),
                prior.costMicros(),
                counts.unmatchedVerdicts(),
                adjustments,
                adjustedClicks,
                adjustedCostMicros,
                seal.recount().tooOld() == null ? null : counts.tooOld(),
                seal.recount().tooOld() == null ? null : counts.tooOldCostMicros());
        if (total.clicks() != seal.clicks()
                || !total.costMicros().equals(seal.costMicros())
                || !found.equals(seal.recount())) {
            throw new BrokenArchiveException(
                    Export.SEAL,
                    "differs from a fresh recount, which finds " + total.clicks() + " clicks, " + total.costMicros()
                            + " micros and " + found);
        }
    }

    private static void compareLines(Database database, String view, String columns, Table table) {
        database.set("view", view);
        database.set("columns", columns);
        database.query("""
                SELECT advertiser_id, ad_id, service_period FROM (
                    SELECT advertiser_id, ad_id, service_period, sum(sign * COLUMNS('clicks|voided|cost')::HUGEINT) AS "\\0"
                    FROM (
                        SELECT 1 AS sign, advertiser_id, ad_id, service_period, ${columns} FROM ${recounted}
                        UNION ALL SELECT -1, advertiser_id, ad_id, service_period, ${columns} FROM ${view})
                    GROUP BY advertiser_id, ad_id, service_period)
                WHERE list_count(list_filter([${columns}], lambda figure: figure <> 0)) > 0 LIMIT 1
                """, row -> {
            throw new BrokenArchiveException(
                    "ledger-*/" + table.label() + "-*.parquet",
                    "differs from a fresh recount for advertiser " + row.getLong(1) + ", ad " + row.getLong(2) + " on "
                            + row.getString(3));
        });
    }

    private void defineLines(Database database, String view, String rows) {
        database.set("rows", "(" + rows + ")");
        database.set("service_period", seal.serviceDays().dayOf("time_ms"));
        database.execute("CREATE VIEW " + view + " AS\n" + Database.script("audit-lines"));
    }

    /** A view of the table over all ledger shards. */
    private void defineTable(Database database, Table table) {
        database.set(
                "shards",
                IntStream.range(0, seal.ledgerShards().size())
                        .mapToObj(shard -> "FROM " + export.table(shard, table))
                        .collect(joining(" UNION ALL ")));
        database.execute("CREATE VIEW " + table.label() + " AS ${shards}");
    }
}
