package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;
import static clickledger.recount.PeriodBorders.HORIZON_MS;

import clickledger.recount.Segment.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the duplicates, voids and reinstatements that one slice of stamps bills to the period, and leaves them in the
 * table {@code corrections}. It reads older files only where a row that it has already found points to them.
 */
final class SliceRecount {
    private final Database database;
    private final ProvenArchive archive;
    private final Limits limits;
    private final long fromMs;
    private final long lastMs;
    private final Set<Long> attemptsLoaded = new HashSet<>();
    private final Set<Long> verdictsLoaded = new HashSet<>();

    SliceRecount(Database database, ProvenArchive archive, Limits limits, long fromMs, long toMs) {
        this.database = database;
        this.archive = archive;
        this.limits = limits;
        this.fromMs = fromMs;
        this.lastMs = toMs - 1;
    }

    Counts run() {
        List<Segment> recentVerdicts = archive.overlapping(Kind.VERDICTS, fromMs - DAY_MS, lastMs);
        database.set("verdicts", archive.table(Kind.VERDICTS, recentVerdicts));
        database.execute(Database.script("histories"));
        List<Segment> own = archive.overlapping(Kind.ATTEMPTS, fromMs, lastMs);
        if (!own.isEmpty()) {
            findRepeatedIds();
        }
        load(Kind.VERDICTS, recentVerdicts);
        load(Kind.ATTEMPTS, own);
        loadUntilSettled();
        long unmatched = judge();
        database.set("attempts", archive.table(Kind.ATTEMPTS, own));
        long invalid = database.number("""
                SELECT count(*) FROM ${attempts}
                WHERE in_slice(stamp_ms) AND stamp_ms >= ${previous_cut_ms} AND NOT is_valid(stamp_ms, event_time_ms)
                """);
        return new Counts(
                invalid,
                database.number("SELECT count(*) FROM corrections WHERE voided = 0"),
                database.number("SELECT count(*) FROM corrections WHERE conflict"),
                unmatched);
    }

    /** The ids are read once. Only their hashes are kept, and compared a range at a time. */
    private void findRepeatedIds() {
        List<Segment> horizon = archive.overlapping(Kind.ATTEMPTS, fromMs - HORIZON_MS, lastMs);
        database.set("attempts", archive.table(Kind.ATTEMPTS, horizon));
        database.execute("""
                CREATE TABLE hashes AS
                SELECT hash(click_id) AS id_hash, is_billed(stamp_ms, event_time_ms) AS billed FROM ${attempts}
                WHERE is_valid(stamp_ms, event_time_ms)
                """);
        forEachRange(
                limits.rangesOfHashes(database.number("SELECT count(*) FROM hashes")), () -> database.execute("""
                INSERT INTO suspects
                SELECT id_hash FROM hashes WHERE id_hash % ${ranges} = ${range}
                GROUP BY id_hash HAVING count(*) > 1 AND bool_or(billed)
                """));
        database.execute("DROP TABLE hashes");
    }

    private void loadUntilSettled() {
        boolean judged = database.number("SELECT count(*) FROM judged") > 0;
        for (boolean loadedMore = true; loadedMore; ) {
            List<Segment> needed = new ArrayList<>();
            database.query(
                    Database.script("needed-attempts"),
                    row -> needed.addAll(
                            archive.overlapping(Kind.ATTEMPTS, row.getLong(1), Math.min(row.getLong(2), lastMs))));
            loadedMore = load(Kind.ATTEMPTS, needed);
            if (judged) {
                long firstMs = database.number(Database.script("needed-verdicts"));
                loadedMore |= load(Kind.VERDICTS, archive.overlapping(Kind.VERDICTS, firstMs, lastMs));
            }
        }
    }

    /** Gathers the suspects' rows from those of the files that were not read yet, and says whether it found any. */
    private boolean load(Kind kind, List<Segment> segments) {
        Set<Long> loaded = kind == Kind.ATTEMPTS ? attemptsLoaded : verdictsLoaded;
        List<Segment> unread = new ArrayList<>();
        for (Segment segment : segments) {
            if (loaded.add(segment.number())) {
                unread.add(segment);
            }
        }
        if (unread.isEmpty()) {
            return false;
        }
        long before = historyRows();
        String name = kind == Kind.ATTEMPTS ? "attempts" : "verdicts";
        database.set(name, archive.table(kind, unread));
        database.execute(Database.script("load-" + name));
        return historyRows() > before;
    }

    /** Applies the rules to the gathered rows, and returns the number of unmatched verdicts. */
    private long judge() {
        long[] unmatched = new long[1];
        forEachRange(limits.rangesOfHistory(historyRows()), () -> {
            database.execute(Database.script("judge-attempts"));
            if (!verdictsLoaded.isEmpty()) {
                database.execute(Database.script("judge-verdicts"));
                unmatched[0] += database.number(Database.script("unmatched"));
            }
        });
        return unmatched[0];
    }

    private long historyRows() {
        return database.number(
                "SELECT (SELECT count(*) FROM attempt_history) + (SELECT count(*) FROM verdict_history)");
    }

    private void forEachRange(long ranges, Runnable work) {
        database.set("ranges", ranges + "::UBIGINT");
        for (long range = 0; range < ranges; range++) {
            database.set("range", range + "::UBIGINT");
            work.run();
        }
    }
}
