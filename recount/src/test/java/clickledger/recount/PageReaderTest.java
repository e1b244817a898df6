package clickledger.recount;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageReaderTest {
    @Test
    void readsIdsThroughTheirDictionariesAndNoticesDamageThere(@TempDir Path folder) throws IOException {
        long[] ads = new SplittableRandom(1).longs(5000, 1, Long.MAX_VALUE).toArray();
        List<LogRow> log = IntStream.range(0, 140_000)
                .<LogRow>mapToObj(row -> new LogRow.Attempt(5, "c" + row, ads[row % 700], ads[row % ads.length], 5, 1))
                .toList();
        String name = StoredArchive.write(log, folder, log::size)
                .getFirst()
                .attempts()
                .name();
        Path path = folder.resolve(name);

        try (PageReader reader = new PageReader(name, path)) {
            for (int row = 0; row < log.size(); row += 61) {
                assertThat(reader.value("advertiser_id", row)).isEqualTo(ads[row % 700]);
                assertThat(reader.value("ad_id", row)).isEqualTo(ads[row % ads.length]);
            }
        }

        byte[] bytes = Files.readAllBytes(path);
        byte[] entry = ByteBuffer.allocate(Long.BYTES)
                .putLong(Long.reverseBytes(ads[4000]))
                .array();
        bytes[new String(bytes, ISO_8859_1).indexOf(new String(entry, ISO_8859_1))] ^= 1;
        try (PageReader reader = new PageReader(name, Files.write(folder.resolve("damaged"), bytes))) {
            assertThatThrownBy(() -> reader.value("ad_id", 4000)).hasMessageContaining("fails its checksum");
        }
    }

    @Test
    void readsThePagesThatTheWriterCompressesItself(@TempDir Path folder) {
        SplittableRandom random = new SplittableRandom(1);
        List<String> ids = Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
                .limit(1000)
                .toList();
        List<LogRow> log = ids.stream()
                .<LogRow>map(id -> new LogRow.Attempt(5, id, 1, 1, 5, 1))
                .toList();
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
