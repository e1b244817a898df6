package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.Scratch;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/** Compares a recount with the invoice lines and the ledger's entries, for each ad and service day. */
final class LineCheck {
    private static final String KEY = "advertiser_id, ad_id";
    private static final String FIGURES = "clicks, voided, cost_micros";

    private final Export export;
    private final Scratch scratch;
    private final List<Path> recounted = new ArrayList<>();

    /** Chosen after the export was made, so that no entries can be made to fit the weights. */
    private final long[] secrets = new SecureRandom().longs(3, 1, 1 << 30).toArray();

    LineCheck(Export export, Scratch scratch) {
        this.export = export;
        this.scratch = scratch;
    }

    /** Sums the view {@code changes}. */
    void addRecounted(Database database) {
        database.inParts(KEY, () -> {
            Path file = scratch.resolve("lines-" + recounted.size());
            database.set("file", Database.literal(file));
            // Parquet has no 128-bit integers, and would store them as floating point.
            database.execute("""
                    COPY (
                        SELECT advertiser_id, ad_id, service_period, sum(clicks)::BIGINT AS clicks, sum(voided)::BIGINT AS voided,
                            sum(cost_micros)::DECIMAL(38, 0) AS cost_micros, sum(weighted)::DECIMAL(38, 0) AS weighted
                        FROM %s WHERE ${in_part} GROUP BY ALL)
                    TO ${file} (FORMAT parquet)""".formatted(weighted("changes", "HUGEINT")));
            recounted.add(file);
        });
    }

    /** Call it once every click shard is added. */
    void compare(Database database) {
        String entries = weighted(
                "(SELECT advertiser_id, ad_id, window_start_ms AS event_time_ms, clicks_delta AS clicks, voided_delta AS voided,"
                        + " cost_delta_micros AS cost_micros FROM ${entries})",
                "DECIMAL(38, 0)");
        database.set("entries", export.table(Table.ENTRIES));
        database.execute("CREATE VIEW weighted_entries AS FROM " + entries);
        database.set(
                "recounted", recounted.isEmpty() ? "(FROM weighted_entries LIMIT 0)" : Database.parquet(recounted));
        compare(database, Table.LINES, export.table(Table.LINES), FIGURES);
        compare(database, Table.ENTRIES, "weighted_entries", FIGURES + ", weighted");
    }

    private static void compare(Database database, Table table, String given, String figures) {
        database.set("given", given);
        database.set("figures", figures);
        database.inParts(
                KEY,
                () -> database.query(Database.script("audit-lines"), row -> {
                    throw new BrokenArchiveException(
                            "ledger-*/" + table.label() + "-*.parquet",
                            "differs from a fresh recount for advertiser " + row.getLong(1) + ", ad " + row.getLong(2)
                                    + " on " + row.getString(3));
                }));
    }

    /**
     * SQL for the rows with their service days, and a figure whose sum differs if another is in the wrong minute.
     *
     * @param wideType the costs' own, if that has 128 bits: a cast would take longer than all the rest
     */
    private String weighted(String rows, String wideType) {
        return """
                (SELECT advertiser_id, ad_id, %s AS service_period, clicks, voided, cost_micros,
                    (cost_micros + %s * clicks + %s * voided)::%s * (hash(event_time_ms // 60000 + %s) >> 24)::BIGINT AS weighted
                FROM %s)""".formatted(
                export.seal().serviceDays().dayOf("event_time_ms"), secrets[0], secrets[1], wideType, secrets[2], rows);
    }
}
