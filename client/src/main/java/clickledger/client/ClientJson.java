package clickledger.client;

import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The JSON that a client reads, and writes for all but items. */
final class ClientJson {
    static final JsonMapper MAPPER = new JsonMapper();

    private ClientJson() {}

    /** A missing node stands for a body that is not JSON, such as a proxy's error page. */
    static JsonNode readOrMissing(byte[] body) {
        try {
            return MAPPER.readTree(body);
        } catch (JacksonException notJson) {
            return MAPPER.missingNode();
        }
    }
}
