package clickledger.recount.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.recount.Database;
import clickledger.recount.Limits;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ExportWriterTest {
    @Test
    void manyCreditsWithTheLongestReasonsAreWritten(@TempDir Path parent) throws IOException {
        String text = "返".repeat(1016);
        try (ExportFolder folder = new ExportFolder(parent.resolve("export"), new byte[1], List.of())) {
            Stream<TablePage> credits = IntStream.range(10_000_000, 10_130_000)
                    .mapToObj(Integer::toString)
                    .map(n -> new OneRow(
                            List.of(n, n, n, "5", "goodwill", "0", "", "c" + n, "admin", n + text, n + text)));

            new ExportWriter(folder).addTable(0, Table.CREDITS, credits.iterator());

            assertThat(folder.finish()).isPositive();
        }
    }

    @Test
    void everyTypeIsReadBackWithItsExtremes(@TempDir Path parent) throws IOException {
        List<List<String>> rows = List.of(
                List.of("-9223372036854775808", "-1", "-1", "-" + "9".repeat(38), ""),
                List.of("0", "0", "0", "-1", "a,\"b\"\n"),
                List.of("1", "1", "1", "9223372036854775808", "a,\"b\"\n"),
                List.of("9223372036854775807", "20823", "1799150400123", "9".repeat(38), "返".repeat(99)));
        try (ExportFolder folder = new ExportFolder(parent.resolve("export"), new byte[1], List.of())) {
            new ExportWriter(folder)
                    .addFiles(
                            "ledger/t-",
                            "n BIGINT, d DATE, t TIMESTAMPTZ, m DECIMAL(38,0), s VARCHAR",
                            rows.stream().<TablePage>map(OneRow::new).iterator());
        }

        List<List<String>> read = new ArrayList<>();
        try (Database database = new Database(new Limits(1, 1L << 28, 0), parent)) {
            database.query(
                    "SELECT n, d - DATE '1970-01-01', epoch_ms(t), m::VARCHAR, s FROM "
                            + Database.parquet(List.of(parent.resolve("export/ledger/t-00000.parquet")))
                            + " ORDER BY n",
                    row -> read.add(Arrays.asList(
                            row.getString(1), row.getString(2), row.getString(3), row.getString(4), row.getString(5))));
            assertThat(database.number("SELECT count(*) FROM parquet_schema("
                            + Database.pattern(parent.resolve("export/ledger/t-00000.parquet"))
                            + ") WHERE type IS NOT NULL AND repetition_type = 'REQUIRED'"))
                    .isEqualTo(5);
        }
        assertThat(read).isEqualTo(rows);
    }

    @Test
    void aPageThatFailsLeavesNoFileAndKeepsItsOwnError(@TempDir Path parent) throws IOException {
        try (ExportFolder folder = new ExportFolder(parent.resolve("export"), new byte[1], List.of())) {
            Stream<TablePage> pages = Stream.of("1", "x").map(value -> new OneRow(List.of(value)));

            assertThatThrownBy(() -> new ExportWriter(folder).addFiles("ledger/t-", "n BIGINT", pages.iterator()))
                    .isInstanceOf(NumberFormatException.class);
        }
        assertThat(parent.resolve("export/ledger")).doesNotExist();
    }

    private record OneRow(List<String> values) implements TablePage {
        @Override
        public int rows() {
            return 1;
        }

        @Override
        public long number(int column) {
            return Long.parseLong(values.get(column));
        }

        @Override
        public BigInteger money(int column) {
            return new BigInteger(values.get(column));
        }

        @Override
        public String text(int column) {
            return values.get(column);
        }
    }
}
