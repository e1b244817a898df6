package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageReaderTest {
    @Test
    void readsThePagesThatTheWriterCompressesItself(@TempDir Path folder) {
        SplittableRandom random = new SplittableRandom(1);
        List<String> ids = Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
                .limit(1000)
                .toList();
        List<Row> log =
                ids.stream().<Row>map(id -> new Row.Attempt(5, id, 1, 1, 5, 1)).toList();
        String name = StoredArchive.write(log, folder, log::size)
                .getFirst()
                .attempts()
                .name();

        try (PageReader reader = new PageReader(name, folder.resolve(name))) {
            for (int row = 0; row < ids.size(); row += 7) {
                assertThat(reader.value("click_id", row)).isEqualTo(ids.get(row));
            }
        }
    }
}
