package clickledger.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdFolderTest {
    private static final byte[] CONTENT = {1, 2, 3};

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
        assertThat(folder.resolve("cold/old")).hasBinaryContent(CONTENT);
        try (DiskFileStore store = new DiskFileStore(hot.getParent())) {
            byte[] read = new byte[CONTENT.length];
            store.read("old", 0, read, 0, read.length);
            assertThat(read).isEqualTo(CONTENT);
            store.delete("old");
            assertThat(store.list()).isEmpty();
        }
        assertThat(folder.resolve("cold")).isEmptyDirectory();
    }

    @Test
    void aDataFolderWithItsColdFilesInsideCanBeMoved() throws IOException {
        move(data.resolve("cold"));

        Files.move(data, folder.resolve("elsewhere"));

        assertThat(folder.resolve("elsewhere/files/old")).isSymbolicLink().hasBinaryContent(CONTENT);
    }

    @Test
    void aDamagedFileStaysWhereItIs() throws IOException {
        Files.write(hot, new byte[] {1, 2, 4});

        assertThatThrownBy(() -> move(folder.resolve("cold"))).isInstanceOf(DamagedFileException.class);

        assertThat(ColdFolder.isHot(hot)).isTrue();
        assertThat(folder.resolve("cold")).isEmptyDirectory();
    }

    private void move(Path to) throws IOException {
        try (ColdFolder cold = new ColdFolder(to, data)) {
            cold.take(hot, file);
        }
    }
}
