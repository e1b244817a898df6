package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.FileStore;
import clickledger.storage.disk.DirectFile;
import clickledger.testkit.DiskTrace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real disk keeps the promises of {@link Disk} that the simulated one takes for granted. */
class LocalDiskTest {
    private static final byte[] BYTES = {1, 2, 3};

    @TempDir
    Path root;

    private LocalDisk disk;

    @BeforeEach
    void createAFile() throws IOException {
        disk = new LocalDisk(root);
        disk.replace("a/b/f", new byte[0]);
    }

    @Test
    void anAppenderSyncsItsBytesEachTimeAndItsNameOnce() throws IOException {
        try (Disk.Appender log = disk.append("a/log")) {
            DiskTrace.Work append = () -> {
                log.write(BYTES);
                log.sync();
            };

            assertThat(DiskTrace.of(root, append)).containsExactly("write a/log", "sync a/log", "sync a");
            assertThat(DiskTrace.of(root, append)).containsExactly("write a/log", "sync a/log");
        }
    }

    @Test
    void aRecycledFileSyncsNoFolderKeepsItsLengthAndHasNoFullBlockWrittenAgain() throws IOException {
        int blockBytes = DirectFile.blockBytes(root);
        byte[] expected = new byte[20 * blockBytes];
        disk.replace("a/log", expected);
        new Random(1).nextBytes(expected);
        Arrays.fill(expected, 17 * blockBytes, expected.length, (byte) 0);
        try (Disk.Appender log = disk.recycle("a/log")) {
            List<String> steps = DiskTrace.of(root, () -> {
                for (int at = 0; at < 16 * blockBytes; at += blockBytes) {
                    log.write(Arrays.copyOfRange(expected, at, at + blockBytes));
                    log.sync();
                }
            });
            assertThat(steps).hasSize(2 * 16).containsOnly("write a/log", "sync a/log");

            // Writing the synced block again would undo this.
            try (Disk.Overwriter other = disk.overwrite("a/log")) {
                expected[16 * blockBytes - 1]++;
                other.write(16 * blockBytes - 1, new byte[] {expected[16 * blockBytes - 1]});
                other.sync();
            }
            log.write(Arrays.copyOfRange(expected, 16 * blockBytes, 17 * blockBytes));
            log.sync();
        }
        assertThat(disk.readUncached("a/log", 0, Integer.MAX_VALUE)).isEqualTo(expected);
    }

    @Test
    void aSmallFileInANewFolderIsSyncedWithItsPath() throws IOException {
        assertThat(DiskTrace.of(root, () -> disk.replace("c/f", BYTES)))
                .containsExactly("sync .", "write c/f.draft", "sync c/f.draft", "sync c");
    }

    @Test
    void whatAKilledProcessLeftIsSyncedWithItsPath() throws IOException {
        assertThat(DiskTrace.of(root, () -> disk.sync("a/b/f")))
                .containsExactly("sync a/b/f", "sync a/b", "sync a", "sync .");
    }

    @Test
    void aRenameSyncsTheNewNameBeforeTheOldOnesRemoval() throws IOException {
        assertThat(DiskTrace.of(root, () -> disk.rename("a/b/f", "c/f")))
                .containsExactly("sync .", "sync c", "sync a/b");
    }

    @Test
    void aDeletionIsSynced() throws IOException {
        assertThat(DiskTrace.of(root, () -> disk.delete("a/b"))).containsExactly("sync a");
    }

    /** The flight recorder doesn't show this kind of sync. */
    @Test
    void anOverwritersSyncReachesItsFile() throws IOException {
        Disk.Overwriter file = disk.overwrite("a/b/f");
        file.sync();
        file.close();

        assertThatIOException().isThrownBy(file::sync);
    }

    /** The file is sparse, so it takes no room. */
    @ParameterizedTest
    @ValueSource(longs = {1L << 31, 1L << 32})
    void everyWayToReadReachesOffsetsPastThoseOfAnInt(long offset) throws IOException {
        try (Disk.Overwriter file = disk.overwrite("a/b/f")) {
            file.write(offset, BYTES);
        }
        CRC32C expected = new CRC32C();
        expected.update(BYTES);
        CRC32C crc = new CRC32C();
        disk.checksum("a/b/f", offset, BYTES.length, crc);
        byte[] stored = new byte[BYTES.length];
        try (Disk.Store store = disk.openStore("a/b")) {
            store.read("f", offset, stored, 0, stored.length);
        }

        assertThat(disk.sizeBytes("a/b/f")).isEqualTo(offset + BYTES.length);
        assertThat(disk.read("a/b/f", offset, BYTES.length)).isEqualTo(BYTES);
        assertThat(disk.readUncached("a/b/f", offset + 1, 100)).containsExactly(2, 3);
        assertThat(crc.getValue()).isEqualTo(expected.getValue());
        assertThat(stored).isEqualTo(BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4096, 1 << 20, 3_000_001})
    void aChecksumCoversExactlyTheBytesOfAFileOrOfWhatALinkLeadsTo(int sizeBytes) throws IOException {
        byte[] content = new byte[sizeBytes];
        new Random(2).nextBytes(content);
        CRC32C expected = new CRC32C();
        expected.update(content);
        Files.createSymbolicLink(root.resolve("link"), Files.write(root.resolve("whole"), content));

        for (String path : List.of("whole", "link")) {
            CRC32C crc = new CRC32C();
            new LocalDisk(root).checksum(path, 0, sizeBytes, crc);
            assertThat(crc.getValue()).as(path).isEqualTo(expected.getValue());
        }
    }

    @Test
    void aLinkExistsThoughItsTargetIsAway() throws IOException {
        Files.createSymbolicLink(root.resolve("link"), root.resolve("cold/away"));

        assertThat(disk.exists("link")).isTrue();
        assertThat(disk.sizeBytes("link")).isEqualTo(-1);
        assertThat(disk.exists("none")).isFalse();
    }

    /** A loop of links is an error that even root meets. */
    @Test
    void anErrorIsNotTakenForAbsence() throws IOException {
        Files.createSymbolicLink(root.resolve("loop"), root.resolve("loop"));

        assertThatThrownBy(() -> disk.exists("loop/f")).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> disk.sizeBytes("loop/f")).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> disk.sizeBytes("loop")).hasCauseInstanceOf(UnreadableException.class);
    }

    @Test
    void aPlainStoreWritesNothingButItsFiles() throws IOException {
        Path folder = Files.createDirectory(root.resolve("plain"));
        Files.createFile(folder.resolve("old"));

        try (FileStore.Sink sink =
                new LocalDisk(root).openPlainStore("plain", "plain/.drafts").create("new")) {
            sink.finish();
        }

        try (Stream<Path> tree = Files.walk(folder)) {
            assertThat(tree.filter(Files::isRegularFile))
                    .containsExactlyInAnyOrder(folder.resolve("old"), folder.resolve("new"));
        }
    }
}
