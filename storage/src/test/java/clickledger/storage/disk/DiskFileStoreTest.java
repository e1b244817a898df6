package clickledger.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFileStoreTest {
    @TempDir
    Path directory;

    @Test
    void storesTheSameAsTheSimulatedStore() {
        byte[] content = new byte[5_000_001];
        new Random(1).nextBytes(content);
        try (DiskFileStore store = new DiskFileStore(directory)) {
            assertThat(write(store, content)).isEqualTo(write(new MemoryFileStore(), content));
            byte[] read = new byte[content.length];
            store.read("file", 0, read, 0, read.length);
            assertThat(read).isEqualTo(content);
            assertThatThrownBy(() -> store.read("file", 1, read, 0, read.length))
                    .isInstanceOf(DamagedFileException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4096, 1 << 20, 3_000_001})
    void anUncachedFileHasExactlyItsBytes(int sizeBytes) throws IOException {
        byte[] content = new byte[sizeBytes];
        new Random(2).nextBytes(content);
        try (DiskFileStore store = new DiskFileStore(directory);
                FileStore.Sink sink = store.createUncached("file")) {
            sink.write(content);
            assertThat(sink.finish()).isEqualTo(write(new MemoryFileStore(), content));
        }
        Path file = directory.resolve("file");
        assertThat(Files.readAllBytes(file)).isEqualTo(content);
    }

    @Test
    void anUnfinishedFileIsNeverSeenAndIsRemovedAtStart() {
        try (DiskFileStore store = new DiskFileStore(directory);
                FileStore.Sink sink = store.create("file")) {
            sink.write(new byte[1 << 20]);
            assertThat(store.list()).isEmpty();
            new DiskFileStore(directory).close();
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void aRetiredFileIsNotMistakenForDamage() throws IOException {
        try (DiskFileStore store = new DiskFileStore(directory)) {
            write(store, new byte[1]);
            store.delete("file");
            assertThatThrownBy(() -> store.read("file", 0, new byte[1], 0, 1)).isInstanceOf(Refusal.class);
            write(store, new byte[1]);
            Files.delete(directory.resolve("file"));
            assertThatThrownBy(() -> store.read("file", 0, new byte[1], 0, 1)).isInstanceOf(DamagedFileException.class);
        }
    }

    /** A file that is gone from its folder can be read only while it is open. */
    @Test
    void oneFolderMayKeepMostOfTheOpenFilesAndClosesOnlyItsOwn() throws IOException {
        List<String> names = LongStream.range(0, Math.min(2000, Descriptors.FOR_CACHED_FILES / 2))
                .mapToObj(number -> "run-" + number)
                .toList();
        byte[] read = new byte[1];
        try (DiskFileStore store = new DiskFileStore(directory)) {
            for (String name : names) {
                Path file = Files.write(directory.resolve(name), new byte[] {1});
                store.read(name, 0, read, 0, 1);
                Files.delete(file);
            }
            DiskFileStore other = new DiskFileStore(directory.resolve("other"));
            Path namesake = Files.write(other.directory().resolve("run-0"), new byte[] {2});
            other.read("run-0", 0, read, 0, 1);
            assertThat(read).containsExactly(2);
            Files.delete(namesake);
            other.close();

            assertThatThrownBy(() -> other.read("run-0", 0, read, 0, 1)).isInstanceOf(DamagedFileException.class);
            for (String name : names) {
                store.read(name, 0, read, 0, 1);
                assertThat(read).containsExactly(1);
            }
        }
    }

    @Test
    void aSmallFileCarriesItsVersionAndChecksum() throws IOException {
        Path file = directory.resolve("small");
        FileRef value = new FileRef("a", 1, 2);
        assertThat(Durable.read(file, 2, FileRef.class)).isEmpty();
        Durable.write(file, 2, value);
        assertThat(Durable.read(file, 2, FileRef.class)).contains(value);
        assertThatThrownBy(() -> Durable.read(file, 1, FileRef.class)).hasMessageContaining("needs a newer");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 2] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> Durable.read(file, 2, FileRef.class)).isInstanceOf(DamagedFileException.class);
    }

    private static FileRef write(FileStore store, byte[] content) {
        try (FileStore.Sink sink = store.create("file")) {
            sink.write(content);
            return sink.finish();
        }
    }
}
