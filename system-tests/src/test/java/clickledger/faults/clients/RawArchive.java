package clickledger.faults.clients;

import clickledger.faults.history.Aftermath.ShardExtent;
import clickledger.faults.history.Figures;
import clickledger.faults.history.ModelCalendar;
import clickledger.faults.history.SeenRow;
import clickledger.faults.history.SentItem;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A copy of the archive, read with stock DuckDB by the columns that {@code docs/internals/archive.md} gives. */
final class RawArchive implements AutoCloseable {
    private static final String RECORDED = "starts_with(click_id, '" + Workload.ID_PREFIX + "')";

    /**
     * The load generator's rows are too many for the checks' own recount. Its runs are shorter than the horizon, so an
     * id's first valid attempt is its click, and a void holds unless its key was also retracted.
     */
    private static String billableSql(int part, int parts, long endMs, long cutMs) {
        return """
            WITH clicks AS (
                SELECT click_id, arg_min(event_time_ms, position) AS event_ms, arg_min(cost_micros, position) AS cost
                FROM attempts
                WHERE NOT %1$s AND hash(click_id) %% %5$d = %2$d AND stamp_ms < %4$d
                  AND event_time_ms BETWEEN stamp_ms - 86400000 AND stamp_ms + 300000
                GROUP BY click_id),
            voids AS (
                SELECT DISTINCT click_id FROM verdicts WHERE hash(click_id) %% %5$d = %2$d AND stamp_ms < %4$d
                GROUP BY click_id, verdict_id HAVING bool_and(action = 'void'))
            SELECT count(*) - count(voids.click_id), count(voids.click_id),
                   coalesce(sum(cost) FILTER (voids.click_id IS NULL), 0)::BIGINT
            FROM clicks LEFT JOIN voids ON clicks.click_id = voids.click_id WHERE event_ms < %3$d""".formatted(RECORDED, part, endMs, cutMs, parts);
    }

    private interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private final Connection database = DriverManager.getConnection("jdbc:duckdb:;async_threads=0;threads=1");

    RawArchive(Path folder) throws SQLException {
        try (Statement statement = database.createStatement()) {
            statement.execute("SET temp_directory = '" + folder.resolve("spill") + "'");
            for (String kind : List.of("attempts", "verdicts")) {
                statement.execute("""
                        CREATE VIEW %s AS SELECT *, regexp_extract(filename, 'click-(\\d+)/[^/]*$', 1)::INT AS shard
                        FROM read_parquet('%s/*/%s-*.parquet', filename = true)""".formatted(kind, folder, kind));
            }
        }
    }

    /** It counts positions from the first that the shard stored itself. */
    ShardExtent extent(int shard, long firstPosition, long cutPosition) throws SQLException {
        String sql = """
                SELECT count(*), count(DISTINCT position), coalesce(max(position) + 1 - %d, 0)
                FROM (SELECT shard, position FROM attempts UNION ALL SELECT shard, position FROM verdicts)
                WHERE shard = %d AND position < %d""".formatted(firstPosition, shard, cutPosition);
        return query(
                        sql,
                        row -> new ShardExtent(
                                shard, row.getLong(1), row.getLong(2), row.getLong(3), cutPosition - firstPosition))
                .getFirst();
    }

    List<SeenRow> recordedRows() throws SQLException {
        List<SeenRow> rows = query(
                "SELECT shard, position, stamp_ms, source, click_id, advertiser_id, ad_id, event_time_ms, cost_micros"
                        + " FROM attempts WHERE " + RECORDED,
                row -> row(
                        row,
                        new SentItem.Click(
                                row.getString(5), row.getLong(6), row.getLong(7), row.getLong(8), row.getLong(9))));
        rows.addAll(query(
                "SELECT shard, position, stamp_ms, reason, click_id, verdict_id, action = 'retract', event_time_ms,"
                        + " advertiser_id FROM verdicts WHERE " + RECORDED,
                row -> row(
                        row,
                        new SentItem.Verdict(
                                row.getString(5), row.getString(6), row.getBoolean(7), (Long) row.getObject(8), (Long)
                                        row.getObject(9)))));
        rows.sort(Comparator.comparingInt(SeenRow::shard).thenComparingLong(SeenRow::position));
        return rows;
    }

    /** All that was billable at the period's cut, less all that was at the cut before. */
    Figures billedToOthers(ModelCalendar billing, LocalDate period) throws SQLException {
        return billableToOthers(billing, period)
                .plus(billableToOthers(billing, period.minusDays(1)).negated());
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }

    private Figures billableToOthers(ModelCalendar billing, LocalDate period) throws SQLException {
        long cutMs = billing.cutMs(period);
        Figures sum = Figures.ZERO;
        // In parts, for the memory's sake. They are not the shards, since a hand-over leaves an id's rows in two.
        int parts = query("SELECT count(DISTINCT shard) FROM attempts", row -> row.getInt(1))
                .getFirst();
        for (int part = 0; part < parts; part++) {
            String sql = billableSql(part, parts, cutMs - billing.graceMs(), cutMs);
            sum = sum.plus(query(sql, row -> new Figures(row.getLong(1), row.getLong(2), row.getLong(3)))
                    .getFirst());
        }
        return sum;
    }

    private static SeenRow row(ResultSet row, SentItem item) throws SQLException {
        return new SeenRow(row.getInt(1), row.getLong(2), row.getLong(3), row.getString(4), item);
    }

    private <T> List<T> query(String sql, RowReader<T> reader) throws SQLException {
        try (Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            List<T> read = new ArrayList<>();
            while (rows.next()) {
                read.add(reader.read(rows));
            }
            return read;
        }
    }
}
