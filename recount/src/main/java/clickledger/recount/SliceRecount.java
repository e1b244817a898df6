package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;

import clickledger.recount.SegmentFiles.Kind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the duplicates, voids and reinstatements that one slice of stamps bills to the period, for one range of ids,
 * and leaves them in the table {@code corrections}. It reads older files only where a row that it has already found points to them.
 */
final class SliceRecount {
    /** Each range scans all gathered rows, unless they are sorted so that it can skip those of the others. */
    private static final int MAX_RANGES_UNSORTED = 4;

    private final Database database;
    private final ProvenArchive archive;
    private final Limits limits;
    private final HashSlice ids;
    private final long endMs;
    private final long fromMs;
    private final long lastMs;
    private final Set<SegmentFiles> attemptsLoaded = new LinkedHashSet<>();
    private final Set<SegmentFiles> verdictsLoaded = new LinkedHashSet<>();

    SliceRecount(
            Database database,
            ProvenArchive archive,
            Limits limits,
            HashSlice ids,
            long endMs,
            long fromMs,
            long toMs) {
        this.ids = ids;
        this.database = database;
        this.archive = archive;
        this.limits = limits;
        this.endMs = endMs;
        this.fromMs = fromMs;
        this.lastMs = toMs - 1;
    }

    /** The first step. Returns how many ids may differ from one plain click. */
    long findSuspects() {
        String verdicts = archive.table(Kind.VERDICTS, recentVerdicts());
        database.set("verdicts", "(FROM " + verdicts + " WHERE " + ids.test("hash_of(click_id)") + ")");
        database.execute(Database.script("histories"));
        new Suspects(database, archive, limits, endMs).find(ids, fromMs, lastMs);
        database.set("attempts", archive.table(Kind.ATTEMPTS, archive.overlapping(Kind.ATTEMPTS, fromMs, lastMs)));
        database.execute(Database.script("judged"));
        return database.number("SELECT count(*) FROM suspects");
    }

    /** The second step. The counts leave out the invalid attempts, which need no history. */
    Counts judgeSuspects() {
        if (ids.isNarrow()) {
            database.execute("ALTER TABLE attempt_history RENAME TO none; CREATE VIEW attempt_history AS FROM none");
        }
        database.set("of_ids", "judged");
        database.set("thinned", true);
        load(Kind.VERDICTS, recentVerdicts());
        load(Kind.ATTEMPTS, archive.overlapping(Kind.ATTEMPTS, fromMs, lastMs));
        loadUntilSettled();
        reloadDelicateIds();
        judge();
        if (!ids.isNarrow()) {
            // What follows needs the room.
            database.execute("DROP TABLE attempt_history; DROP TABLE verdict_history; DROP TABLE suspects");
        }
        return new Counts(
                0,
                database.number("SELECT count(*) FROM corrections WHERE voided = 0"),
                database.number("SELECT count(*) FROM findings WHERE verdict_id IS NULL"),
                database.number("SELECT count(verdict_id) FROM findings"));
    }

    private List<SegmentFiles> recentVerdicts() {
        return archive.overlapping(Kind.VERDICTS, fromMs - DAY_MS, lastMs);
    }

    private void loadUntilSettled() {
        boolean judged = database.number("SELECT count(*) FROM judged") > 0;
        for (boolean loadedMore = true; loadedMore; ) {
            loadedMore = loadAttempts("needed-attempts");
            if (judged) {
                long firstMs = database.number(Database.script("needed-verdicts"));
                loadedMore |= load(Kind.VERDICTS, archive.overlapping(Kind.VERDICTS, firstMs, lastMs));
                loadedMore = loadedMore || loadAttempts("needed-neighbours");
            }
        }
    }

    private void reloadDelicateIds() {
        database.execute(Database.script("delicate-ids"));
        if (database.number("SELECT count(*) FROM delicate") > 0) {
            database.set("of_ids", "delicate");
            database.set("thinned", false);
            database.set("verdicts", archive.table(Kind.VERDICTS, verdictsLoaded));
            database.execute(Database.script("load-verdicts"));
        }
    }

    /** Gathers from the ranges of stamps that the script gives. */
    private boolean loadAttempts(String script) {
        List<SegmentFiles> needed = new ArrayList<>();
        database.query(
                Database.script(script),
                row -> needed.addAll(
                        archive.overlapping(Kind.ATTEMPTS, row.getLong(1), Math.min(row.getLong(2), lastMs))));
        return load(Kind.ATTEMPTS, needed);
    }

    /** Gathers the suspects' rows from those of the files that were not read yet, and says whether it found any. */
    private boolean load(Kind kind, List<SegmentFiles> segments) {
        Set<SegmentFiles> loaded = kind == Kind.ATTEMPTS ? attemptsLoaded : verdictsLoaded;
        List<SegmentFiles> unread = new ArrayList<>();
        for (SegmentFiles segment : segments) {
            if (loaded.add(segment)) {
                unread.add(segment);
            }
        }
        if (unread.isEmpty()) {
            return false;
        }
        long before = historyRows();
        if (kind == Kind.VERDICTS) {
            database.set("verdicts", archive.table(kind, unread));
            database.execute(Database.script("load-verdicts"));
        } else if (ids.isNarrow()) {
            // One id may have more attempts than fit anywhere, so they stay in their files.
            database.set("attempts", archive.table(kind, loaded));
            database.execute("CREATE OR REPLACE VIEW attempt_history AS " + Database.script("load-attempts"));
        } else {
            database.set("attempts", archive.table(kind, unread));
            database.execute("INSERT INTO attempt_history " + Database.script("load-attempts"));
        }
        return historyRows() > before;
    }

    /** Applies the rules to the gathered rows. */
    private void judge() {
        long ranges = ids.isNarrow() ? 1 : limits.rangesOfHistory(historyRows());
        if (ranges > MAX_RANGES_UNSORTED) {
            database.execute("""
                    CREATE OR REPLACE TABLE attempt_history AS FROM attempt_history ORDER BY id_hash;
                    CREATE OR REPLACE TABLE verdict_history AS FROM verdict_history ORDER BY id_hash;
                    """);
        }
        for (HashSlice range : ids.split(ranges)) {
            range.select(database);
            database.execute(Database.script("judge-attempts"));
            if (!verdictsLoaded.isEmpty()) {
                database.execute(Database.script("name-clicks"));
                database.execute(Database.script("judge-verdicts"));
            }
        }
    }

    private long historyRows() {
        return database.number(
                "SELECT (SELECT count(*) FROM attempt_history) + (SELECT count(*) FROM verdict_history)");
    }
}
