package clickledger.recount;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A Parquet file of what a period bills by source and service day, in that order. A source that it names is there whole. */
public record SourceTable(Path path, long rows) {
    /** Beside the row of the rest. */
    public static final int MAX_ROWS = 200_000;

    /** Clicks with no source have the empty one. The row of the rest has null for both keys. */
    public record Row(
            @Nullable String source,
            @Nullable LocalDate servicePeriod,
            long grossClicks,
            BigInteger grossMicros,
            long voidedClicks,
            BigInteger voidedMicros) {}

    /** Takes the rows of a sum of tables. */
    public interface Merged {
        /** A source is partial if more of it may be in the rest, since a table that has a rest doesn't name it. */
        void add(Row row, boolean isPartial);
    }

    /** Gives the sum of at least one shard's tables. */
    public static void merge(List<Path> tables, Database database, int maxRows, Merged into) {
        database.query(
                folding(database, "(SELECT *, file_index AS part FROM " + Database.parquet(tables) + ")", maxRows),
                row -> into.add(
                        new Row(
                                row.getString(1),
                                row.getObject(2, LocalDate.class),
                                row.getLong(3),
                                row.getBigDecimal(4).toBigIntegerExact(),
                                row.getLong(5),
                                row.getBigDecimal(6).toBigIntegerExact()),
                        row.getBoolean(7)));
    }

    /** From partial sums that all name the same sources. */
    static SourceTable write(Path path, List<Path> sums, Database database, int maxRows) {
        String rows = folding(database, "(SELECT *, 0 AS part FROM " + Database.parquet(sums) + ")", maxRows);
        database.set("file", Database.literal(path));
        database.execute("COPY (SELECT * EXCLUDE (is_partial) FROM (" + rows
                + ") ORDER BY 1 NULLS LAST, 2) TO ${file} (FORMAT parquet, COMPRESSION zstd)");
        return new SourceTable(path, database.number("SELECT count(*) FROM " + Database.parquet(List.of(path))));
    }

    private static String folding(Database database, String parts, int maxRows) {
        database.set("parts", parts);
        database.set("max_rows", maxRows);
        return Database.script("fold-sources");
    }
}
