package clickledger.recount;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Makes or checks the {@link SourceTable} of one recount. It sums every source as the recount advances. If there are too many for that, it picks
 * the largest from a sample at the end, and sums those in one more scan. So any number of sources takes bounded room.
 */
public final class SourceSums implements AutoCloseable {
    /** For each row of the table, it keeps so many sums or samples so many changes. */
    private static final int CANDIDATES_A_ROW = 5;

    private static final int BYTES_A_ROW = 64;

    private final PeriodRecount recount;
    private final ServiceDays days;
    private final Limits limits;
    private final Scratch scratch;
    private final int maxRows;
    private final SavedRows sums;
    private boolean hasAll = true;
    private int drafts;

    public SourceSums(PeriodRecount recount, ServiceDays days, Limits limits, Path scratchParent, int maxRows) {
        this.recount = recount;
        this.days = days;
        this.limits = limits;
        this.maxRows = maxRows;
        this.scratch = new Scratch(scratchParent);
        this.sums = draft();
    }

    /** Call it before the recount advances, if the table is to be written. */
    public void follow() {
        recount.showChangesTo(this::add, () -> hasAll = false);
    }

    /** Call it at the end. Empty if the shard bills nothing. The file lasts until this is closed. */
    public Optional<SourceTable> write() {
        for (int rows = maxRows; ; ) {
            try {
                return fold(hasAll ? sums.files() : sumLargest(rows));
            } catch (Database.OutOfRoomException e) {
                if (rows == 0) {
                    throw e;
                }
                rows = hasAll ? rows : rows / 4;
                hasAll = false;
            }
        }
    }

    /** Whether the recount gives exactly the rows of a table, whichever sources that names. */
    public boolean agreesWith(Optional<Path> table) {
        List<Path> given = table.stream().toList();
        boolean hasRest = !given.isEmpty() && count("FROM " + Database.parquet(given) + " WHERE source IS NULL") > 0;
        List<Path> all = new ArrayList<>(given);
        all.addAll(sum(hasRest ? isAmong(Database.parquet(given)) : "true"));
        return all.isEmpty() || count("""
                FROM (SELECT *, if(file_index < %s, -1, 1) AS sign FROM %s) SELECT 1 GROUP BY source, service_period
                HAVING count(*) FILTER (sign < 0) > 1
                    OR count(gross_clicks + gross_micros + voided_clicks + voided_micros) < count(*)
                    OR sum(sign * gross_clicks) <> 0 OR sum(sign * gross_micros::HUGEINT) <> 0
                    OR sum(sign * voided_clicks) <> 0 OR sum(sign * voided_micros::HUGEINT) <> 0
                """.formatted(given.size(), Database.parquet(all))) == 0;
    }

    private void add(Database database) {
        if (!hasAll) {
            return;
        }
        try {
            database.withoutSpilling(() -> defineSums(database, "true"));
            hasAll = database.number("SELECT count(*) FROM source_sums") <= (long) CANDIDATES_A_ROW * maxRows;
            if (hasAll) {
                sums.add(database, Long.MAX_VALUE);
                hasAll = sums.isWhole();
            }
            database.execute("DROP TABLE source_sums");
        } catch (Database.OutOfRoomException _) {
            hasAll = false;
        }
    }

    /** An attempt and its correction are sampled together, so a storm of duplicates weighs nothing. */
    private List<Path> sumLargest(int rows) {
        long changes = recount.partitions().values().stream()
                .mapToLong(sum -> Math.abs(sum.clicks()) + 2 * Math.abs(sum.voided()))
                .sum();
        long step = 1 + changes / (1 + (long) CANDIDATES_A_ROW * rows);
        SavedRows sampled = draft();
        recount.withChanges(database -> {
            database.set("step", step);
            database.execute("""
                    CREATE OR REPLACE TABLE source_sums AS
                    SELECT coalesce(source, '') AS source, sum(if(voided = 0, cost_micros, abs(cost_micros)))::DOUBLE AS money
                    FROM changes WHERE hash(ad_id, event_time_ms) % ${step} = 0 GROUP BY 1""");
            sampled.add(database, Long.MAX_VALUE);
        });
        List<Path> files = sampled.files();
        return sum(
                files.isEmpty()
                        ? "false"
                        : isAmong("(SELECT source FROM " + Database.parquet(files)
                                + " GROUP BY source ORDER BY sum(money::HUGEINT) DESC, source LIMIT " + rows + ")"));
    }

    private static String isAmong(String table) {
        return "source IN (SELECT source FROM " + table + " WHERE source IS NOT NULL)";
    }

    private List<Path> sum(String isNamed) {
        SavedRows found = draft();
        recount.withChanges(database -> {
            defineSums(database, isNamed);
            found.add(database, Long.MAX_VALUE);
        });
        if (!found.isWhole()) {
            throw new IllegalStateException("the disk has no room for the sums by source");
        }
        return found.files();
    }

    private void defineSums(Database database, String isNamed) {
        database.set("is_named", isNamed);
        database.set("service_period", days.dayOf("event_time_ms"));
        database.execute("CREATE OR REPLACE TABLE source_sums AS\n" + Database.script("sum-sources"));
    }

    private Optional<SourceTable> fold(List<Path> files) {
        if (files.isEmpty()) {
            return Optional.empty();
        }
        try (Database database = open()) {
            return Optional.of(SourceTable.write(scratch.resolve("table"), files, database, maxRows))
                    .filter(table -> table.rows() > 0);
        }
    }

    private long count(String rows) {
        try (Database database = open()) {
            return database.number("SELECT count(*) FROM (" + rows + ")");
        }
    }

    private SavedRows draft() {
        return new SavedRows(scratch.resolve("sums-" + drafts++), "source_sums", BYTES_A_ROW);
    }

    private Database open() {
        return new Database(
                limits.forRows(recount.rowsAtHand()).withFreeDisk(scratch.freeBytes()), scratch.resolve("spill"));
    }

    @Override
    public void close() {
        scratch.close();
    }
}
