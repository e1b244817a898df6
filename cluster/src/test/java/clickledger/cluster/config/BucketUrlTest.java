package clickledger.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URLEncoder;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketUrlTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void anyPrefixAndCredentialsFileAreReadAsTheyWereWritten() {
        for (int round = 0; round < 1000; round++) {
            StringBuilder prefix = new StringBuilder();
            for (int depth = random.nextInt(4); depth > 0; depth--) {
                prefix.append("/a").append(text("aZ0-_.="));
            }
            String file = "/" + text("a /&=?#%+é");
            BucketUrl url = BucketUrl.parse("s3://bills" + prefix + (random.nextBoolean() ? "/" : "") + "?credentials="
                    + URLEncoder.encode(file, UTF_8));
            assertThat(url).hasToString("s3://bills" + prefix + "/");
            assertThat(url.credentials()).isEqualTo(file);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://",
                "gs://bills",
                "s3://key:hush@bills",
                "s3://bills//a",
                "s3://bills/../a",
                "s3://bills?region=",
                "s3://bills?region=a&region=b",
                "s3://bills?secret=hush",
                "s3://bills?credentials=key:hush",
                "s3://bills?endpoint=storage.example",
                "s3://bills?endpoint=https://key:hush@storage.example"
            })
    void aMistakeIsRefusedWithoutShowingASecret(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> BucketUrl.parse(text))
                .withMessageNotContaining("hush");
        assertThatExceptionOfType(ConfigException.class)
                .isThrownBy(() -> Setting.BACKUP_URL.parse(text))
                .withMessageContaining("backup.url")
                .withMessageNotContaining("hush");
    }

    private String text(String letters) {
        return random.ints(random.nextInt(8), 0, letters.length())
                .mapToObj(i -> letters.substring(i, i + 1))
                .collect(Collectors.joining());
    }
}
