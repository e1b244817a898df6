package clickledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFolderTest {
    private ClusterDefinition cluster = newCluster();
    private int generation;

    @TempDir
    Path home;

    private Path config;
    private Path state;

    @BeforeEach
    void makeFolders() throws IOException {
        config = Files.createDirectory(home.resolve("config"));
        state = home.resolve("state");
        Files.createDirectory(home.resolve("data"));
    }

    @Test
    void theConfigurationGainsNoFile() throws IOException {
        start(state);

        assertThat(config).isEmptyDirectory();
        assertThat(NodeFiles.clusterOf(state)).contains(cluster.spec().clusterId());
    }

    @Test
    void whatTheNodeWroteBeforeIsTakenOverOnceAndVouchesForNoToken() throws IOException {
        start(config);
        List<String> guards = List.of("progress.marks", "peers.marks", "first.disks", "clock", "roster", "cold.label");
        for (String name : guards) {
            Files.writeString(config.resolve(name), "earlier");
        }
        Files.writeString(config.resolve("seen-tokens"), "earlier");

        start(state);
        assertThat(guards).allSatisfy(name -> assertThat(state.resolve(name)).hasContent("earlier"));
        assertThat(state.resolve("seen-tokens")).isEmptyFile();

        Files.writeString(state.resolve("progress.marks"), "later");
        start(state);
        assertThat(state.resolve("progress.marks")).hasContent("later");
    }

    @Test
    void aStandInsFoundingReplacesThatOfAStartFromTheFirstConfiguration() throws IOException {
        start(state);
        Files.writeString(state.resolve("first.disks"), "its own");
        Files.writeString(config.resolve("first.disks"), "a survivor's");

        start(state);

        assertThat(state.resolve("first.disks")).hasContent("a survivor's");
    }

    @Test
    void aNewMachineTakesOverTheSameFilesAgain() throws IOException {
        Files.createFile(config.resolve("seen-tokens"));
        start(state);
        Files.writeString(state.resolve("seen-tokens"), "the old machine's");

        generation++;
        start(state);

        assertThat(state.resolve("seen-tokens")).isEmptyFile();
    }

    @Test
    void anotherClustersFilesAreSetAsideWhicheverFolderHasThem() throws IOException {
        start(config);
        Files.writeString(config.resolve("first.disks"), "another's");
        start(state);
        Files.writeString(state.resolve("clock"), "another's");

        cluster = newCluster();
        for (int run = 0; run < 2; run++) {
            start(state);
            assertThat(state.resolve("first.disks")).doesNotExist();
            assertThat(state.resolve("clock")).doesNotExist();
        }
    }

    @Test
    void aNodeDoesNotStartWithoutTheStateThatItHasElsewhere() throws IOException {
        start(state);
        Path next = home.resolve("next");

        for (Path elsewhere : List.of(config, next)) {
            assertThatThrownBy(() -> start(elsewhere)).hasMessageContaining("state is still in " + state);
        }

        start(Files.move(state, home.resolve("moved")));
    }

    @Test
    void theOldNotesInTheConfigurationVouchForNoTokenOnceTheStateIsLost() throws IOException {
        start(config);
        Files.writeString(config.resolve("seen-tokens"), "earlier");
        start(state);
        Files.move(state, home.resolve("lost"));

        start(config);

        assertThat(config.resolve("seen-tokens")).isEmptyFile();
    }

    @Test
    void aNodeThatHasLostItsStatePassesForAFounderOnlyWithABlankDisk() throws IOException {
        start(state);
        for (boolean blank : List.of(true, false)) {
            new DiskLabel(cluster.spec().clusterId(), 1, 7, blank).write(new LocalDisk(home.resolve("data")));
            Files.move(state, home.resolve("lost-" + blank));

            start(state);

            assertThat(Files.notExists(state.resolve("seen-tokens"))).isEqualTo(blank);
        }
    }

    @Test
    void whatWasMovedBackIsTakenOverAgain() throws IOException {
        start(config);
        Files.writeString(config.resolve("roster"), "unchanged");
        start(state);
        for (String name : List.of("roster", "owner")) {
            Files.move(state.resolve(name), config.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
        start(config);

        start(state);

        assertThat(state.resolve("roster")).hasContent("unchanged");
    }

    @Test
    void aFolderThatCannotServeIsRefusedByItsSetting() throws IOException {
        Path file = Files.createFile(home.resolve("file"));

        for (Path unfit : List.of(home.resolve("data/state"), file.resolve("state"))) {
            assertThatThrownBy(() -> start(unfit)).hasMessageContainingAll("state.dir", "outside data.dir");
        }
    }

    private void start(Path stateDir) throws IOException {
        Map<String, String> settings = Map.of(
                "node.id", "1", "node.generation", "" + generation, "data.dir", "../data", "state.dir", "" + stateDir);
        NodeConfig node = new NodeConfig(config, cluster, new Settings(settings, Setting.OF_NODE));
        try (var _ = StateFolder.lock(node)) {
            StateFolder.enter(node);
        }
    }

    private static ClusterDefinition newCluster() {
        return ClusterDefinition.create(
                new Settings(Map.of(), Setting.OF_CLUSTER),
                List.of(new Member(1, "a:1", "", "a")),
                null,
                new byte[32],
                false);
    }
}
