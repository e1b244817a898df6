package clickledger.client;

import java.time.Instant;
import java.util.Locale;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON that a client writes and reads. */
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

    static byte[] encode(Click click) {
        ObjectNode json = MAPPER.createObjectNode()
                .put("click_id", click.clickId())
                .put("advertiser_id", click.advertiserId())
                .put("ad_id", click.adId())
                .put("event_time", click.eventTime().toEpochMilli())
                .put("cost_micros", click.costMicros());
        if (click.source() != null) {
            json.put("source", click.source());
        }
        if (click.currency() != null) {
            json.put("currency", click.currency());
        }
        return MAPPER.writeValueAsBytes(json);
    }

    static byte[] encode(Verdict verdict) {
        ObjectNode json = MAPPER.createObjectNode()
                .put("verdict_id", verdict.verdictId())
                .put("click_id", verdict.clickId())
                .put("action", verdict.action().name().toLowerCase(Locale.ROOT));
        if (verdict.reason() != null) {
            json.put("reason", verdict.reason());
        }
        if (verdict.publicReason() != null) {
            json.put("public_reason", verdict.publicReason());
        }
        if (verdict.advertiserId() != null) {
            json.put("advertiser_id", verdict.advertiserId());
        }
        Instant eventTime = verdict.eventTime();
        if (eventTime != null) {
            json.put("event_time", eventTime.toEpochMilli());
        }
        return MAPPER.writeValueAsBytes(json);
    }
}
