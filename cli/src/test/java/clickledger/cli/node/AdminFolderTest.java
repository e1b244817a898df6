package clickledger.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminFolderTest {
    @Test
    void aLaterNodeGetsTheSettingsThatInitWasGivenUnlessItHasItsOwn(@TempDir Path folder) throws IOException {
        NodeAddress address = new NodeAddress("a.example", 7400, null);
        Map<String, String> given = Map.of("data.dir", "/srv/clicks", "disk.reserve", "9g", "shards", "2");
        AdminFolder.create(folder.resolve("admin"), NewCluster.of(List.of(address.member(1)), given, null, false));

        new AdminFolder(folder.resolve("admin"))
                .writeNode(1, address, folder.resolve("later"), Map.of("disk.reserve", "5g"));

        NodeConfig later = NodeConfig.read(folder.resolve("later"));
        assertThat(later.dataDir()).isEqualTo(Path.of("/srv/clicks"));
        assertThat(later.hasSetting("disk.reserve", "5g")).isTrue();
    }
}
