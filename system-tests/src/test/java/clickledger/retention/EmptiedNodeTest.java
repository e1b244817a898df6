package clickledger.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.faults.rig.Disks;
import clickledger.server.node.Node;
import clickledger.support.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica that replays the log gets the archive files only after their entries. */
class EmptiedNodeTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final int SEGMENTS = 30;
    private static final int ROWS = 1000;

    @Test
    void itIsNotHealthyBeforeItHasItsArchiveAgain(@TempDir Path folder) throws IOException {
        Map<String, String> settings = Map.of("shards", "1", "segment.rows", "" + ROWS);
        try (EmbeddedCluster cluster = new EmbeddedCluster(folder, NOON, settings, Node.Environment.REAL)) {
            ClickLedgerClient client = cluster.client();
            for (int i = 0; i < (SEGMENTS + 1) * ROWS; i++) {
                client.submit(new Click("c" + i, 1, 1, NOON, 1000, null));
                if (i % ROWS == ROWS - 1) {
                    client.flush();
                }
            }
            Path data = cluster.config(3).dataDir();
            List<String> segments = IntStream.range(0, SEGMENTS)
                    .mapToObj(number -> String.format(Locale.ROOT, "attempts-click-0-%010d", number))
                    .toList();
            soon().until(() -> segmentsIn(data).containsAll(segments));
            cluster.stop(3);
            Disks.empty(data);
            cluster.start(3);

            soon().until(() -> client.get("/v1/health").get("healthy").booleanValue());

            assertThat(segmentsIn(data)).containsAll(segments);
        }
    }

    private static List<String> segmentsIn(Path data) throws IOException {
        try (Stream<Path> files = Files.list(data.resolve("click-0/files"))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("attempts-.*\\.parquet"))
                    .map(name -> name.substring(0, name.lastIndexOf('-')))
                    .distinct()
                    .sorted()
                    .toList();
        }
    }

    private static ConditionFactory soon() {
        return await().atMost(Duration.ofMinutes(2)).pollInterval(Duration.ofMillis(10));
    }
}
