package clickledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.LocalDisk;
import clickledger.server.http.HttpLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicasTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"1, 128", "3, 144", "12, 216", "512, 256"})
    void aNewNodeIsRefusedAHeapThatIsTooSmallForItsReplicas(int shards, int leastMb) throws IOException {
        NodeConfig tooSmall = node(shards, leastMb - 1);

        assertThatThrownBy(() -> Node.start(tooSmall, Node.Environment.REAL))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("memory.heap", "needs " + leastMb + "m");
        assertThatThrownBy(() -> checkHeap(tooSmall)).as("a second try").isInstanceOf(ConfigException.class);
        assertThatCode(() -> checkHeap(node(shards, leastMb))).doesNotThrowAnyException();
    }

    @Test
    void aNodeThatHasServedStartsAsBefore() throws IOException {
        NodeConfig config = node(3, 64);
        new DiskLabel(config.spec().clusterId(), 1, 7, false).write(new LocalDisk(config.dataDir()));

        assertThatCode(() -> checkHeap(config)).doesNotThrowAnyException();
    }

    /** On the least heap that a new node takes, they get half. */
    @Test
    void aNodeThatStartsLetsRequestsTakeHalfItsHeapAtMost() throws IOException {
        NodeConfig config = node(3, 64);
        new DiskLabel(config.spec().clusterId(), 1, 7, false).write(new LocalDisk(config.dataDir()));
        checkHeap(config);

        long heapBytes = Replicas.jvmHeapBytes(config);
        HttpLimits limits = HttpLimits.forHeap(heapBytes);

        assertThat(limits.bodyBytes() + limits.answerBytes())
                .as("what requests may take of the heap")
                .isLessThanOrEqualTo(heapBytes / 2);
    }

    private static void checkHeap(NodeConfig config) throws IOException {
        Replicas.checkHeap(config, new LocalDisk(config.dataDir()));
    }

    private NodeConfig node(int shards, int heapMb) throws IOException {
        ClusterDefinition cluster = ClusterDefinition.create(
                new Settings(Map.of("shards", "" + shards, "replicas", "1"), Setting.OF_CLUSTER),
                List.of(new Member(1, "", "", "zone")),
                null,
                new byte[0],
                true);
        NodeConfig config = NodeConfig.create(
                folder.resolve(heapMb + "m"),
                cluster,
                1,
                Map.of(Setting.DATA_DIR, "data"),
                Map.of("memory.heap", heapMb + "m"));
        Files.createDirectories(config.dataDir());
        return config;
    }
}
