package clickledger.backup;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.machine.LocalDisk;
import clickledger.contract.ManualCluster;
import clickledger.core.backup.Snapshot;
import clickledger.core.replica.ShardId;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores that have to go on without a file of a sealed day. */
class LostOldFilesTest {
    private static final Instant FIRST_NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final Instant LATER = FIRST_NOON.plus(Duration.ofDays(3));
    private static final String MANIFEST = "manifest-2027-01-05.part";
    private static final String CONSEQUENCE = "no period is sealed whose recount reaches back";

    @TempDir
    Path folder;

    @Test
    void theLastSnapshotThatDoesWithoutALostFileIsNotPruned() throws IOException {
        try (ManualCluster cluster = withOneClick()) {
            cluster.publish();
            backUp(cluster, "backups").succeeded();
            sealThreeDays(cluster);
            checkpointEveryReplica(cluster);
            cluster.local().kill();
            deleteAll(cluster.local().directory(), "statement");
            cluster.startAll();

            for (int night = 2; night <= 3; night++) {
                assertThat(backUp(cluster, "backups").err()).contains("snapshot 00000" + night + " was taken");
            }
        }

        assertThat(new BackupFolder(folder.resolve("backups")).snapshots()).containsExactly("000001", "000003");
        assertThat(restore("000001").out()).doesNotContain("Warning");
    }

    @Test
    void aClusterThatIsRestoredWithoutARecentManifestSealsTheNextDay() throws IOException {
        String through;
        try (ManualCluster old = withOneClick()) {
            sealThreeDays(old);
            through = backUp(old, "backups")
                    .succeeded()
                    .lastLineAsJson()
                    .required("complete_through")
                    .asString();
        }
        deleteAll(folder.resolve("backups"), MANIFEST);

        assertThat(restore("000001").out()).contains("makes click-0/" + MANIFEST + " again", CONSEQUENCE);

        Path directory = folder.resolve("new");
        try (ManualCluster restored = new ManualCluster(LocalCluster.open(directory), LATER)) {
            restored.store("/v1/clicks", List.of(click("new", 1, 1, LATER, 1000)));
            clickledger("gap --dir", directory, "--accept", through).succeeded();
            restored.setClock(LATER.plus(Duration.ofDays(1)));

            restored.awaitSeal("2027-01-08");
        }
    }

    @Test
    void statusSaysWhatAManifestCostsThatCannotBeMadeAgain() throws IOException {
        try (ManualCluster old = withOneClick()) {
            sealThreeDays(old);
            backUp(old, "backups").succeeded();
        }
        deleteAll(folder.resolve("backups"), MANIFEST);
        deleteAll(folder.resolve("backups"), "attempts-click-0-");
        restore("000001");

        Path directory = folder.resolve("new");
        try (ManualCluster _ = new ManualCluster(LocalCluster.open(directory), LATER)) {
            eventually()
                    .untilAsserted(() -> assertThat(
                                    clickledger("status --dir", directory).out())
                            .contains(MANIFEST, CONSEQUENCE));
        }
    }

    @Test
    void statusNamesTheLostFilesThatKeepAShardFromStarting() throws IOException {
        try (ManualCluster old = withOneClick()) {
            backUp(old, "backups").succeeded();
        }
        // No log of a restored cluster has the files' rows.
        restore("000001");
        LocalCluster local = LocalCluster.open(folder.resolve("new"));
        try (ManualCluster _ = new ManualCluster(local, FIRST_NOON)) {
            local.kill();
            deleteAll(local.directory(), "attempts-click-0-");
            deleteAll(local.directory(), ".locator");

            local.start(QuickStart.NODE);

            eventually()
                    .untilAsserted(() -> assertThat(clickledger("status --dir", local.directory())
                                    .out())
                            .contains("attempts-click-0-0000000000"));
        }
    }

    private ManualCluster withOneClick() throws IOException {
        ManualCluster cluster = new ManualCluster(folder.resolve("old"), FIRST_NOON.toString(), Map.of("shards", "1"));
        cluster.store("/v1/clicks", List.of(click("first", 1, 1, FIRST_NOON, 1000)));
        return cluster;
    }

    private static void sealThreeDays(ManualCluster cluster) {
        cluster.setClock(LATER);
        cluster.awaitSeal("2027-01-07");
    }

    /** A backup waits for one replica's checkpoint only, and a replica with an earlier one would write the lost file again. */
    private void checkpointEveryReplica(ManualCluster cluster) throws IOException {
        backUp(cluster, "elsewhere").succeeded();
        Snapshot taken = new BackupFolder(folder.resolve("elsewhere")).read("000001");
        for (LocalNode node : cluster.local().nodes()) {
            for (ShardId shard : taken.shardMap().allShards()) {
                eventually()
                        .until(() -> StoredCheckpoint.read(new LocalDisk(node.dataDir()), shard)
                                .filter(own -> own.index() >= taken.of(shard).index())
                                .isPresent());
            }
        }
    }

    private Command backUp(ManualCluster cluster, String name) {
        return clickledger(
                "backup --json --keep 1 --out",
                folder.resolve(name),
                "--dir",
                cluster.local().directory());
    }

    private Command restore(String snapshot) throws IOException {
        return clickledger(
                        "restore --snapshot " + snapshot + " --port " + Ports.free() + " --from",
                        folder.resolve("backups"),
                        "--dir",
                        folder.resolve("new"))
                .succeeded();
    }

    private static void deleteAll(Path under, String partOfName) throws IOException {
        try (Stream<Path> paths = Files.walk(under)) {
            List<Path> found = paths.filter(
                            path -> path.getFileName().toString().contains(partOfName))
                    .toList();
            assertThat(found).isNotEmpty();
            for (Path file : found) {
                Files.delete(file);
            }
        }
    }
}
