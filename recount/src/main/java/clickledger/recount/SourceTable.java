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
            BigInteger voidedMicros) {
        /** With this one's keys. */
        Row plus(Row other) {
            return new Row(
                    source,
                    servicePeriod,
                    grossClicks + other.grossClicks,
                    grossMicros.add(other.grossMicros),
                    voidedClicks + other.voidedClicks,
                    voidedMicros.add(other.voidedMicros));
        }
    }

    /** From partial sums that all name the same sources. */
    static SourceTable write(Path path, List<Path> sums, Database database, int maxRows) {
        database.set("sums", Database.parquet(sums));
        database.set("max_rows", maxRows);
        database.set("file", Database.literal(path));
        database.execute(
                "COPY (\n" + Database.script("fold-sources") + ") TO ${file} (FORMAT parquet, COMPRESSION zstd)");
        return new SourceTable(path, database.number("SELECT count(*) FROM " + Database.parquet(List.of(path))));
    }
}
