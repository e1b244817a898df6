package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStoreTest {
    @TempDir
    Path folder;

    @Test
    void knowsItsWorkingFilesAfterARestartWithoutReadingTheFolder() throws IOException {
        try (FolderStore store = FolderStore.open(folder)) {
            for (String name : List.of("run-1", "run-2", "runs-1", archived(1), archived(2))) {
                write(store, name);
            }
            store.create("run-3").close();
            store.delete("run-1");
            store.keepForEver(archived(1));
        }
        Files.createFile(folder.resolve("run-seen-only-by-a-listing"));

        try (FolderStore store = FolderStore.open(folder)) {
            assertThat(store.listWorkingFiles("run-")).containsExactly("run-2");
            assertThat(store.listWorkingFiles("attempts-")).containsExactly(archived(2));
            assertThat(store.exists(archived(1))).isTrue();
            assertThat(store.exists("run-1")).isFalse();
        }
    }

    @Test
    void aMarkerWithoutItsFileIsNoFile() throws IOException {
        try (FolderStore store = FolderStore.open(folder)) {
            write(store, archived(1));
            Files.delete(folder.resolve(archived(1)));

            assertThat(store.listWorkingFiles("attempts-")).isEmpty();
        }
    }

    @Test
    void anUnfinishedFileIsRemovedAtTheNextOpening() throws IOException {
        try (FolderStore store = FolderStore.open(folder);
                FileStore.Sink unfinished = store.create("run-1")) {
            unfinished.write(new byte[1 << 20]);
            assertThat(store.list()).isEmpty();

            FolderStore.open(folder).close();

            try (Stream<Path> all = Files.walk(folder)) {
                assertThat(all).noneMatch(path -> path.getFileName().toString().startsWith("run-1"));
            }
        }
    }

    @Test
    void aFolderWithoutMarkersIsReadOnceAndOnlyItsNewestArchiveFilesAreMarked() throws IOException {
        for (int segment = 0; segment < 1000; segment++) {
            Files.createFile(folder.resolve(archived(segment)));
        }
        Files.createFile(folder.resolve("run-1"));
        Path draft = Files.createFile(folder.resolve("run-2." + UUID.randomUUID() + ".draft"));
        // What a kill during an earlier try has left.
        Files.createDirectories(folder.resolve(".work/markers"));

        try (FolderStore store = FolderStore.open(folder)) {
            assertThat(store.listWorkingFiles("run-")).containsExactly("run-1");
            assertThat(store.listWorkingFiles("attempts-")).hasSize(256).endsWith(archived(999));
            assertThat(draft).doesNotExist();
        }
    }

    private static String archived(long segment) {
        return ArchiveNames.of("attempts", ShardId.click(0), segment, "0".repeat(16));
    }

    private static void write(FileStore store, String name) {
        try (FileStore.Sink sink = store.create(name)) {
            sink.finish();
        }
    }
}
