package clickledger.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.cli.local.LocalCluster;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ConditionFactory;
import tools.jackson.databind.JsonNode;

/** Three real processes on free ports and a manual clock, used only through HTTP. */
public final class ManualCluster implements AutoCloseable {
    public static final int NODES = 3;

    private final LocalCluster local;
    private final String token;
    private Instant now;

    public ManualCluster(Path directory, String now, Map<String, String> settings) throws IOException {
        this(create(directory, Instant.parse(now), settings), Instant.parse(now));
    }

    /** Starts a cluster that exists, and whose clock stands at {@code now}. */
    public ManualCluster(LocalCluster local, Instant now) throws IOException {
        this.local = local;
        this.now = now;
        token = local.token();
        try {
            startAll();
        } catch (IOException | RuntimeException e) {
            local.kill();
            throw e;
        }
    }

    private static LocalCluster create(Path directory, Instant now, Map<String, String> settings) throws IOException {
        Map<String, String> all = new HashMap<>(Map.of("memory.heap", "512m", "memory.ids", "64m"));
        all.putAll(settings);
        return LocalCluster.create(directory, Ports.free(), new LocalCluster.Shape(NODES, now, all));
    }

    public static ConditionFactory eventually() {
        return await().atMost(Duration.ofMinutes(2)).pollDelay(Duration.ZERO).pollInSameThread();
    }

    public LocalCluster local() {
        return local;
    }

    public Instant now() {
        return now;
    }

    /** Starts the nodes that are down, and waits until all serve. */
    public void startAll() throws IOException {
        local.start(QuickStart.NODE);
        local.awaitReady();
    }

    public Api node(int id) {
        return new Api(local.node(id).url(), token);
    }

    public void setClock(Instant time) {
        eventually()
                .until(() -> node(1).post("/v1/clock", Map.of("now", time.toString()))
                                .status()
                        == 200);
        now = time;
    }

    /** Waits, as the contract says, until all earlier writes can be read. */
    public void publish() {
        setClock(now.plusMillis(1));
        eventually()
                .until(() -> now.toString()
                        .equals(node(1).read("/v1/status").get("watermark").stringValue(null)));
    }

    public JsonNode awaitSeal(String period) {
        return eventually()
                .until(
                        () -> node(1).get("/v1/periods/" + period).json(),
                        status -> status.path("state").asString().equals("sealed"));
    }

    /** Sends items that must all be confirmed, and sends them again while the cluster asks for that. */
    public JsonNode store(String path, List<Map<String, Object>> items) {
        Api.Answer answer =
                eventually().until(() -> node(1).post(path, items), it -> it.status() != 429 && it.status() != 503);
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        return answer.json();
    }

    @Override
    public void close() {
        local.kill();
    }
}
