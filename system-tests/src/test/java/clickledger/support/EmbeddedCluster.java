package clickledger.support;

import static org.awaitility.Awaitility.await;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.local.LocalCluster;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.NodeConfig;
import clickledger.server.node.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Three real nodes, inside this JVM so that a test can wrap their replicas or shift their wall clocks. */
public final class EmbeddedCluster implements AutoCloseable {
    private static final int NODES = 3;

    private final LocalCluster local;
    private final Node.Environment environment;
    private final SortedMap<Integer, Node> running = new TreeMap<>();
    private final ClickLedgerClient client;

    public EmbeddedCluster(Path directory, Instant now, Map<String, String> settings, Node.Environment environment)
            throws IOException {
        this(directory, new LocalCluster.Shape(NODES, now, settings), environment);
    }

    public EmbeddedCluster(Path directory, LocalCluster.Shape shape, Node.Environment environment) throws IOException {
        this(LocalCluster.create(directory, Ports.free(), shape), environment);
    }

    /** Starts one that exists. */
    public EmbeddedCluster(LocalCluster local, Node.Environment environment) throws IOException {
        this.environment = environment;
        this.local = local;
        try {
            for (int id = 1; id <= NODES; id++) {
                start(id);
            }
            local.foundIfNew(() -> {});
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> local.nodes().stream().allMatch(LocalCluster::isReady));
            client = ClusterOptions.of(local.directory()).client().open();
        } catch (IOException | RuntimeException e) {
            running.values().forEach(Node::close);
            throw e;
        }
    }

    public ClickLedgerClient client() {
        return client;
    }

    public NodeConfig config(int id) {
        return local.node(id).config();
    }

    public List<NodeConfig> configs() {
        return IntStream.rangeClosed(1, NODES).mapToObj(this::config).toList();
    }

    public void start(int id) throws IOException {
        running.put(id, Node.start(config(id), environment));
    }

    public void stop(int id) {
        running.remove(id).close();
    }

    /** Moves the clock once all that was submitted is stored. */
    public void setClock(Instant now) {
        client.flush();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> client.request("POST", "/v1/clock", Map.of("now", now.toString()))
                                .status()
                        == 200);
    }

    @Override
    public void close() {
        client.close();
        running.values().forEach(Node::close);
    }
}
