package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SourceMergeTest {
    private Scratch scratch;
    private Database database;
    private int tables;

    @BeforeEach
    void open(@TempDir Path folder) {
        scratch = new Scratch(folder);
        database = new Database(TestArchive.LIMITS, scratch.resolve("own-spill"));
    }

    @AfterEach
    void close() {
        database.close();
    }

    @Test
    void aDearSourceThatAFullShardDoesNotNameIsListedAsPartial() throws IOException {
        Path full = tableOf("('common', 50), (NULL, 7)");
        Path whole = tableOf("('cheap', 2), ('common', 40), ('dear', 900)");

        assertThat(merge(List.of(full, whole), 2))
                .containsExactly("common 2027-01-05 90 false", "dear 2027-01-05 900 true", "null null 9 false");
    }

    @Test
    void aTableOutOfOrderIsRefused() {
        Path table = tableOf("('b', 1), ('a', 2)");

        assertThatThrownBy(() -> merge(List.of(table), 2)).hasMessageContaining("out of order");
    }

    /** Sources tie, have several days, and sort differently in UTF-8 and UTF-16. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 20, 33, 50, 1000})
    void wholeTablesAddUpToWhatOneShardWouldKeep(int maxRows) throws IOException {
        List<Path> shards = new ArrayList<>();
        for (int shard = 0; shard < 5; shard++) {
            shards.add(table("""
                    SELECT ['', 'a', 'ｱ', '😀'][1 + n %% 4] || repeat('x', n // 4 %% 9) AS source,
                        DATE '2027-01-05' - (n // 36)::INT AS service_period, 1 + hash(n, %1$s) %% 4 AS gross_micros
                    FROM range(108) AS all_rows(n) WHERE hash(%1$s, n) %% 4 = 0 ORDER BY 1, 2
                    """.formatted(maxRows * 5 + shard)));
        }
        SourceTable ofOneShard = SourceTable.write(scratch.resolve("one"), shards, database, maxRows);

        assertThat(merge(shards, maxRows)).isEqualTo(merge(List.of(ofOneShard.path()), Integer.MAX_VALUE));
    }

    /** Their text takes 600 MB, and the merge has no spill. */
    @Test
    void manyFullTablesOfTheLongestSourcesAreAddedUp() throws IOException {
        Path full = table("""
                SELECT repeat('返', 120) || (10000000 + n) AS source, DATE '2027-01-05' AS service_period,
                    1 + n AS gross_micros
                FROM range(%s) AS all_rows(n) ORDER BY 1
                """.formatted(SourceTable.MAX_ROWS));

        assertThat(merge(Collections.nCopies(8, full), 1))
                .containsExactly("返".repeat(120) + "10199999 2027-01-05 1600000 false", "null null 159999200000 false");
    }

    private List<String> merge(List<Path> tables, int maxRows) throws IOException {
        SourceMerge merge = new SourceMerge(scratch);
        for (Path table : tables) {
            merge.add(table);
        }
        List<String> rows = new ArrayList<>();
        merge.finish(
                maxRows,
                (row, isPartial) ->
                        rows.add(row.source() + " " + row.servicePeriod() + " " + row.grossMicros() + " " + isPartial));
        return rows;
    }

    private Path tableOf(String sourcesAndMicros) {
        return table("""
                SELECT source, if(source IS NULL, NULL, DATE '2027-01-05') AS service_period, gross_micros
                FROM (VALUES %s) AS given(source, gross_micros)
                """.formatted(sourcesAndMicros));
    }

    private Path table(String rows) {
        Path file = scratch.resolve("table-" + tables++);
        database.inOrder(() -> database.execute("""
                COPY (SELECT source, service_period, 1 AS gross_clicks, gross_micros::BIGINT AS gross_micros,
                        0 AS voided_clicks, 0 AS voided_micros
                    FROM (%s)) TO %s (FORMAT parquet, COMPRESSION zstd)
                """.formatted(rows, Database.literal(file))));
        return file;
    }
}
