package clickledger.recount;

import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Reads the conflicts and unmatched verdicts that {@link PeriodRecount#moveFindings} left, in the order of the log. */
public record Findings(Path folder) {
    /** A duplicate, beside the fields of the click that it repeats. */
    public record Conflict(
            long position,
            long stampMs,
            String clickId,
            long advertiserId,
            long adId,
            long costMicros,
            long clickAdvertiserId,
            long clickAdId,
            long clickCostMicros) {}

    /** A verdict whose day of waiting ended in vain. */
    public record Unmatched(long position, long stampMs, String clickId, String verdictId, boolean isVoid) {}

    private interface Reader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private static final Limits LIMITS = new Limits(1, 128 << 20, 0);

    public long sizeBytes() {
        return SavedRows.sizeBytes(folder);
    }

    public List<Conflict> conflicts(long fromPosition, int limit) {
        return page(
                "verdict_id IS NULL",
                fromPosition,
                limit,
                row -> new Conflict(
                        row.getLong("position"),
                        row.getLong("stamp_ms"),
                        row.getString("click_id"),
                        row.getLong("advertiser_id"),
                        row.getLong("ad_id"),
                        row.getLong("cost_micros"),
                        row.getLong("click_advertiser_id"),
                        row.getLong("click_ad_id"),
                        row.getLong("click_cost_micros")));
    }

    public List<Unmatched> unmatched(long fromPosition, int limit) {
        return page(
                "verdict_id IS NOT NULL",
                fromPosition,
                limit,
                row -> new Unmatched(
                        row.getLong("position"),
                        row.getLong("stamp_ms"),
                        row.getString("click_id"),
                        row.getString("verdict_id"),
                        row.getBoolean("is_void")));
    }

    private <T> List<T> page(String kind, long fromPosition, int limit, Reader<T> reader) {
        List<T> page = new ArrayList<>();
        List<Path> files = SavedRows.filesIn(folder);
        if (files.isEmpty()) {
            return page;
        }
        try (Database database = new Database(LIMITS, folder.resolveSibling("spill"))) {
            database.set("findings", Database.parquet(files));
            database.query(
                    "FROM ${findings} WHERE " + kind + " AND position >= " + fromPosition + " ORDER BY position LIMIT "
                            + limit,
                    row -> page.add(reader.read(row)));
        }
        return page;
    }
}
