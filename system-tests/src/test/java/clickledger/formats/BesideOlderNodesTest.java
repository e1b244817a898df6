package clickledger.formats;

import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.support.QuickStart;
import clickledger.support.Release;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 is started on this build, while the others run an older release in a format version that this one doesn't write. */
@StartsFirst
@ResourceLock(Fixture.BOOT_MARKS)
class BesideOlderNodesTest {
    /** Longer than a node looks for older ones. */
    private static final Duration LONG_ENOUGH_TO_GO_ON = Duration.ofSeconds(7);

    @TempDir
    Path folder;

    @AfterEach
    void killNodes() throws IOException {
        LocalCluster.nodesIn(folder).forEach(LocalNode::kill);
    }

    @ParameterizedTest
    @CsvSource({"format-1-undone, V0_3_0", "0.4.0-grown, V0_4_0"})
    void itServesNothingAndCanGoBack(String fixture, Release older) throws IOException {
        Launch launch = older.built().launch(Launch.BRIEF.jvmOptions());
        LocalCluster local = runningButForNode1(fixture, launch);
        LocalNode node = local.node(1);
        Map<Path, String> before = replicasOf(node);

        startOnThisBuild(node, "runs release " + older.number, "Stop all nodes");
        eventually().during(LONG_ENOUGH_TO_GO_ON).until(() -> !LocalCluster.isReady(node));
        node.kill();

        assertThat(replicasOf(node)).isNotEmpty().isEqualTo(before);
        node.start(launch);
        eventually().until(() -> LocalCluster.isReady(node));
    }

    @Test
    void itJoinsOnceTheLastReleaseHasFinishedItsUpgrade() throws IOException {
        Release last = Release.V0_4_1.built();
        LocalCluster local = runningButForNode1("0.4.0-grown", last.launch(Launch.BRIEF.jvmOptions()));
        startOnThisBuild(local.node(1), "with format version 3", "upgrade finish");
        assertThat(LocalCluster.isReady(local.node(1))).isFalse();

        assertThat(last.run(List.of(
                        "upgrade",
                        "finish",
                        "--dir=" + folder,
                        "--url=" + local.node(2).url())))
                .contains("format version 4");

        eventually().until(() -> LocalCluster.isReady(local.node(1)));
    }

    /** All start first, since logs that have no boot mark need every node's proof. */
    private LocalCluster runningButForNode1(String fixture, Launch older) throws IOException {
        LocalCluster local = Fixture.unpack(fixture, folder);
        local.start(older);
        eventually().until(() -> local.nodes().stream().allMatch(LocalCluster::isReady));
        local.node(1).kill();
        return local;
    }

    private static void startOnThisBuild(LocalNode node, String... advice) throws IOException {
        node.start(QuickStart.NODE);
        eventually().untilAsserted(() -> assertThat(node.logFile()).content().contains(advice));
    }

    private static Map<Path, String> replicasOf(LocalNode node) throws IOException {
        Map<Path, String> contents = new HashMap<>();
        try (Stream<Path> files = Files.walk(node.dataDir())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (node.dataDir().relativize(file).toString().matches("(click|ledger|control)-\\d+/.*")) {
                    contents.put(file, Files.readString(file, StandardCharsets.ISO_8859_1));
                }
            }
        }
        return contents;
    }
}
