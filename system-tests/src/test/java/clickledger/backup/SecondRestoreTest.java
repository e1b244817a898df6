package clickledger.backup;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.contract.ManualCluster;
import clickledger.recount.Scratch;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores into folders that another has used. A lone node was backed up before and after it grew. */
class SecondRestoreTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final String BEFORE_THE_GROWTH = "000001";
    private static final String AFTER_THE_GROWTH = "000002";
    private static final String ARCHIVE = "attempts-";
    private static final FileTime LONG_AGO = FileTime.fromMillis(0);

    @TempDir
    static Path old;

    @TempDir
    Path folder;

    private int port;

    @BeforeAll
    static void backUpAroundAGrowth() throws IOException {
        Path directory = old.resolve("cluster");
        LocalCluster.Shape shape = new LocalCluster.Shape(
                1, NOON, Map.of("shards", "1", "ledger.shards", "1", "memory.heap", "512m", "memory.ids", "64m"));
        try (ManualCluster cluster = new ManualCluster(LocalCluster.create(directory, Ports.free(), shape), NOON)) {
            store(cluster, "first-");
            clickledger("backup --dir", directory, "--out", backup()).succeeded();
            clickledger("nodes shards 2 --dir", directory).succeeded();
            store(cluster, "second-");
            clickledger("backup --dir", directory, "--out", backup()).succeeded();
        }
    }

    @BeforeEach
    void takePorts() throws IOException {
        port = Ports.free();
    }

    @Test
    void itLeavesNothingOfALaterSnapshotThoughRestoresWereStoppedBetween() throws IOException {
        Path data = restore(init(BEFORE_THE_GROWTH));
        List<Path> ofAFirstRestore = contents(data);
        restore(init(AFTER_THE_GROWTH));
        assertThat(data.resolve("click-1/checkpoint")).exists();
        Files.move(data.resolve("click-0/files"), data.resolve("click-0/files.earlier1"));
        Files.createDirectory(data.resolve("click-0/files"));

        restore(init(BEFORE_THE_GROWTH));

        assertThat(contents(data)).isEqualTo(ofAFirstRestore);
    }

    @Test
    void itKeepsTheSoundFilesOfOneThatWasStoppedAndFetchesTheOthers() throws IOException {
        Path config = init(BEFORE_THE_GROWTH);
        Path data = restore(config);
        Files.delete(data.resolve("click-0/checkpoint"));
        Path sound = Files.setLastModifiedTime(first(data.resolve("click-0/files"), ARCHIVE), LONG_AGO);
        Path rotten = first(data.resolve("click-0/files"), ".locator");
        byte[] content = Files.readAllBytes(rotten);
        Files.write(rotten, new byte[content.length]);

        restore(config);

        assertThat(Files.getLastModifiedTime(sound)).isEqualTo(LONG_AGO);
        assertThat(rotten).hasBinaryContent(content);
    }

    @Test
    void soDoesARehearsal() throws IOException {
        LocalCluster stopped = rehearse();
        Files.createFile(stopped.directory().resolve(LocalCluster.RESTORE_MARK));
        Path sound =
                Files.setLastModifiedTime(first(stopped.node(1).dataDir().resolve("click-0/files"), ARCHIVE), LONG_AGO);

        rehearse();

        assertThat(Files.getLastModifiedTime(sound)).isEqualTo(LONG_AGO);
        assertThat(LocalCluster.isHalfRestored(stopped.directory())).isFalse();
    }

    @Test
    void aFileThatTheBackupHasLostSinceComesFromTheEarlierRestore() throws IOException {
        Path data = restore(init(AFTER_THE_GROWTH));
        Path backedUp = first(backup().resolve("click-0"), ARCHIVE + "click-0-0000000000");
        byte[] content = Files.readAllBytes(backedUp);
        Files.delete(backedUp);
        try {
            restore(init(BEFORE_THE_GROWTH));
        } finally {
            Files.write(backedUp, content);
        }

        assertThat(first(data.resolve("click-0/files"), ARCHIVE)).hasBinaryContent(content);
    }

    @Test
    void aRehearsalWithOffloadedDaysCanBeRepeated() throws IOException {
        // A restore writes it if its snapshot has offloaded days.
        Path note = Files.createFile(rehearse().node(1).dataDir().resolve(OffloadTier.FILE));

        rehearse();

        assertThat(note).doesNotExist();
    }

    @Test
    void aRestoreThatNeverEndedIsFoundedOnlyAfterAnother() throws IOException {
        LocalCluster local = rehearse();
        Scratch.delete(local.node(1).dataDir().resolve("control-0"));
        try {
            local.start(QuickStart.NODE);
            eventually().until(() -> {
                Command found = Command.run(local.directory(), "found", "--wait=1s");
                return found.exitCode() == 0 || found.err().contains("control-0 is not restored on node 1");
            });
            assertThat(local.directory().resolve("founded")).doesNotExist();
        } finally {
            local.kill();
        }

        restore(local.node(1).configDir());

        try (ManualCluster restored = new ManualCluster(local, NOON)) {
            assertThat(store(restored, "first-"))
                    .as("the clicks that are new to it")
                    .isZero();
        }
    }

    private static int store(ManualCluster cluster, String prefix) {
        return cluster.store(
                        "/v1/clicks",
                        IntStream.range(0, 50)
                                .mapToObj(id -> click(prefix + id, 1, 1, NOON, 1))
                                .toList())
                .required("accepted")
                .asInt();
    }

    private static Path backup() {
        return old.resolve("backup");
    }

    /** Gives the configuration of a new cluster's node, which is never started. All share one data folder. */
    private Path init(String snapshot) throws IOException {
        Path out = Files.createTempDirectory(folder, "init").resolve(snapshot);
        clickledger(
                        "init --node 127.0.0.1 --snapshot " + snapshot + " --from-backup",
                        backup(),
                        "--out",
                        out,
                        "--set=data.dir=" + folder.resolve("data"))
                .succeeded();
        return out.resolve("node-1");
    }

    private Path restore(Path config) {
        clickledger("restore --from", backup(), "--config", config).succeeded();
        return folder.resolve("data");
    }

    private LocalCluster rehearse() throws IOException {
        Path directory = folder.resolve("rehearsal");
        clickledger(
                        "restore --nodes 1 --set memory.heap=512m --set memory.ids=64m --snapshot " + BEFORE_THE_GROWTH,
                        "--port",
                        port,
                        "--from",
                        backup(),
                        "--dir",
                        directory)
                .succeeded();
        return LocalCluster.open(directory);
    }

    private static List<Path> contents(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }

    private static Path first(Path directory, String partOfName) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().contains(partOfName))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
        }
    }
}
