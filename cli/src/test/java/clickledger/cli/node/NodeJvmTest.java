package clickledger.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmTest {
    @ParameterizedTest
    @CsvSource({"64m, 144m", "200m, 200m", "1g, 1024m"})
    void aHeapThatIsTooSmallIsRaisedToTheLeast(String set, String taken, @TempDir Path folder) throws IOException {
        ClusterDefinition cluster = ClusterDefinition.create(
                new Settings(Map.of("shards", "3", "replicas", "1"), Setting.OF_CLUSTER),
                List.of(new Member(1, "", "", "zone")),
                null,
                new byte[0],
                true);
        NodeConfig config =
                NodeConfig.create(folder, cluster, 1, Map.of(Setting.DATA_DIR, "data"), Map.of("memory.heap", set));

        assertThat(NodeJvm.options(config)).contains("-Xmx" + taken);
    }
}
