package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ByteWriter;
import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UuidPageTest {
    /** The digits that the ids are drawn from: only short codes, only long ones, and mixes. */
    @ParameterizedTest
    @ValueSource(strings = {"0123456789abcdef", "0", "d", "e", "f", "ef", "0e", "2f", "0123456789abcd", "00000000000f"})
    void zstdReadsAllTheIdsAndWeReadEach(String digits) {
        SplittableRandom random = new SplittableRandom(digits.hashCode());
        ByteWriter frame = new ByteWriter(0);
        for (int page = 0; page < 20; page++) {
            long[] halves = new long[2 * UuidPage.ROWS];
            Arrays.setAll(halves, _ -> draw(digits, random));

            UuidPage.write(halves, frame);

            ByteWriter expected = new ByteWriter(0);
            long[] lengths = new long[UuidPage.ROWS];
            Arrays.fill(lengths, 36);
            new DeltaWriter().write(lengths, lengths.length, expected);
            for (int row = 0; row < UuidPage.ROWS; row++) {
                String id = new UUID(halves[2 * row], halves[2 * row + 1]).toString();
                expected.write(id.getBytes(US_ASCII), 0, id.length());
                assertThat(UuidPage.idAt(frame.array(), 0, frame.size(), row)).isEqualTo(id);
            }
            assertThat(Zstd.decompress(frame.toArray())).isEqualTo(expected.toArray());
            assertThat(UuidPage.is(frame.array(), 0, frame.size())).isTrue();
            byte[] zstds = Zstd.compress(expected.toArray());
            assertThat(UuidPage.is(zstds, 0, zstds.length)).isFalse();
        }
    }

    private static long draw(String digits, SplittableRandom random) {
        return random.ints(16, 0, digits.length())
                .mapToLong(at -> Character.digit(digits.charAt(at), 16))
                .reduce(0, (bits, digit) -> bits << 4 | digit);
    }
}
