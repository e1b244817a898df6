package clickledger.recount.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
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
            Stream<List<String>> credits = IntStream.range(10_000_000, 10_130_000)
                    .mapToObj(Integer::toString)
                    .map(n -> List.of(n, n, n, "5", "goodwill", "0", "", "c" + n, "admin", n + text, n + text));

            new ExportWriter(folder).addTable(0, Table.CREDITS, credits.iterator());

            assertThat(folder.finish()).isPositive();
        }
    }
}
