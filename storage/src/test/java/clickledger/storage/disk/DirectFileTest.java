package clickledger.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectFileTest {
    private static final Path THREAD_IO = Path.of("/proc/thread-self/io");

    @Test
    void writesAreAlignedToABlockAndToAPage() throws IOException {
        assertThat(DirectFile.alignment(512)).isEqualTo(4096);
        assertThat(DirectFile.alignment(128 << 10)).isEqualTo(128 << 10);
    }

    /** The next block may be one that the disk can't give. */
    @Test
    void aReadOfOneBlockTouchesNoOther(@TempDir Path folder) throws IOException {
        assumeTrue(Files.isReadable(THREAD_IO));
        int blockBytes = 64 << 10;
        try (FileChannel file = FileChannel.open(Files.write(folder.resolve("log"), new byte[3 * blockBytes]))) {
            // The first read also loads classes.
            var _ = DirectFile.read(file, blockBytes, 0, blockBytes);
            var _ = bytesReadByThisThread();
            long before = bytesReadByThisThread();

            assertThat(DirectFile.read(file, blockBytes, blockBytes, blockBytes))
                    .hasSize(blockBytes);

            assertThat(bytesReadByThisThread() - before).isLessThan(2L * blockBytes);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 12_288, 4 << 20})
    void blocksThatNoBufferFitsAreRefusedByTheirSize(long blockBytes) {
        assertThatThrownBy(() -> DirectFile.alignment(blockBytes)).hasMessageContaining(blockBytes + " bytes");
    }

    private static long bytesReadByThisThread() throws IOException {
        return Long.parseLong(Files.readAllLines(THREAD_IO).getFirst().replace("rchar: ", ""));
    }
}
