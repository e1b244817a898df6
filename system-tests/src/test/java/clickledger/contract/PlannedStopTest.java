package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class PlannedStopTest {
    private final AtomicInteger confirmed = new AtomicInteger();

    @Test
    void sigtermCutsOffNoWrite(@TempDir Path directory) throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                ManualCluster cluster = new ManualCluster(directory, "2027-01-05T12:00:00Z", Map.of())) {
            List<Future<IOException>> senders = IntStream.range(0, 8)
                    .mapToObj(sender -> threads.submit(() -> sendUntilItFails(cluster, sender)))
                    .toList();
            eventually().until(() -> confirmed.get() > 200);

            cluster.local().node(1).process().orElseThrow().destroy();

            eventually()
                    .until(() -> cluster.node(1)
                            .get("/health/ready")
                            .json()
                            .toString()
                            .contains("told to stop"));
            for (Future<IOException> sender : senders) {
                assertThat(sender.get()).isInstanceOf(ConnectException.class);
            }
        }
    }

    private IOException sendUntilItFails(ManualCluster cluster, int sender) throws InterruptedException {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(
                            URI.create(cluster.local().node(1).url() + "/v1/clicks"))
                    .header("Authorization", "Bearer " + cluster.local().token())
                    .header("Content-Type", "application/json");
            for (int number = 0; ; number++) {
                String body =
                        JsonMapper.shared().writeValueAsString(click(sender + "-" + number, 1, 1, cluster.now(), 1));
                int status = client.send(
                                request.POST(HttpRequest.BodyPublishers.ofString(body))
                                        .build(),
                                HttpResponse.BodyHandlers.discarding())
                        .statusCode();
                confirmed.addAndGet(status == 200 ? 1 : 0);
            }
        } catch (IOException failure) {
            return failure;
        }
    }
}
