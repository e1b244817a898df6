package clickledger.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckedFileTest {
    private final MemoryFileStore store = new MemoryFileStore();
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1019, 1020, 1021, 2040, 50_000, 400_000})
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

    @Test
    void readsWhatWasWrittenPastFourGibibytes() {
        TailStore tail = new TailStore();
        byte[] filler = new byte[1 << 20];
        byte[] content = new byte[3000];
        random.nextBytes(content);
        try (CheckedFile.Writer writer = new CheckedFile.Writer(tail, "file")) {
            for (int i = 0; i < 4096; i++) {
                writer.write(filler);
            }
            assertThat(writer.position()).isEqualTo(1L << 32);
            writer.write(content);
            CheckedFile file = new CheckedFile(tail, writer.finish());

            assertThat(file.length()).isEqualTo((1L << 32) + content.length);
            assertThat(file.read(1L << 32, content.length)).isEqualTo(content);
        }
    }

    /** Holds one file, and of that only what lies past 4 GiB. */
    private static final class TailStore implements FileStore {
        private final ByteArrayOutputStream tail = new ByteArrayOutputStream();
        private long droppedBytes;

        @Override
        public Sink create(String name) {
            return new Sink() {
                @Override
                public void write(byte[] bytes, int offset, int length) {
                    if (droppedBytes < 1L << 32) {
                        droppedBytes += length;
                    } else {
                        tail.write(bytes, offset, length);
                    }
                }

                @Override
                public FileRef finish() {
                    return new FileRef(name, droppedBytes + tail.size(), 0);
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void read(String name, long position, byte[] into, int offset, int length) {
            System.arraycopy(tail.toByteArray(), Math.toIntExact(position - droppedBytes), into, offset, length);
        }

        @Override
        public List<String> list() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void delete(String name) {
            throw new UnsupportedOperationException();
        }
    }

    private CheckedFile write(byte[] content) {
        try (CheckedFile.Writer writer = new CheckedFile.Writer(store, "file")) {
            writer.write(content);
            return new CheckedFile(store, writer.finish());
        }
    }
}
