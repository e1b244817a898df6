package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalNode;
import clickledger.contract.ManualCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes of 512m take full requests with the longest ids and sources, on many connections. */
@Tag("faults")
class SmallHeapTest {
    private static final int CONNECTIONS = 24;
    private static final int REQUESTS = 400;
    private static final Duration LONGEST_LOAD = Duration.ofSeconds(60);

    private final AtomicInteger answered = new AtomicInteger();

    @Test
    void fullRequestsWithLongIdsEndNoNode(@TempDir Path folder) throws IOException {
        try (ManualCluster cluster = new ManualCluster(folder, "2027-02-01T12:00:00Z", Map.of())) {
            long endNs = System.nanoTime() + LONGEST_LOAD.toNanos();
            try (ExecutorService senders = Executors.newFixedThreadPool(CONNECTIONS)) {
                for (int request = 0; request < REQUESTS; request++) {
                    int number = request;
                    senders.submit(() -> send(cluster, number, endNs));
                }
            }

            assertThat(answered).hasPositiveValue();
            for (LocalNode node : cluster.local().nodes()) {
                assertThat(Files.readString(node.logFile()))
                        .withFailMessage("node %d ran out of heap", node.id())
                        .doesNotContain("OutOfMemoryError");
            }
        }
    }

    /** Repeats the request until it is confirmed, time is up, or its node is gone. */
    private int send(ManualCluster cluster, int number, long endNs) throws IOException, InterruptedException {
        if (System.nanoTime() - endNs > 0) {
            return 0;
        }
        LocalNode node = cluster.local().node(1 + number % ManualCluster.NODES);
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.url() + "/v1/clicks"))
                .header("Authorization", "Bearer " + cluster.local().token())
                .header("Content-Type", "application/x-ndjson")
                .timeout(Duration.ofSeconds(30))
                .POST(HttpRequest.BodyPublishers.ofString(
                        clicks(number, cluster.now().toEpochMilli())))
                .build();
        try (HttpClient http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()) {
            int status = 0;
            while (status != 200 && System.nanoTime() - endNs < 0) {
                status = http.send(request, HttpResponse.BodyHandlers.discarding())
                        .statusCode();
                answered.incrementAndGet();
                Thread.sleep(status == 200 ? 0 : 200);
            }
            return status;
        }
    }

    private static String clicks(int number, long nowMs) {
        Random random = new Random(number);
        StringBuilder body = new StringBuilder();
        byte[] bytes = new byte[128];
        for (int click = 0; click < 10_000; click++) {
            random.nextBytes(bytes);
            String text = HexFormat.of().formatHex(bytes);
            int ad = 1 + random.nextInt(3_000_000);
            body.append("{\"click_id\":\"" + text.substring(0, 128) + "\",\"source\":\"" + text.substring(128)
                    + "\",\"advertiser_id\":" + (1 + ad % 400_000) + ",\"ad_id\":" + ad + ",\"event_time\":" + nowMs
                    + ",\"cost_micros\":1000}\n");
        }
        return body.toString();
    }
}
