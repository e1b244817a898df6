package clickledger.client;

import java.time.Instant;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON forms of the things that a client writes. */
final class ClientJson {
    static final JsonMapper MAPPER = new JsonMapper();

    private ClientJson() {}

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
