package clickledger.bench.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrafficLineTest {
    @Test
    void numbersAreWrittenAsTheJdkWritesThem() {
        Random random = new Random(1);
        LongStream borders =
                LongStream.iterate(1, n -> n * 10).limit(19).flatMap(n -> LongStream.of(n - 1, n, Long.MAX_VALUE / n));
        LongStream any = random.longs(20_000, 0, Long.MAX_VALUE).map(n -> n >> (n % 63));
        LongStream.concat(borders, any).forEach(number -> {
            int digits = 1 + random.nextInt(16);

            TrafficLine line = new TrafficLine().number(number).text(' ').hex(~number, digits);

            assertThat(new String(line.bytes, 0, line.length, US_ASCII))
                    .isEqualTo(number + " " + "%016x".formatted(~number).substring(16 - digits));
        });
    }
}
