package clickledger.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckedFileTest {
    private final MemoryFileStore store = new MemoryFileStore();
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1019, 1020, 1021, 2040, 50_000})
    void readsAnyRange(int length) {
        byte[] content = new byte[length];
        random.nextBytes(content);
        CheckedFile file = write(content);
        assertThat(file.length()).isEqualTo(length);
        for (int i = 0; i < 200; i++) {
            int from = random.nextInt(length + 1);
            int to = from + random.nextInt(length - from + 1);
            assertThat(file.read(from, to - from)).isEqualTo(Arrays.copyOfRange(content, from, to));
        }
    }

    @Test
    void noticesEveryFlippedByte() {
        CheckedFile file = write(new byte[2500]);
        byte[] stored = store.bytes("file");
        for (int i = 0; i < stored.length; i++) {
            stored[i] ^= 4;
            assertThatThrownBy(() -> file.read(0, 2500)).isInstanceOf(DamagedFileException.class);
            stored[i] ^= 4;
        }
    }

    @Test
    void noticesABlockInTheWrongPlace() {
        CheckedFile file = write(new byte[2500]);
        System.arraycopy(store.bytes("file"), 0, store.bytes("file"), 1024, 1024);
        assertThatThrownBy(() -> file.read(1020, 1)).hasMessageContaining("block 1");
    }

    private CheckedFile write(byte[] content) {
        try (CheckedFile.Writer writer = new CheckedFile.Writer(store, "file")) {
            writer.write(content);
            return new CheckedFile(store, writer.finish());
        }
    }
}
