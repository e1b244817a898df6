package clickledger.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.testkit.DiskTrace;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is synced after its last write and before it gets its name, and its folder after that. */
class DurabilityTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFinishedFileAndItsFolderAreSynced(boolean uncached) throws IOException {
        try (DiskFileStore store = new DiskFileStore(root)) {
            assertThat(DiskTrace.of(root, () -> finish(uncached ? store.createUncached("f") : store.create("f"))))
                    .containsExactly("write f.draft", "sync f.draft", "sync .");
        }
    }

    @Test
    void aReplacedSmallFileAndItsFolderAreSynced() throws IOException {
        assertThat(DiskTrace.of(root, () -> Durable.replace(root.resolve("f"), new byte[10])))
                .containsExactly("write f.draft", "sync f.draft", "sync .");
    }

    @Test
    void eachNewFolderIsSyncedIntoItsParent() throws IOException {
        assertThat(DiskTrace.of(root, () -> new DiskFileStore(root.resolve("a/b/c")).close()))
                .containsExactly("sync .", "sync a", "sync a/b");
    }

    private static FileRef finish(FileStore.Sink sink) {
        try (sink) {
            sink.write(new byte[5000]);
            return sink.finish();
        }
    }
}
