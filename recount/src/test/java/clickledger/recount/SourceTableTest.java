package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceTableTest {
    @TempDir
    Path folder;

    @Test
    void aDearSourceThatAFullShardDoesNotNameIsListedAsPartial() {
        try (Database database = new Database(TestArchive.LIMITS, folder.resolve("spill"))) {
            List<Path> tables = List.of(
                    table(database, "full", "('common', 50), (NULL, 7)"),
                    table(database, "whole", "('common', 40), ('dear', 900), ('cheap', 2)"));
            List<String> rows = new ArrayList<>();

            SourceTable.merge(
                    tables,
                    database,
                    2,
                    (row, isPartial) -> rows.add(row.source() + " " + row.grossMicros() + " " + isPartial));

            assertThat(rows).containsExactly("common 90 false", "dear 900 true", "null 9 false");
        }
    }

    private Path table(Database database, String name, String sourcesAndMicros) {
        Path file = folder.resolve(name);
        database.execute("""
                COPY (SELECT source, if(source IS NULL, NULL, DATE '2027-01-05') AS service_period,
                        1 AS gross_clicks, gross_micros, 0 AS voided_clicks, 0 AS voided_micros
                    FROM (VALUES %s) AS given(source, gross_micros)) TO %s (FORMAT parquet)
                """.formatted(sourcesAndMicros, Database.literal(file)));
        return file;
    }
}
