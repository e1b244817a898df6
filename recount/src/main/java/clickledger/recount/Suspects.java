package clickledger.recount;

import static clickledger.recount.PeriodBorders.HORIZON_MS;

import clickledger.recount.SegmentFiles.Kind;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fills the table {@code suspects} with the hash of every billed attempt whose id has an earlier attempt within the
 * horizon or a recent verdict, and with a few others.
 */
record Suspects(Database database, ProvenArchive archive, Limits limits, long periodEndMs) {
    /** With fewer billed rows than one in so many earlier ones, suspecting them all costs less than a search. */
    private static final int SEARCH_PAYS_RATIO = 20;

    private static final String BILLED = "is_billed(stamp_ms, event_time_ms)";

    void find(long fromMs, long lastMs) {
        List<SegmentFiles> horizon = archive.overlapping(Kind.ATTEMPTS, fromMs - HORIZON_MS, lastMs);
        List<SegmentFiles> earlier = endingBetween(horizon, Long.MIN_VALUE, fromMs);
        // Before the period's end nearly every attempt is billed to it, so the times aren't worth reading.
        List<SegmentFiles> day = endingBetween(horizon, fromMs, periodEndMs);
        List<SegmentFiles> grace = endingBetween(horizon, Math.max(fromMs, periodEndMs), Long.MAX_VALUE);
        HashSlice.split(1).getFirst().select(database);
        if (day.isEmpty()
                && database.number("SELECT count(*) FROM " + hashes(grace, BILLED)) * SEARCH_PAYS_RATIO
                        <= rows(earlier)) {
            database.execute("INSERT INTO suspects SELECT DISTINCT * FROM " + hashes(grace, BILLED));
            return;
        }
        long rows = rows(horizon) + database.number("SELECT count(*) FROM recent_verdicts");
        long ranges = limits.rangesOfHashes(rows);
        database.execute("CREATE TABLE repeats (id_hashes BIGINT[])");
        for (HashSlice range : HashSlice.split(ranges)) {
            range.select(database);
            try (SeenHashes seen = new SeenHashes(rows / ranges);
                    Database.Column repeats = database.appendTo("repeats")) {
                Consumer<long[]> note = seen::addAll;
                Consumer<long[]> check = hashes -> repeats.append(seen.addAll(hashes));
                // Of two billed attempts either may come second; everything else must come before both.
                database.stream("SELECT id_hash FROM recent_verdicts WHERE ${in_range}", note);
                database.stream("FROM " + hashes(earlier, "true"), note);
                database.stream("FROM " + hashes(grace, "NOT " + BILLED), note);
                database.stream("FROM " + hashes(day, "true"), check);
                database.stream("FROM " + hashes(grace, BILLED), check);
            }
        }
        database.execute("INSERT INTO suspects SELECT DISTINCT unnest(id_hashes) FROM repeats; DROP TABLE repeats");
    }

    /** SQL for the hashes in the selected range, good until the next call. */
    private String hashes(List<SegmentFiles> segments, String filter) {
        database.set("attempts", archive.table(Kind.ATTEMPTS, segments));
        return "(FROM (SELECT hash_of(click_id) AS id_hash FROM ${attempts} WHERE " + filter + ") WHERE ${in_range})";
    }

    private static List<SegmentFiles> endingBetween(List<SegmentFiles> segments, long fromMs, long toMs) {
        return segments.stream()
                .filter(segment -> segment.lastStampMs() >= fromMs && segment.lastStampMs() < toMs)
                .toList();
    }

    private static long rows(List<SegmentFiles> segments) {
        return segments.stream().mapToLong(SegmentFiles::rows).sum();
    }
}
