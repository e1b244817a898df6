package clickledger.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ColumnPageTest {
    private record Row(long number, BigInteger money, String text) {}

    @Test
    void anyRowsAreReadBack() {
        String[] texts = {null, "", "a", "a", "返\n\"", "😀".repeat(200)};
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<Row> rows = Stream.generate(() -> new Row(
                            random.nextLong() >> random.nextInt(64),
                            new BigInteger(random.nextInt(127), random)
                                    .multiply(BigInteger.valueOf(random.nextInt(-1, 2))),
                            texts[random.nextInt(texts.length)]))
                    .limit(seed)
                    .toList();
            ColumnWriter writer = new ColumnWriter(3);
            rows.forEach(row -> writer.number(row.number).money(row.money).text(row.text));

            ColumnPage page = new ColumnPage(writer.finish(seed % 2 == 0 ? null : "next"));

            assertThat(page.nextCursor()).isEqualTo(seed % 2 == 0 ? null : "next");
            assertThat(page.watermarkMs()).isNull();
            assertThat(Stream.generate(() -> new Row(page.number(0), page.money(1), page.optionalText(2)))
                            .limit(page.rows()))
                    .isEqualTo(rows);
        }
    }

    @Test
    void itsBytesAreAsSpecifiedAndAnyDamageIsNoticed() {
        ColumnWriter writer = new ColumnWriter(3);
        writer.number(5).money(BigInteger.TEN).text("a");
        writer.number(4).money(BigInteger.ONE.negate()).text("a");
        byte[] page = writer.finish("c", 7L);

        assertThat(HexFormat.of().formatHex(page, 0, page.length - 4))
                .isEqualTo("0363" + "0337" + "0203" + "020a01" + "0400140001" + "03036101");
        for (int at = 0; at < page.length; at++) {
            byte[] cut = Arrays.copyOf(page, at);
            byte[] changed = page.clone();
            changed[at] ^= 1;
            assertThatThrownBy(() -> new ColumnPage(cut)).hasMessageContaining("cut short");
            assertThatThrownBy(() -> new ColumnPage(changed)).hasMessageContaining("damaged");
        }
    }
}
