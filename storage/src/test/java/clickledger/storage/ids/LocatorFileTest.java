package clickledger.storage.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocatorFileTest {
    private static final int[] STATES = {
        RowMarks.INVALID,
        RowMarks.CLICK,
        RowMarks.DUPLICATE,
        RowMarks.VERDICT,
        RowMarks.CLICK | RowMarks.REPLACED,
        RowMarks.DUPLICATE | RowMarks.REPLACED
    };

    /** The small file has each of its bits flipped in turn. The large one is read back in several pieces. */
    @ParameterizedTest
    @CsvSource({"100, 1", "40000, 9973"})
    void aFileThatPassesItsChecksumsWithOneWrongBitIsRefusedAndDeleted(int rows, int bitsApart) {
        Random random = new Random(rows);
        RowMarks marks = new RowMarks(
                random.longs(rows)
                        .map(hash -> (hash & IdHash.MASK) | STATES[random.nextInt(STATES.length)])
                        .toArray(),
                rows);
        long[] moves = random.longs(10).map(hash -> (hash & IdHash.MASK) | 3).toArray();
        MemoryFileStore sound = new MemoryFileStore();
        CheckedFile right = new CheckedFile(sound, LocatorFile.write(sound, 0, marks, moves));

        for (int bit = 0; bit < right.length() * Byte.SIZE; bit += bitsApart) {
            byte[] wrong = right.read(0, (int) right.length());
            wrong[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            FileStore store = new Substituting(new MemoryFileStore(), wrong);

            assertThatThrownBy(() -> LocatorFile.write(store, 0, marks, moves), "bit %d", bit)
                    .hasMessage("ids-0000000000.locator differed from its segment when it was read back");
            assertThat(store.list()).isEmpty();
        }
    }

    /** A fifth of the rows have one hash, whose bucket takes several reads. The marks in memory are searched row by row. */
    @ParameterizedTest
    @CsvSource({"1", "2", "30", "300", "3000", "100000"})
    void anyNumberOfHashesFindsWhatAScanFinds(int sought) {
        Random random = new Random(sought);
        int rows = 200_000;
        long[] hashes = random.longs(rows).map(hash -> hash & IdHash.MASK).toArray();
        RowMarks marks = new RowMarks(
                IntStream.range(0, rows)
                        .mapToLong(row -> hashes[row % 5 == 0 ? 0 : row] | STATES[random.nextInt(STATES.length)])
                        .toArray(),
                rows);
        MemoryFileStore store = new MemoryFileStore();
        LocatorFile file = new LocatorFile(
                new CheckedFile(store, LocatorFile.write(store, 0, marks, new long[0])), sought % 2 == 0);
        long[] wanted = IntStream.range(0, sought)
                .mapToLong(i -> i % 3 == 2 ? random.nextLong() & IdHash.MASK : hashes[i + (sought == 300 ? 1 : 0)])
                .sorted()
                .distinct()
                .toArray();

        for (boolean clicksOnly : List.of(true, false)) {
            assertThat(file.matches(wanted, clicksOnly).stream().toList())
                    .isNotEmpty()
                    .isEqualTo(marks.matches(wanted, clicksOnly).stream().toList());
        }
    }

    /** Stores this content with sound checksums, whatever is written. */
    private record Substituting(FileStore files, byte[] content) implements FileStore {
        @Override
        public Sink create(String name) {
            return new Sink() {
                @Override
                public void write(byte[] bytes, int offset, int length) {}

                @Override
                public FileRef finish() {
                    try (Sink file = new CheckedFile.Writer(files, name)) {
                        file.write(content);
                        return file.finish();
                    }
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void read(String name, long position, byte[] into, int offset, int length) {
            files.read(name, position, into, offset, length);
        }

        @Override
        public List<String> list() {
            return files.list();
        }

        @Override
        public void delete(String name) {
            files.delete(name);
        }
    }
}
