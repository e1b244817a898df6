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
    /** With fewer billed rows than one in so many earlier ones, suspecting them all costs less than a search. */
    private static final int SEARCH_PAYS_RATIO = 20;

    private final Database database;
    private final ProvenArchive archive;
    private final Limits limits;
    private final long endMs;
    private final long fromMs;
    private final long lastMs;
    private final Set<Long> attemptsLoaded = new HashSet<>();
    private final Set<Long> verdictsLoaded = new HashSet<>();

    SliceRecount(Database database, ProvenArchive archive, Limits limits, long endMs, long fromMs, long toMs) {
        this.database = database;
        this.archive = archive;
        this.limits = limits;
        this.endMs = endMs;
        this.fromMs = fromMs;
        this.lastMs = toMs - 1;
    }

    /** The counts leave out the invalid attempts, which need no history. */
    Counts run() {
        List<Segment> recentVerdicts = archive.overlapping(Kind.VERDICTS, fromMs - DAY_MS, lastMs);
        database.set("verdicts", archive.table(Kind.VERDICTS, recentVerdicts));
        database.execute(Database.script("histories"));
        List<Segment> own = archive.overlapping(Kind.ATTEMPTS, fromMs, lastMs);
        findSuspects(own);
        database.execute(Database.script("judged"));
        load(Kind.VERDICTS, recentVerdicts);
        load(Kind.ATTEMPTS, own);
        loadUntilSettled();
        long unmatched = judge();
        return new Counts(
                0,
                database.number("SELECT count(*) FROM corrections WHERE voided = 0"),
                database.number("SELECT count(*) FROM corrections WHERE conflict"),
                unmatched);
    }

    /** Suspects at least every billed id that has another attempt within the horizon, or a recent verdict. */
    private void findSuspects(List<Segment> own) {
        List<Segment> earlier = archive.overlapping(Kind.ATTEMPTS, fromMs - HORIZON_MS, lastMs).stream()
                .filter(segment -> segment.lastStampMs() < fromMs)
                .toList();
        database.execute("CREATE TABLE hashes AS SELECT id_hash, false AS billed FROM recent_verdicts");
        // Before the period's end nearly every attempt is billed to it, so the times aren't worth reading.
        addHashes(own.stream().filter(segment -> segment.lastStampMs() < endMs).toList(), "true");
        addHashes(
                own.stream().filter(segment -> segment.lastStampMs() >= endMs).toList(),
                "is_billed(stamp_ms, event_time_ms)");
        long earlierRows = earlier.stream().mapToLong(Segment::rows).sum();
        if (database.number("SELECT count(*) FROM hashes WHERE billed") * SEARCH_PAYS_RATIO <= earlierRows) {
            database.execute("INSERT INTO suspects SELECT id_hash FROM hashes WHERE billed");
        } else {
            addHashes(earlier, "false");
            forEachRange(
                    limits.rangesOfHashes(database.number("SELECT count(*) FROM hashes")), () -> database.execute("""
                            INSERT INTO suspects
                            SELECT id_hash FROM hashes WHERE id_hash % ${ranges} = ${range}
                            GROUP BY id_hash HAVING count(*) > 1 AND bool_or(billed)
                            """));
        }
        database.execute("DROP TABLE hashes");
    }

    private void addHashes(List<Segment> segments, String billed) {
        database.set("attempts", archive.table(Kind.ATTEMPTS, segments));
        database.set("billed", billed);
        database.execute("INSERT INTO hashes SELECT hash(click_id), ${billed} FROM ${attempts}");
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
        database.set(kind.label(), archive.table(kind, unread));
        database.execute(Database.script("load-" + kind.label()));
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
