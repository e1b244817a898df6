package clickledger.recount;

import clickledger.recount.SegmentFiles.Kind;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Writes what a period bills as Parquet files, with a row for each click that it bills, voids or reinstates. */
public final class ClickChanges implements AutoCloseable {
    /** The sums are read back from the files. */
    public record Written(List<Path> files, long rows, long clicks, BigInteger costMicros) {}

    /** A file has about so many, and only their duplicates are in memory at a time. */
    private static final long ROWS_A_FILE = 8_000_000;

    private final PeriodBorders borders;
    private final Limits limits;
    private final long rowsAFile;
    private final Scratch scratch;
    private final List<Path> files = new ArrayList<>();
    private final List<Path> turns = new ArrayList<>();
    private int drafts;

    /** Its files lie in a folder of its own under {@code scratchParent}. Move them before closing it. */
    public ClickChanges(PeriodBorders borders, Limits limits, Path scratchParent) {
        this(borders, limits, scratchParent, ROWS_A_FILE);
    }

    ClickChanges(PeriodBorders borders, Limits limits, Path scratchParent, long rowsAFile) {
        this.borders = borders;
        this.limits = limits;
        this.rowsAFile = rowsAFile;
        this.scratch = new Scratch(scratchParent);
    }

    /** Takes one click shard's archive, whose files the caller has checked against their hashes. */
    public void add(ShardShare shard, List<SegmentFiles> segments, OldRows old, Function<String, Path> locate) {
        List<Path> duplicates = new ArrayList<>();
        try (PeriodRecount recount = new PeriodRecount(borders, shard, locate, limits, scratch.resolve("work"), old)) {
            recount.skipHashes();
            recount.judgeOnly(segments, database -> {
                duplicates.add(save(database, "(SELECT duplicate_position FROM corrections WHERE voided = 0)"));
                turns.add(save(database, "turns"));
            });
        }
        ProvenArchive archive = new ProvenArchive(shard, locate);
        archive.skipHashes();
        archive.update(_ -> segments);
        writeBilled(archive, duplicates);
        duplicates.forEach(Scratch::delete);
    }

    /** Call it whenever no shard that is still to come has handed ids to one that was added, or taken some from it, within the period. */
    public void writeTurns() {
        try (Database database = open(borders.firstStampMs(), Long.MAX_VALUE)) {
            database.set("turns", turns.isEmpty() ? "turns" : Database.parquet(turns));
            database.inParts("click_id", () -> write(database, "turned-clicks"));
        }
        turns.forEach(Scratch::delete);
        turns.clear();
    }

    /** There is at least one file, so that a pattern matches on an empty day too. */
    public Written finish() {
        if (files.isEmpty() || !turns.isEmpty()) {
            writeTurns();
        }
        List<Written> written = new ArrayList<>();
        try (Database database = open(borders.firstStampMs(), Long.MAX_VALUE)) {
            database.set("rows", Database.parquet(files));
            database.query(
                    "SELECT count(*), coalesce(sum(clicks_delta), 0)::BIGINT, coalesce(sum(cost_delta_micros), 0) FROM ${rows}",
                    row -> written.add(new Written(
                            List.copyOf(files), row.getLong(1), row.getLong(2), (BigInteger) row.getObject(3))));
        }
        return written.getFirst();
    }

    @Override
    public void close() {
        scratch.close();
    }

    private void writeBilled(ProvenArchive archive, List<Path> duplicates) {
        long fromMs = Math.max(archive.shard().fromMs(), borders.firstStampMs());
        List<SegmentFiles> left = archive.overlapping(Kind.ATTEMPTS, fromMs, borders.cutMs() - 1);
        try (Database database = open(fromMs, archive.rowsAround(fromMs))) {
            database.set("duplicates", duplicates.isEmpty() ? "corrections" : Database.parquet(duplicates));
            while (!left.isEmpty()) {
                long first = left.getFirst().firstPosition();
                List<SegmentFiles> part = left.stream()
                        .takeWhile(segment -> segment.firstPosition() < first + rowsAFile)
                        .toList();
                database.set("attempts", archive.table(Kind.ATTEMPTS, part));
                database.set("first_position", first);
                database.set("end_position", part.getLast().endPosition());
                write(database, "billed-clicks");
                left = left.subList(part.size(), left.size());
            }
        }
    }

    private void write(Database database, String script) {
        Path file = draft(database);
        database.execute("CREATE OR REPLACE VIEW changed AS\n" + Database.script(script));
        database.execute(Database.script("click-changes"));
        files.add(file);
    }

    private Path save(Database database, String rows) {
        Path file = draft(database);
        database.execute("COPY " + rows + " TO ${file} (FORMAT parquet)");
        return file;
    }

    private Path draft(Database database) {
        Path file = scratch.resolve("draft-" + drafts++);
        database.set("file", Database.literal(file));
        return file;
    }

    private Database open(long fromMs, long rows) {
        Database database = new Database(limits.forRows(rows), scratch.resolve("spill"));
        Rules.define(database, borders, fromMs, borders.cutMs());
        return database;
    }
}
