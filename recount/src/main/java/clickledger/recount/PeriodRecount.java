package clickledger.recount;

import static java.util.stream.Collectors.joining;

import clickledger.recount.SegmentFiles.Kind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Recounts what one click shard's archive bills to one period. It advances in slices of stamps, which add up to the
 * same result however they are cut, so most of the work can be done before the period's cut. Between calls it holds
 * only totals and a few small files. For one thread at a time; discard it after a failure.
 */
public final class PeriodRecount implements AutoCloseable {
    /** One ad of one advertiser. */
    public record Ad(long advertiserId, long adId) {}

    /** One ad in one minute. */
    public record Window(long advertiserId, long adId, long startMs) {}

    private final PeriodBorders borders;
    private final ProvenArchive archive;
    private final Limits limits;
    private final Scratch scratch;
    private final List<Path> corrections = new ArrayList<>();
    private final List<Path> findings = new ArrayList<>();
    private final SortedMap<Integer, Totals> partitions = new TreeMap<>();
    private Totals priorPeriods = Totals.ZERO;
    private Counts counts = Counts.ZERO;
    private long throughMs;

    /**
     * Starts with nothing counted.
     *
     * @param locate gives the path of an archive file
     * @param scratchParent where it makes a folder of its own
     */
    public PeriodRecount(PeriodBorders borders, Function<String, Path> locate, Limits limits, Path scratchParent) {
        this.borders = borders;
        this.archive = new ProvenArchive(locate);
        this.limits = limits;
        this.scratch = new Scratch(scratchParent);
        this.throughMs = borders.firstStampMs();
    }

    /**
     * Counts the rows that are stamped before {@code toMs} or the cut, whichever is earlier.
     *
     * @param manifest in order, and with every row before that time
     * @throws BrokenArchiveException if a file that it needs is not as the manifest says
     */
    public void advance(List<SegmentFiles> manifest, long toMs) {
        long fromMs = throughMs;
        throughMs = Math.clamp(toMs, fromMs, borders.cutMs());
        archive.update(manifest);
        List<SegmentFiles> attempts = archive.overlapping(Kind.ATTEMPTS, fromMs, throughMs - 1);
        List<SegmentFiles> verdicts = archive.overlapping(Kind.VERDICTS, fromMs - PeriodBorders.DAY_MS, throughMs - 1);
        if (throughMs == fromMs || (attempts.isEmpty() && verdicts.isEmpty())) {
            return;
        }
        try (Database database = open(fromMs)) {
            archive.proveWhole(database, fromMs, throughMs - 1);
            counts = counts.plus(new SliceRecount(database, archive, limits, borders.endMs(), fromMs, throughMs).run());
            Path saved = save(database, "corrections", scratch.resolve("corrections-" + corrections.size()));
            corrections.add(saved);
            findings.add(save(database, "findings", scratch.resolve("findings-" + findings.size())));
            defineChanges(database, attempts, List.of(saved));
            String keys = "partition_of(advertiser_id), event_time_ms < " + borders.startMs();
            totals(database, keys, "true", row -> {
                Totals totals = Totals.read(row, 3);
                partitions.merge(row.getInt(1), totals, Totals::plus);
                if (row.getBoolean(2)) {
                    priorPeriods = priorPeriods.plus(totals);
                }
                counts = counts.plus(new Counts(row.getLong("invalid"), 0, 0, 0));
            });
        }
    }

    /** Every row stamped before this time is counted. */
    public long throughMs() {
        return throughMs;
    }

    /** The totals of each ledger partition that has any. */
    public SortedMap<Integer, Totals> partitions() {
        return Collections.unmodifiableSortedMap(partitions);
    }

    /** The part of the totals whose event times are before the period. */
    public Totals priorPeriods() {
        return priorPeriods;
    }

    public Counts counts() {
        return counts;
    }

    /** The SHA-256 of every file that was read, by name. */
    public SortedMap<String, String> filesRead() {
        return Collections.unmodifiableSortedMap(archive.hashesRead());
    }

    /** Gives the totals of each ad in the ledger partitions, in no order. */
    public void ads(Collection<Integer> ofPartitions, BiConsumer<Ad, Totals> into) {
        String filter = "partition_of(advertiser_id) IN "
                + ofPartitions.stream().map(String::valueOf).collect(joining(", ", "(", ")"));
        withChanges(database -> totals(
                database,
                "advertiser_id, ad_id",
                filter,
                row -> into.accept(new Ad(row.getLong(1), row.getLong(2)), Totals.read(row, 3))));
    }

    /** Gives the totals of each window of the ads, in no order. */
    public void windows(Collection<Ad> ofAds, BiConsumer<Window, Totals> into) {
        String filter = "(advertiser_id, ad_id) IN (SELECT (a::BIGINT, b::BIGINT) FROM (VALUES "
                + ofAds.stream()
                        .map(ad -> "(" + ad.advertiserId() + ", " + ad.adId() + ")")
                        .collect(joining(", "))
                + ") wanted (a, b))";
        withChanges(database -> totals(
                database,
                "advertiser_id, ad_id, event_time_ms // 60000 * 60000",
                filter,
                row -> into.accept(new Window(row.getLong(1), row.getLong(2), row.getLong(3)), Totals.read(row, 4))));
    }

    /** Writes the conflicts and unmatched verdicts for {@link Findings}, and no file if there are none. */
    public void saveFindings(Path file) {
        if (counts.conflicts() + counts.unmatchedVerdicts() > 0) {
            try (Database database = new Database(limits, scratch.resolve("spill"))) {
                save(database, "(FROM " + Database.parquet(findings) + " ORDER BY position)", file);
            }
        }
    }

    /** Runs queries on the view {@code changes} (see {@code changes.sql}), unless there was nothing to count. */
    public void withChanges(Consumer<Database> queries) {
        if (corrections.isEmpty()) {
            return;
        }
        try (Database database = open(borders.firstStampMs())) {
            defineChanges(
                    database, archive.overlapping(Kind.ATTEMPTS, borders.firstStampMs(), throughMs - 1), corrections);
            queries.accept(database);
        }
    }

    @Override
    public void close() {
        scratch.close();
    }

    private Database open(long fromMs) {
        Database database = new Database(limits, scratch.resolve("spill"));
        database.set("start_ms", borders.startMs());
        database.set("end_ms", borders.endMs());
        database.set("previous_cut_ms", borders.previousCutMs());
        database.set("from_ms", fromMs);
        database.set("to_ms", throughMs);
        database.execute(Database.script("rules"));
        return database;
    }

    private static Path save(Database database, String rows, Path file) {
        database.set("rows", rows);
        database.set("file", Database.literal(file));
        database.execute("COPY ${rows} TO ${file} (FORMAT parquet)");
        return file;
    }

    private void defineChanges(Database database, List<SegmentFiles> attempts, List<Path> correctionFiles) {
        database.set("attempts", archive.table(Kind.ATTEMPTS, attempts));
        database.set("corrections", Database.parquet(correctionFiles));
        database.execute(Database.script("changes"));
    }

    private static void totals(Database database, String keys, String filter, Database.RowReader reader) {
        database.set("keys", keys);
        database.set("filter", filter);
        database.query(Database.script("totals"), reader);
    }
}
