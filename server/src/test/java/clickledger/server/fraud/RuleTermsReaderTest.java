package clickledger.server.fraud;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.RuleTerms;
import clickledger.server.http.Problem;
import clickledger.server.http.TestClient;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class RuleTermsReaderTest {
    private static final long FROM_MS = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();

    @Test
    void textThatCannotBeStoredIsTheSendersFault() {
        ObjectNode rule = JsonNodeFactory.instance
                .objectNode()
                .put("from", "2027-01-05T00:00:00Z")
                .put("to", "2027-01-06T00:00:00Z")
                .put("source", "pub-88")
                .put("reason", String.valueOf(Character.MIN_HIGH_SURROGATE));

        assertThatThrownBy(() -> RuleTermsReader.read(rule))
                .isInstanceOf(Problem.class)
                .hasMessageContaining("reason is not valid Unicode");
    }

    @Test
    void readsEveryField() {
        RuleTerms terms = read("""
                {"advertiser_id": 17, "ad_id": "4211", "source": "pub-88", "max_clicks_per_minute": 1000000000,
                 "reason": "a farm", "public_reason": "invalid traffic"}""");

        assertThat(terms)
                .isEqualTo(new RuleTerms(
                        new ClickFilter(17L, 4211L, "pub-88", FROM_MS, FROM_MS + 1),
                        1_000_000_000,
                        "a farm",
                        "invalid traffic"));
    }

    @Test
    void anyOneOfThreeFieldsNarrowsARuleEnough() {
        assertThat(read("{\"advertiser_id\": 17}").filter())
                .isEqualTo(new ClickFilter(17L, null, null, FROM_MS, FROM_MS + 1));
        assertThat(read("{\"source\": \"a\"}").maxClicksPerMinute()).isNull();
        assertThat(read("{\"max_clicks_per_minute\": 5}").maxClicksPerMinute()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"reason": "a farm", "source": null}             | it would void every click
            {"source": "a", "ad_id": 4211}                   | ad_id needs advertiser_id
            {"source": "a", "to": "2027-01-05T00:00:00Z"}    | from must be before to
            {"source": ["a", "b"]}                           | source must be a string or a whole number
            {"max_clicks_per_minute": 1000000001}            | must be at most 1000000000
            """)
    void refusesARuleThatMayVoidMoreThanWasMeant(String fields, String detail) {
        assertThatThrownBy(() -> read(fields)).isInstanceOf(Problem.class).hasMessageContaining(detail);
    }

    /** The rule lasts a millisecond, unless the fields say otherwise. */
    private static RuleTerms read(String fields) {
        return RuleTermsReader.read(JsonNodeFactory.instance
                .objectNode()
                .put("from", FROM_MS)
                .put("to", FROM_MS + 1)
                .setAll((ObjectNode) TestClient.parse(fields)));
    }
}
