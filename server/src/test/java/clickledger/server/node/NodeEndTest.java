package clickledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeEndTest {
    /** One for the whole JVM, started by whoever needs it first. */
    private static final String SHARED = "ForkJoinPool.commonPool-delayScheduler";

    @Test
    void aClosedNodeLeavesNoThread(@TempDir Path folder) throws Exception {
        ThreadGroup threads = new ThreadGroup("node");
        try (PortBlock ports = PortBlock.take()) {
            FutureTask<Node> start =
                    new FutureTask<>(() -> Node.start(config(folder, ports.first()), Node.Environment.REAL));
            Thread.ofPlatform().group(threads).start(start);
            try (Node _ = start.get()) {
                assertThat(namesIn(threads)).contains("recount", "retention");
            }
        }

        await().untilAsserted(() -> assertThat(namesIn(threads)).isSubsetOf(SHARED));
    }

    private static List<String> namesIn(ThreadGroup group) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> group.equals(thread.getThreadGroup()))
                .map(Thread::getName)
                .toList();
    }

    private static NodeConfig config(Path folder, int port) throws IOException {
        String http = "127.0.0.1:" + port;
        String peers = "127.0.0.1:" + (port + 1);
        ClusterDefinition cluster = ClusterDefinition.create(
                new Settings(Map.of("shards", "1", "replicas", "1"), Setting.OF_CLUSTER),
                List.of(new Member(1, peers, "http://" + http, "zone")),
                null,
                new byte[32],
                true);
        return NodeConfig.create(
                folder,
                cluster,
                1,
                Map.of(Setting.DATA_DIR, "data", Setting.HTTP_LISTEN, http, Setting.PEER_LISTEN, peers),
                Map.of("memory.heap", "512m", "memory.ids", "32m"));
    }
}
