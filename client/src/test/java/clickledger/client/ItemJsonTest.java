package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.http.Routes;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ItemJsonTest {
    private static final List<String> AWKWARD = List.of("\"", "\\", "\n", "\r", "\0", "\u007f", "é", "😀", "/", "}");

    private final Random random = new Random(1);

    @Test
    void anyTextAndNumberComeBackAsTheyWere() {
        for (int i = 0; i < 5_000; i++) {
            Instant time = Instant.ofEpochMilli(random.nextLong() >> 20);
            Click click =
                    new Click(text(), random.nextLong(), Long.MIN_VALUE, time, 0, text(), i % 2 == 0 ? null : text());

            byte[] line = ItemJson.of(click);

            JsonNode read = ClientJson.MAPPER.readTree(line);
            assertThat(line).doesNotContain('\n', '\r');
            assertThat(new Click(
                            read.get("click_id").stringValue(),
                            read.get("advertiser_id").longValue(),
                            read.get("ad_id").longValue(),
                            Instant.ofEpochMilli(read.get("event_time").longValue()),
                            read.get("cost_micros").longValue(),
                            read.get("source").stringValue(),
                            read.path("currency").stringValue(null)))
                    .isEqualTo(click);
        }
    }

    @Test
    void anIdHasOneLeaderHoweverItsItemIsWritten() {
        String ranges = IntStream.range(0, 100)
                .mapToObj(i -> "{\"from\":%d,\"node\":%d}".formatted((1L << 32) / 100 * i, i + 1))
                .collect(Collectors.joining(","));
        Routes routes = Routes.parse(
                ("{\"node\":1,\"nodes\":[],\"advertisers\":[],\"clicks\":[" + ranges + "]}").getBytes(UTF_8));
        for (int i = 0; i < 5_000; i++) {
            String id = text();
            String quoted = ClientJson.MAPPER.writeValueAsString(id);
            String escaped = id.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining("", "\"", "\""));
            byte[] bytes = id.getBytes(UTF_8);

            assertThat(List.of(
                            "{\"click_id\":" + quoted + "}",
                            "{\"click_id\":" + quoted + ",\"ad_id\":12345}",
                            "{\"click_id\":" + escaped + ",\"ad_id\":12345}",
                            "{ \"click\\u005fid\" : " + quoted + " }",
                            "{\"note\":{\"click_id\":\"other\"},\"tags\":[\"click_id\"],\"click_id\":" + quoted + "}"))
                    .map(line -> line.getBytes(UTF_8))
                    .map(line -> routes.leaderOfKey(ItemIds.keyOf(line, 0, line.length)))
                    .containsOnly(routes.leaderOfClick(bytes, 0, bytes.length));
        }
    }

    private String text() {
        boolean plain = random.nextBoolean();
        return IntStream.range(0, random.nextInt(40))
                .mapToObj(_ -> plain || random.nextInt(8) > 0
                        ? Character.toString('a' + random.nextInt(26))
                        : AWKWARD.get(random.nextInt(AWKWARD.size())))
                .collect(Collectors.joining());
    }
}
