package clickledger.server.fraud;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.server.http.Problem;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class RuleTermsReaderTest {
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
}
