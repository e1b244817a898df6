package clickledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CsvTest {
    @Test
    void textThatLooksGuardedIsGuardedToo() {
        assertThat(written("-x", "'-x", "''-x", "'x", "'")).isEqualTo("'-x,''-x,'''-x,'x,'\r\n");
    }

    @Test
    void noTwoTextsAreSpelledAlike() {
        Random random = new Random(1);
        assertThat(IntStream.range(0, 2000)
                        .mapToObj(_ -> random.ints(random.nextInt(5), 0, 5)
                                .mapToObj(place -> "'-= x".substring(place, place + 1))
                                .collect(Collectors.joining()))
                        .distinct()
                        .map(CsvTest::written))
                .doesNotHaveDuplicates();
    }

    private static String written(String... texts) {
        return new String(Csv.rows(List.of(List.of(texts))), UTF_8);
    }
}
