package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation finds a bug only if its store behaves as the real one does. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class StoreContractTest {
    private static final String FOLDER = "click-1/files";

    @Parameter
    boolean isReal;

    private Disk disk;
    private Disk.Store store;

    @BeforeEach
    void open(@TempDir Path root) {
        disk = isReal ? new LocalDisk(root) : new SimulatedDisk(new SplittableRandom(0));
        store = disk.openStore(FOLDER);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void itsFolderHoldsMoreThanItsFiles() throws IOException {
        write("b", 1);
        write("a", 1);

        assertThat(store.list()).containsExactly("a", "b");
        assertThat(disk.list(FOLDER)).containsExactly(".work", "a", "b");
    }

    @Test
    void onlyAFilesNameIsTaken() {
        for (String name : List.of(".work", "../log", "a/b", "")) {
            assertThatThrownBy(() -> store.delete(name)).hasMessage("not a file name: " + name);
            assertThatThrownBy(() -> write(name, 1)).hasMessage("not a file name: " + name);
        }
    }

    @Test
    void aFileReplacesAnotherOnlyOnceItIsFinished() {
        write("a", 1);
        try (FileStore.Sink unfinished = store.create("a")) {
            unfinished.write(2);
        }
        assertThat(read("a", 0)).isEqualTo(1);

        FileRef file = write("a", 3);

        assertThat(read("a", 0)).isEqualTo(3);
        assertThat(store.holds(file)).isTrue();
        assertThat(store.listWorkingFiles("a")).containsExactly("a");
    }

    @Test
    void aMissingOrShortFileIsDamagedButADeletedOneIsNot() {
        write("a", 1);
        assertThatThrownBy(() -> read("a", 1)).isInstanceOf(DamagedFileException.class);
        assertThatThrownBy(() -> read("b", 0)).isInstanceOf(DamagedFileException.class);

        store.delete("a");
        store.delete("a");

        assertThat(store.exists("a")).isFalse();
        assertThatThrownBy(() -> read("a", 0)).isInstanceOf(Refusal.class);
    }

    private FileRef write(String name, int value) {
        try (FileStore.Sink sink = store.create(name)) {
            sink.write(value);
            return sink.finish();
        }
    }

    private int read(String name, long position) {
        byte[] value = new byte[1];
        store.read(name, position, value, 0, 1);
        return value[0];
    }
}
