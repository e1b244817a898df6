package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;

import clickledger.recount.SegmentFiles.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the duplicates, voids and reinstatements that one slice of stamps bills to the period, for one range of ids,
 * and leaves them in the table {@code corrections}. It reads older rows only where a row that it has already found points to them.
 */
final class SliceRecount {
    /** Each range scans all gathered rows, unless they are sorted so that it can skip those of the others. */
    private static final int MAX_RANGES_UNSORTED = 4;

    private final Database database;
    private final ProvenArchive archive;
    private final OldRowSource old;
    private final Limits limits;
    private final HashSlice ids;
    private final long endMs;
    private final long fromMs;
    private final long lastMs;
    private final Set<SegmentFiles> attemptsLoaded = new LinkedHashSet<>();
    private final Set<SegmentFiles> verdictsLoaded = new LinkedHashSet<>();
    private int batches;

    SliceRecount(
            Database database,
            ProvenArchive archive,
            OldRowSource old,
            Limits limits,
            HashSlice ids,
            long endMs,
            long fromMs,
            long toMs) {
        this.ids = ids;
        this.database = database;
        this.archive = archive;
        this.old = old;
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
        ids.select(database);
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
        boolean judged = database.number("SELECT count(*) FROM judged") > 0;
        if (judged) {
            load(Kind.VERDICTS, recentVerdicts());
        }
        load(Kind.ATTEMPTS, archive.overlapping(Kind.ATTEMPTS, fromMs, lastMs));
        loadUntilSettled(judged);
        if (database.number("SELECT count(*) FROM verdict_history WHERE is_thinned") > 0) {
            reloadDelicateIds();
        }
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

    private void loadUntilSettled(boolean judged) {
        for (boolean loadedMore = true; loadedMore; ) {
            database.set("followed", "attempt_history");
            loadedMore = loadNeeded(
                    Kind.ATTEMPTS,
                    Database.script("needed-repeats") + "UNION ALL\n" + Database.script("needed-attempts"));
            if (judged) {
                loadedMore |= loadNeeded(Kind.VERDICTS, Database.script("needed-verdicts"));
                loadedMore = loadedMore || loadNeeded(Kind.ATTEMPTS, Database.script("needed-neighbours"));
            }
        }
    }

    private void reloadDelicateIds() {
        database.execute(Database.script("delicate-ids"));
        if (database.number("SELECT count(*) FROM delicate") > 0) {
            database.set("of_ids", "delicate");
            database.set("thinned", false);
            database.set("verdicts", withOld(Kind.VERDICTS, verdictsLoaded));
            database.execute(Database.script("load-verdicts"));
        }
    }

    /** Gathers what a query gives as ids and ranges of stamps, and says whether it found any row. */
    private boolean loadNeeded(Kind kind, String needs) {
        defineNeeds(needs);
        Set<SegmentFiles> whole = new LinkedHashSet<>();
        database.set("whole_from_ms", old.wholeFromMs());
        database.query(
                """
                SELECT min(from_ms), max(last_ms)
                FROM (SELECT greatest(first_ms, ${whole_from_ms}) AS from_ms, last_ms FROM needs)
                GROUP BY from_ms // 3600000
                """, row -> whole.addAll(archive.overlapping(kind, row.getLong(1), Math.min(row.getLong(2), lastMs))));
        boolean foundOld = loadOld(kind);
        return load(kind, whole) || foundOld;
    }

    private boolean loadOld(Kind kind) {
        int firstBatch = ++batches;
        if (!old.fetch(kind, firstBatch)) {
            return false;
        }
        // A chain of retries takes a step for each day, so it is followed without a look at the other rows.
        for (boolean found = kind == Kind.ATTEMPTS; found; found = old.fetch(kind, ++batches)) {
            database.set(
                    "followed",
                    "(SELECT *, hash_of(click_id) AS id_hash FROM old_attempts WHERE batch = " + batches + ")");
            defineNeeds(Database.script("needed-repeats"));
        }
        gather(kind, "(FROM old_" + kind.label() + " WHERE batch >= " + firstBatch + ")");
        return true;
    }

    private void defineNeeds(String query) {
        database.execute("CREATE OR REPLACE VIEW needs AS\n" + query);
    }

    /** Gathers the suspects' rows from those of the files that were not read yet, and says whether it found any. */
    private boolean load(Kind kind, Collection<SegmentFiles> segments) {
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
        long before = historyRows(kind);
        gather(kind, archive.table(kind, unread));
        return historyRows(kind) > before;
    }

    private void gather(Kind kind, String newRows) {
        if (kind == Kind.VERDICTS) {
            database.set("verdicts", newRows);
            database.execute(Database.script("load-verdicts"));
        } else if (ids.isNarrow()) {
            // One id may have more attempts than fit anywhere, so they stay in their files.
            database.set("attempts", withOld(kind, attemptsLoaded));
            database.execute("CREATE OR REPLACE VIEW attempt_history AS " + Database.script("load-attempts"));
        } else {
            database.set("attempts", newRows);
            database.execute("INSERT INTO attempt_history " + Database.script("load-attempts"));
        }
    }

    private String withOld(Kind kind, Collection<SegmentFiles> segments) {
        return "(FROM " + archive.table(kind, segments) + " UNION ALL BY NAME FROM old_" + kind.label() + ")";
    }

    /** Applies the rules to the gathered rows. */
    private void judge() {
        long ranges =
                ids.isNarrow() ? 1 : limits.rangesOfHistory(historyRows(Kind.ATTEMPTS) + historyRows(Kind.VERDICTS));
        if (ranges > MAX_RANGES_UNSORTED) {
            database.execute("""
                    CREATE OR REPLACE TABLE attempt_history AS FROM attempt_history ORDER BY id_hash;
                    CREATE OR REPLACE TABLE verdict_history AS FROM verdict_history ORDER BY id_hash;
                    """);
        }
        for (HashSlice range : ids.split(ranges)) {
            range.select(database);
            linkBackfilled();
            database.execute(Database.script("judge-attempts"));
            if (database.number("SELECT count(*) FROM verdict_history") > 0) {
                database.execute(Database.script("name-clicks"));
                database.execute(Database.script("judge-verdicts"));
            }
        }
    }

    /** Leaves each repeat with its click. Every round halves the chains, which one id's duplicates can make millions long. */
    private void linkBackfilled() {
        database.execute(Database.script("link-backfilled"));
        while (database.number("SELECT count(*) FROM repeats WHERE earlier_run IN (SELECT run FROM repeats)") > 0) {
            database.execute("""
                    CREATE OR REPLACE TABLE repeats AS
                    SELECT a.run, coalesce(e.earlier_run, a.earlier_run) AS earlier_run
                    FROM repeats a LEFT JOIN repeats e ON a.earlier_run = e.run
                    """);
        }
    }

    private long historyRows(Kind kind) {
        return database.number(
                "SELECT count(*) FROM " + (kind == Kind.ATTEMPTS ? "attempt_history" : "verdict_history"));
    }
}
