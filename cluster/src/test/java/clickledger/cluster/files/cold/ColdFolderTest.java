package clickledger.cluster.files.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.FolderBlobStore;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.WatchedCalls;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.storage.disk.DiskFileStore;
import clickledger.storage.disk.WriteThrottle;
import clickledger.testkit.DiskTrace;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdFolderTest {
    private static final byte[] CONTENT = {1, 2, 3};
    private static final byte[] OTHER_CONTENT = {7, 8, 9};

    @TempDir
    Path folder;

    private Path data;
    private Path hot;
    private FileRef file;

    @BeforeEach
    void writeAFile() {
        data = folder.resolve("data");
        hot = data.resolve("files/old");
        try (DiskFileStore store = new DiskFileStore(hot.getParent());
                FileStore.Sink sink = store.create("old")) {
            sink.write(CONTENT);
            file = sink.finish();
        }
    }

    @Test
    void aMovedFileIsReadAndDeletedByItsName() throws IOException {
        move(folder.resolve("cold"));

        assertThat(hot).isSymbolicLink();
        assertThat(hot.toRealPath()).hasParent(folder.resolve("cold")).hasBinaryContent(CONTENT);
        try (DiskFileStore store = new DiskFileStore(hot.getParent())) {
            byte[] read = new byte[CONTENT.length];
            store.read("old", 0, read, 0, read.length);
            assertThat(read).isEqualTo(CONTENT);
            store.delete("old");
            assertThat(store.list()).isEmpty();
        }
        assertThat(folder.resolve("cold")).isEmptyDirectory();
    }

    /** A folder with something in it stands for a file on a read-only disk, which would stop root too. */
    @Test
    void aFileIsDeletedThoughTheColdDiskKeepsItsBytes() throws IOException {
        move(folder.resolve("cold"));
        Path cold = hot.toRealPath();
        Files.delete(cold);
        Files.createDirectories(cold.resolve("obstacle"));

        try (DiskFileStore store = new DiskFileStore(hot.getParent())) {
            store.delete("old");

            assertThat(store.exists("old")).isFalse();
        }
    }

    @Test
    void aDataFolderWithItsColdFilesInsideCanBeMoved() throws IOException {
        move(data.resolve("cold"));

        Files.move(data, folder.resolve("elsewhere"));

        assertThat(folder.resolve("elsewhere/files/old")).isSymbolicLink().hasBinaryContent(CONTENT);
    }

    @Test
    void aFileOfAFolderThatIsALinkCanStillBeRead() throws IOException {
        linkTheFolderToAnotherDisk();

        move(data.resolve("cold"));

        assertThat(hot).isSymbolicLink().hasBinaryContent(CONTENT);
        assertThat(ColdFolder.isDue(hot, data.resolve("cold"))).isFalse();
    }

    @Test
    void aLinkThatDiedWhenItsFolderMovedIsMadeAgain() throws IOException {
        move(data.resolve("cold"));
        linkTheFolderToAnotherDisk();
        assertThat(Files.exists(hot)).isFalse();
        assertThat(ColdFolder.isDue(hot, data.resolve("cold"))).isTrue();

        move(data.resolve("cold"));

        assertThat(hot).isSymbolicLink().hasBinaryContent(CONTENT);
    }

    @Test
    void aLinkThatIsSetAsideWhileItIsMadeAgainKeepsItsTarget() throws IOException {
        move(data.resolve("cold"));
        Path onlyCopy = hot.toRealPath();
        linkTheFolderToAnotherDisk();
        BlobStore store = WatchedCalls.of(
                BlobStore.class, new FolderBlobStore(new LocalDisk(data), name -> name + ".drafts"), (method, _) -> {
                    if (method.equals("upload")) {
                        Files.move(hot, data.resolve("aside"));
                    }
                });

        assertThat(new ColdFolder(data.resolve("cold"), data, store).take(hot, file))
                .isTrue();

        assertThat(onlyCopy).hasBinaryContent(CONTENT);
    }

    @Test
    void aCopyThatTakesTheFilesPlaceDuringItsMoveStays() throws IOException {
        BlobStore real = new FolderBlobStore(new LocalDisk(data), name -> name + ".drafts");
        BlobStore store = (BlobStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {BlobStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(real, arguments);
                    if (method.getName().equals("upload")) {
                        Files.move(hot, data.resolve("aside"));
                        Files.write(hot, OTHER_CONTENT);
                    }
                    return result;
                });

        assertThat(new ColdFolder(data.resolve("cold"), data, store).take(hot, file))
                .isTrue();

        assertThat(hot).hasBinaryContent(OTHER_CONTENT);
        assertThat(data.resolve("cold")).isEmptyDirectory();
    }

    private void linkTheFolderToAnotherDisk() throws IOException {
        Path disk = Files.createDirectories(folder.resolve("second/disk"));
        Files.createSymbolicLink(hot.getParent(), Files.move(hot.getParent(), disk.resolve("files")));
    }

    /** Whatever read the folder for drafts would delete the one that is put there. */
    @Test
    void aCrashsDraftIsDiscardedWithoutReadingTheFolder() throws IOException {
        Path cold = Files.createDirectory(folder.resolve("cold"));
        Path drafts = Files.createDirectory(folder.resolve("cold.drafts"));
        Path unseen = Files.createFile(DiskFileStore.draftOf(cold.resolve("other")));
        Files.createFile(DiskFileStore.draftOf(drafts.resolve("other")));

        move(cold);

        assertThat(drafts).isEmptyDirectory();
        assertThat(unseen).exists();
    }

    @Test
    void aColdCopyIsDurableBeforeTheLinkThatReplacesTheFile() throws IOException {
        Files.createDirectory(folder.resolve("cold"));
        Files.createDirectory(folder.resolve("cold.drafts"));

        assertThat(DiskTrace.of(folder, () -> move(folder.resolve("cold"))))
                .map(step -> step.replaceFirst("\\.crc-\\w+", ""))
                .containsExactly(
                        "write cold.drafts/old.draft", "sync cold.drafts/old.draft", "sync cold", "sync data/files");
    }

    @Test
    void aFileThatTheStoreDoesNotTakeStaysWhereItIs() {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
        disk.setFull(true);
        ColdFolder cold =
                new ColdFolder(folder.resolve("cold"), data, new FolderBlobStore(disk, name -> name + ".drafts"));

        assertThatThrownBy(() -> cold.take(hot, file)).hasMessageContaining("No space left");

        assertThat(Files.isSymbolicLink(hot)).isFalse();
        assertThat(hot).hasBinaryContent(CONTENT);
    }

    @Test
    void aDamagedFileStaysWhereItIs() throws IOException {
        Files.write(hot, new byte[] {1, 2, 4});

        assertThatThrownBy(() -> move(folder.resolve("cold"))).isInstanceOf(DamagedFileException.class);

        assertThat(hot).isRegularFile();
        assertThat(folder.resolve("cold")).isEmptyDirectory();
    }

    @Test
    void twoNodesThatShareAFolderKeepTheirOwnBytesUnderOneName() throws IOException {
        move(folder.resolve("cold"));
        Path first = hot;

        hot = folder.resolve("other/files/old");
        try (DiskFileStore store = new DiskFileStore(hot.getParent());
                FileStore.Sink sink = store.create("old")) {
            sink.write(OTHER_CONTENT);
            file = sink.finish();
        }
        move(folder.resolve("cold"));

        assertThat(first).isSymbolicLink().hasBinaryContent(CONTENT);
        assertThat(hot).isSymbolicLink().hasBinaryContent(OTHER_CONTENT);
    }

    @Test
    void aFileUnderANameWithoutAChecksumIsMovedAgainAndLeftToItsOtherUsers() throws IOException {
        Path shared = linkToSharedFile(CONTENT);
        assertThat(ColdFolder.isDue(hot, folder.resolve("cold"))).isTrue();

        move(folder.resolve("cold"));

        assertThat(ColdFolder.isDue(hot, folder.resolve("cold"))).isFalse();
        Files.write(shared, OTHER_CONTENT, StandardOpenOption.TRUNCATE_EXISTING);
        assertThat(hot).hasBinaryContent(CONTENT);
    }

    @Test
    void anotherClustersFileIsNeitherServedNorDeleted() throws IOException {
        Path shared = linkToSharedFile(OTHER_CONTENT);
        assertThatThrownBy(() -> move(folder.resolve("cold"))).isInstanceOf(DamagedFileException.class);
        assertThat(hot).doesNotExist();

        Files.createSymbolicLink(hot, shared);
        try (DiskFileStore store = new DiskFileStore(hot.getParent())) {
            store.delete("old");
        }
        assertThat(shared).hasBinaryContent(OTHER_CONTENT);
    }

    /** So a cold disk that hangs in a sync holds no turn either. */
    @Test
    void aLargeFileMovesWithoutTheDataDisksTurn() throws IOException {
        try (DiskFileStore store = new DiskFileStore(hot.getParent());
                FileStore.Sink sink = store.create("old")) {
            sink.write(new byte[3 * WriteThrottle.PIECE_BYTES]);
            file = sink.finish();
        }
        FutureTask<Path> moving = new FutureTask<>(() -> {
            move(folder.resolve("cold"));
            return hot;
        });

        WriteThrottle.take(() -> {
            Thread.ofPlatform().daemon().start(moving);
            assertThat(moving).succeedsWithin(Duration.ofMinutes(1));
        });

        assertThat(hot).isSymbolicLink();
    }

    @Test
    void aFileMovesOnToANewColdFolderAndFreesOnlyWhatIsInTheDataFolder() throws IOException {
        move(data.resolve("cold"));

        move(folder.resolve("second"));
        assertThat(data.resolve("cold")).isEmptyDirectory();

        move(folder.resolve("third"));
        assertThat(folder.resolve("second")).isNotEmptyDirectory();
        assertThat(hot.toRealPath()).hasParent(folder.resolve("third")).hasBinaryContent(CONTENT);
    }

    @Test
    void anotherPathToTheSameColdFolderDeletesNothing() throws IOException {
        move(data.resolve("cold"));

        move(Files.createSymbolicLink(folder.resolve("alias"), data.resolve("cold")));

        assertThat(hot).hasBinaryContent(CONTENT);
    }

    private Path linkToSharedFile(byte[] content) throws IOException {
        Path shared = Files.write(folder.resolve("old"), content);
        Files.delete(hot);
        Files.createSymbolicLink(hot, shared);
        return shared;
    }

    private void move(Path to) throws IOException {
        new ColdFolder(to, data).take(hot, file);
    }
}
