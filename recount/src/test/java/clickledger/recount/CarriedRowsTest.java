package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.recount.SegmentFiles.Kind;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CarriedRowsTest {
    private static final int ROWS = 600_000;
    private static final int PASSES = 3;

    @Test
    void rowsThatCannotBeSortedAtOnceAreStillWrittenOnceEachAndInOrder(@TempDir Path folder) {
        try (Scratch scratch = new Scratch(folder);
                Database roomy = new Database(new Limits(1, 1L << 30, 0), folder.resolve("spill"));
                Database cramped = new Database(new Limits(1, 128 << 20, 0), folder.resolve("no spill"))) {
            CarriedRows carried = new CarriedRows(Kind.ATTEMPTS, scratch);
            for (int pass = 0; pass < PASSES; pass++) {
                // Every pass has each thousandth row. The positions thin out, so that equal ranges hold unequal parts.
                roomy.set("pass", pass);
                roomy.execute("CREATE OR REPLACE VIEW old_attempts AS FROM " + Kind.ATTEMPTS.noRows()
                        + """
                         UNION ALL BY NAME
                        SELECT 1 AS batch, range * range AS position, repeat(sha256(range::VARCHAR), 2) AS click_id,
                            lpad(range::VARCHAR, 128, '0') AS source
                        FROM range(%d) WHERE range %% %d = ${pass} OR range %% 1000 = 0
                        """.formatted(ROWS, PASSES));
                carried.add(roomy);
            }

            CarriedRows.File file = carried.write(cramped).orElseThrow();

            assertThat(file.rows()).isEqualTo(ROWS);
            roomy.set("written", Database.parquet(List.of(file.path())));
            assertThat(roomy.number("""
                            SELECT count(*) FROM ${written}
                            WHERE position = file_row_number * file_row_number
                                AND click_id = repeat(sha256(file_row_number::VARCHAR), 2)
                                AND source::BIGINT = file_row_number
                            """)).isEqualTo(ROWS);
        }
    }
}
