package clickledger.cluster.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What every store must do, so that the simulation's stands for a real one. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class BlobStoreTest {
    private static final String KEY = "shard/file";

    private final boolean simulated;
    private final byte[] content = new byte[(2 << 20) + 17];
    private BlobStore store;
    private FileRef file;

    BlobStoreTest(boolean simulated) {
        this.simulated = simulated;
    }

    @BeforeEach
    void uploadAFile(@TempDir Path root) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        store = new FolderBlobStore(
                simulated ? new SimulatedDisk(random) : new LocalDisk(root), folder -> folder + ".drafts");
        random.nextBytes(content);
        CRC32C crc = new CRC32C();
        crc.update(content);
        file = new FileRef("file", content.length, (int) crc.getValue());
        store.upload(KEY, file, out -> out.write(content));
    }

    @Test
    void anObjectIsReadListedMovedAndDeleted() throws IOException {
        assertThat(download()).isEqualTo(content);

        store.put("shard/deeper/small", new byte[] {1});
        store.move(KEY, "shard/moved");

        assertThat(store.list("shard")).containsExactly("deeper", "moved");
        assertThat(store.get(KEY)).isEmpty();
        assertThat(store.sizeBytes("shard/moved")).isEqualTo(content.length);
        store.delete("shard/moved");
        store.delete("shard/moved");
        assertThat(store.sizeBytes("shard/moved")).isEqualTo(-1);
    }

    @Test
    void anUploadThatFailsOrHasOtherBytesReplacesNothing() throws IOException {
        assertThatThrownBy(() -> store.upload(KEY, file, out -> out.write(new byte[content.length])))
                .isInstanceOf(DamagedFileException.class);
        assertThatThrownBy(() -> store.upload(KEY, new FileRef("file", 1, 0), _ -> {}))
                .isInstanceOf(DamagedFileException.class);
        assertThatThrownBy(() -> store.upload(KEY, file, out -> {
                    out.write(content, 0, 1 << 20);
                    throw new IOException("the source is gone");
                }))
                .hasMessage("the source is gone");

        assertThat(download()).isEqualTo(content);
    }

    @Test
    void aDownloadNamesWhatIsWrong() throws IOException {
        content[1 << 20] ^= 1;
        store.put(KEY, content);
        assertThatThrownBy(this::download).hasMessageEndingWith(KEY + " is damaged: it fails its checksum");
        store.put(KEY, new byte[1]);
        assertThatThrownBy(this::download).hasMessageEndingWith("it has another size");
        store.delete(KEY);
        assertThatThrownBy(this::download).hasMessageEndingWith("it is missing");
    }

    private byte[] download() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        store.download(KEY, file, out);
        return out.toByteArray();
    }
}
