package clickledger.server.ingest;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static clickledger.server.http.TestClient.click;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import clickledger.core.model.Attempt;
import clickledger.server.http.Problem;
import clickledger.server.http.TestClient;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchParserTest {
    /** A good click, but for one field, which gets this JSON text or, for null, is left out. */
    private static String with(String field, String value) {
        Map<String, String> fields = new LinkedHashMap<>();
        TestClient.parse(click("x"))
                .properties()
                .forEach(e -> fields.put(e.getKey(), e.getValue().toString()));
        fields.put(field, value);
        return fields.entrySet().stream()
                .filter(e -> e.getValue() != null)
                .map(e -> "\"" + e.getKey() + "\":" + e.getValue())
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static Attempt only(String item) {
        Parsed parsed = Parsed.of(item, BodyFormat.JSON);
        assertThat(parsed.faults()).isEmpty();
        return parsed.attempts().get(0);
    }

    static Stream<Arguments> badItems() {
        return Stream.of(
                arguments(with("click_id", null), "click_id is missing"),
                arguments(with("click_id", "null"), "click_id is missing"),
                arguments(with("click_id", "\"\""), "click_id has 0 characters"),
                arguments(with("click_id", "\"" + "x".repeat(129) + "\""), "click_id has 129 characters"),
                arguments(with("click_id", "\"" + "x".repeat(200_000) + "\""), "'click_id': a name or a value is far"),
                arguments(with("click_id", "\"café\""), "click_id has U+00E9 at position 3"),
                arguments(with("click_id", "\"a\\tb\""), "click_id has U+0009"),
                arguments(with("click_id", "\"a\\u007f\""), "click_id has U+007F"),
                arguments(with("click_id", "12"), "click_id must be a string, not a number"),
                arguments(with("click_id", "{\"a\":[1]}"), "click_id must be a string, not an object"),
                arguments(with("advertiser_id", null), "advertiser_id is missing"),
                arguments(with("advertiser_id", "0"), "advertiser_id must be a positive whole number"),
                arguments(with("advertiser_id", "-3"), "advertiser_id must be a positive whole number"),
                arguments(with("advertiser_id", "\"+3\""), "advertiser_id must be a positive whole number"),
                arguments(with("advertiser_id", "\"\""), "advertiser_id must be a positive whole number"),
                arguments(with("advertiser_id", "true"), "not true"),
                arguments(with("ad_id", "9223372036854775808"), "ad_id '9223372036854775808' is too large"),
                arguments(with("ad_id", "\"18446744073709551617\""), "is too large"),
                arguments(with("ad_id", "1.2345678901234568e18"), "has a fraction or an exponent"),
                arguments(with("ad_id", "9".repeat(5_000)), "far too long"),
                arguments(with("event_time", null), "event_time is missing"),
                arguments(with("event_time", "1799150400"), "event_time 1799150400 looks like epoch seconds"),
                arguments(with("event_time", "\"1799150400\""), "looks like epoch seconds"),
                arguments(with("event_time", "1799150400.25"), "milliseconds (not seconds)"),
                arguments(with("event_time", "1799150400000000"), "looks like epoch microseconds"),
                arguments(with("event_time", "99999999999999999999999"), "looks like epoch microseconds"),
                arguments(with("event_time", "-1"), "event_time -1 is negative"),
                arguments(with("event_time", "\"2027-01-05T12:00:00\""), "has no offset"),
                arguments(with("event_time", "\"2027-01-05 12:00:00.120\""), "has no offset"),
                arguments(with("event_time", "\"2027-01-05T12:00:00+0900\""), "with a colon"),
                arguments(with("event_time", "\"2027-01-05\""), "has no time of day"),
                arguments(with("event_time", "\"2027-01-05T12:00Z\""), "has no seconds"),
                arguments(with("event_time", "\"2027-02-30T12:00:00Z\""), "is not a valid time"),
                arguments(with("event_time", "\"2027-01-05T24:00:00Z\""), "is not a valid time"),
                arguments(with("event_time", "\"2027-01-05T12:00:00Z!\""), "is not a valid time"),
                arguments(with("event_time", "\"2027-01-05T12:00:00+25:00\""), "is not a valid time"),
                arguments(with("event_time", "\"01/05/2027\""), "is not a valid time"),
                arguments(with("event_time", "\"\""), "is not a valid time"),
                arguments(with("cost_micros", null), "cost_micros is missing"),
                arguments(with("cost_micros", "-1"), "cost_micros '-1' is out of range"),
                arguments(with("cost_micros", "1000000000001"), "is out of range"),
                arguments(with("cost_micros", "18446744073709551621"), "is out of range"),
                arguments(with("cost_micros", "0.25"), "cost_micros '0.25' has a fraction"),
                arguments(with("cost_micros", "\"0.25\""), "must be a whole number of micros, of at most 13 digits"),
                arguments(with("cost_micros", "NaN"), "not valid JSON at or after 'cost_micros'"),
                arguments(with("cost_micros", "007"), "not valid JSON at or after 'cost_micros'"),
                arguments(with("source", "\"" + "s".repeat(129) + "\""), "source has 129 characters"),
                arguments(with("source", "\"\\ud83d\""), "source"),
                arguments(with("currency", "\"JPY\""), "currency is 'JPY', but this cluster bills in USD"),
                arguments(with("currency", "\"USDT\""), "currency is 'USDT'"),
                arguments(with("currency", "840"), "currency must be a string"),
                arguments(with("source", "7"), "source must be a string"),
                arguments(with("extra", "[".repeat(5_000) + "]".repeat(5_000)), "nested more than 64 deep"),
                arguments(with("cost_micros", "1,\"cost_micros\":2"), "cost_micros is given more than once"),
                arguments(with("source", "null,\"source\":\"a\""), "source is given more than once"),
                arguments("[" + click("inner") + "]", "must be a JSON object, not an array"),
                arguments("null", "must be a JSON object, not null"),
                arguments("\"text\"", "must be a JSON object, not a string"),
                arguments("{}", "click_id is missing"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("badItems")
    void aBadItemIsNamedAndCostsNoOther(String item, String message) {
        for (Parsed parsed : new Parsed[] {
            Parsed.of("[" + click("a") + "," + item + "," + click("b") + "]", BodyFormat.JSON),
            Parsed.of(click("a") + "\n" + item + "\n" + click("b"), BodyFormat.NDJSON)
        }) {
            assertThat(parsed.ids()).isEqualTo(Map.of(0, "a", 2, "b"));
            assertThat(parsed.faults()).containsOnlyKeys(1);
            assertThat(parsed.faults().get(1)).contains(message).hasSizeLessThan(260);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-05T12:00:03.120Z, 2027-01-05T12:00:03.120Z",
        "2027-01-05t21:00:03+09:00, 2027-01-05T12:00:03Z",
        "2027-01-05 06:30:03-05:30, 2027-01-05T12:00:03Z",
        "2027-01-05T12:00:03-00:00, 2027-01-05T12:00:03Z",
        "2027-01-05T12:00:59.999999999z, 2027-01-05T12:00:59.999Z",
        "2027-01-05T12:00:03.1Z, 2027-01-05T12:00:03.100Z",
        "2016-12-31T23:59:60Z, 2017-01-01T00:00:00Z",
        "2027-01-05T12:00:03.1239999999Z, 2027-01-05T12:00:03.123Z",
        "2027-01-05T21:00:03.123456789012345678901234567890+09:00, 2027-01-05T12:00:03.123Z",
        "2027-01-05T12:00:03.000000000000-00:00, 2027-01-05T12:00:03Z",
        "1799150403120, 2027-01-05T12:00:03.120Z"
    })
    void readsTimes(String text, Instant expected) {
        assertThat(only(with("event_time", "\"" + text + "\"")).eventTimeMs()).isEqualTo(expected.toEpochMilli());
    }

    @Test
    void takesTheLargestValuesInAnyOrderAndIgnoresUnknownFields() {
        String id = " ~\\\"" + "X".repeat(125);
        String source = "😀".repeat(128);
        Attempt attempt = only("{\"x\":{\"click_id\":1,\"y\":[{}]},\"source\":\"" + source
                + "\",\"cost_micros\":1000000000000,\"event_time\":" + NOW_MS + ",\"ad_id\":\"9223372036854775807\","
                + "\"advertiser\\u005fid\":9223372036854775807,\"x\":2,\"click_id\":\"" + id + "\"}");
        assertThat(attempt)
                .isEqualTo(new Attempt(
                        id.replace("\\", ""), Long.MAX_VALUE, Long.MAX_VALUE, NOW_MS, 1_000_000_000_000L, source));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"USD\"", "\"usd\"", "\"\"", "null"})
    void takesTheClustersOwnCurrency(String currency) {
        assertThat(only(with("currency", currency))).isEqualTo(only(click("x")));
    }

    @Test
    void anItemNeverInheritsTheSourceOfTheOneBefore() {
        String body = String.join(
                "\n", with("source", "\"pub\""), click("a"), with("source", "\"\""), with("source", "null"));
        assertThat(Parsed.of(body, BodyFormat.NDJSON).attempts().values())
                .extracting(Attempt::source)
                .containsExactly("pub", null, "", null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r", "\n\n \t\r\n"})
    void blankLinesAndAByteOrderMarkHaveNoPosition(String end) {
        String sound = "\uFEFF" + end + click("a") + end + click("b") + end;
        assertThat(Parsed.of(sound, BodyFormat.NDJSON).ids()).isEqualTo(Map.of(0, "a", 1, "b"));
        Parsed broken = Parsed.of(sound + "{\"click_id\": \"cut" + end + click("c"), BodyFormat.NDJSON);
        assertThat(broken.ids()).isEqualTo(Map.of(0, "a", 1, "b", 3, "c"));
        assertThat(broken.faults().get(2)).contains("ends early");
    }

    @Test
    void aLineHoldsExactlyOneItem() {
        Parsed two = Parsed.of(click("a") + " " + click("b") + "\n" + click("c"), BodyFormat.NDJSON);
        assertThat(two.ids()).isEqualTo(Map.of(1, "c"));
        Parsed split =
                Parsed.of(click("a").replace(",\"ad_id\"", ",\n\"ad_id\"") + "\n" + click("c"), BodyFormat.NDJSON);
        assertThat(split.ids()).isEqualTo(Map.of(2, "c"));
    }

    @Test
    void bytesThatAreNotUtf8SpoilOnlyTheirItem() {
        String array = "[" + with("source", "\"café\"") + "," + click("b") + "]";
        Parsed parsed = Parsed.of(array.getBytes(ISO_8859_1), BodyFormat.JSON);
        assertThat(parsed.ids()).isEqualTo(Map.of(1, "b"));
        assertThat(parsed.faults().get(0)).contains("source", "UTF-8");
    }

    static Stream<Arguments> badBodies() {
        String good = click("a");
        return Stream.of(
                arguments("".getBytes(UTF_8), "it is empty"),
                arguments("42".getBytes(UTF_8), "it is a number"),
                arguments(("[" + good + "," + good).getBytes(UTF_8), "ends early"),
                arguments(("[" + good + ",]").getBytes(UTF_8), "not valid JSON"),
                arguments(("[" + good + good + "," + good + "]").getBytes(UTF_8), "not valid JSON"),
                arguments(("[{\"a\":\"x},{\"b\":\"y}," + good + "]").getBytes(UTF_8), "not valid JSON"),
                arguments(("[" + good + "]]").getBytes(UTF_8), "not valid JSON"),
                arguments("[".repeat(1_000_000).getBytes(UTF_8), "nested more than 64 deep"),
                arguments((good + "\n" + good).getBytes(UTF_8), "application/x-ndjson"),
                arguments(good.getBytes(UTF_16), "UTF-16"),
                arguments(TestClient.gzip(good.getBytes(UTF_8)), "Content-Encoding: gzip"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("badBodies")
    void aBodyWhoseItemsCannotBeToldApartIsRefusedWhole(byte[] body, String message) {
        assertThatThrownBy(() -> Parsed.of(body, BodyFormat.JSON))
                .isInstanceOfSatisfying(
                        Problem.class, problem -> assertThat(problem.status()).isEqualTo(400))
                .hasMessageContaining(message);
    }
}
