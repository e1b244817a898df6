package clickledger.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VarintsTest {
    private final Random random = new Random(1);
    private final long[] values = IntStream.range(0, Long.SIZE)
            .mapToObj(bit -> LongStream.of((1L << bit) - 1, 1L << bit, -1L << bit, random.nextLong() >>> bit))
            .flatMapToLong(some -> some)
            .toArray();

    @Test
    void everyLengthIsWrittenSevenBitsAByteAndReadBack() {
        ByteWriter writer = new ByteWriter(0);
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        for (long value : values) {
            writer.writeUnsigned(value);
            expected.writeBytes(plainly(value));
        }
        assertThat(writer.toArray()).isEqualTo(expected.toByteArray());
        ByteReader reader = new ByteReader(writer.toArray());
        assertThat(LongStream.generate(reader::readUnsigned)
                        .limit(values.length)
                        .toArray())
                .isEqualTo(values);
        assertThat(reader.hasMore()).isFalse();
    }

    @Test
    void aValueThatEndsItsArrayIsRead() {
        for (long value : values) {
            assertThat(new ByteReader(plainly(value)).readUnsigned()).isEqualTo(value);
        }
    }

    private static byte[] plainly(long value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes.write((int) rest | 0x80);
        }
        bytes.write((int) rest);
        return bytes.toByteArray();
    }
}
