package clickledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.RosterCopy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder that holds a roster and names no owner, as an earlier release leaves it. */
class NodeFilesTest {
    private static final ClusterDefinition CLUSTER = ClusterDefinition.create(
            new Settings(Map.of(), Setting.OF_CLUSTER),
            List.of(new Member(1, "a:1", "", "a")),
            null,
            new byte[32],
            false);
    private static final String ID = CLUSTER.spec().clusterId();
    private static final Roster FOUND = new RosterChange.Add("b:1", "", null).applyTo(Roster.founding(CLUSTER));

    @TempDir
    Path config;

    @TempDir
    Path data;

    @Test
    void aFounderThatHasNeverServedDoesNotBelieveIt() throws IOException {
        NodeFiles.vouchForRoster(new LocalDisk(config), "another");

        assertThat(rosterAtStartOf(1)).isEqualTo(Roster.founding(CLUSTER));
        assertThat(config.resolve("roster.unowned")).exists();
    }

    @Test
    void aNodeThatIsUpgradedKeepsIt() throws IOException {
        new DiskLabel(ID, 1, 7, false).write(new LocalDisk(data));

        assertThat(rosterAtStartOf(1)).isEqualTo(FOUND);
    }

    @Test
    void aStandInKeepsIt() throws IOException {
        NodeFiles.vouchForRoster(new LocalDisk(config), ID);

        assertThat(rosterAtStartOf(1)).isEqualTo(FOUND);
    }

    @Test
    void anAddedNodeKeepsIt() throws IOException {
        assertThat(rosterAtStartOf(2)).isEqualTo(FOUND);
    }

    private Roster rosterAtStartOf(int node) throws IOException {
        RosterCopy.write(config, FOUND);
        Map<String, String> settings = Map.of("node.id", "" + node, "data.dir", data.toString());
        NodeConfig own = new NodeConfig(config, CLUSTER, new Settings(settings, Setting.OF_NODE));
        NodeFiles.claim(own);
        return RosterCopy.read(own);
    }
}
