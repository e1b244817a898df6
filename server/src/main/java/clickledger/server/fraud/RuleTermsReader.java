package clickledger.server.fraud;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleTerms;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a rule's terms, and the reasons of its retraction. */
final class RuleTermsReader {
    private static final int MAX_TEXT_CHARACTERS = 128;
    private static final int MAX_LIMIT = 1_000_000_000;

    private RuleTermsReader() {}

    static RuleTerms read(JsonNode body) {
        String backfill = text(body, "backfill");
        ClickFilter filter = new ClickFilter(
                id(body, "advertiser_id"),
                id(body, "ad_id"),
                text(body, "source"),
                time(body, "from"),
                time(body, "to"),
                backfill == null ? null : Values.backfillName("backfill", backfill));
        Long limit = id(body, "max_clicks_per_minute");
        if (filter.fromEventMs() >= filter.toEventMs()) {
            throw Problem.invalid("from must be before to");
        }
        if (filter.adId() != null && filter.advertiserId() == null) {
            throw Problem.invalid("ad_id needs advertiser_id, since each advertiser numbers its own ads");
        }
        if (filter.advertiserId() == null && filter.source() == null && limit == null && backfill == null) {
            throw Problem.invalid(
                    "a rule needs backfill, source, advertiser_id or max_clicks_per_minute; it would void every click");
        }
        if (limit != null && limit > MAX_LIMIT) {
            throw Problem.invalid("max_clicks_per_minute must be at most " + MAX_LIMIT);
        }
        return new RuleTerms(
                filter, limit == null ? null : limit.intValue(), text(body, "reason"), text(body, "public_reason"));
    }

    static Rule.Reasons reasons(JsonNode body) {
        return new Rule.Reasons(text(body, "reason"), text(body, "public_reason"));
    }

    private static long time(JsonNode body, String field) {
        return Values.timeMs(field, Values.required(field, text(body, field)));
    }

    private static @Nullable Long id(JsonNode body, String field) {
        String text = text(body, field);
        return text == null ? null : Values.id(field, text);
    }

    private static @Nullable String text(JsonNode body, String field) {
        if (!body.hasNonNull(field)) {
            return null;
        }
        JsonNode value = body.required(field);
        if (!value.isString() && !value.isIntegralNumber()) {
            throw Problem.invalid(field + " must be a string or a whole number");
        }
        return Values.text(field, value.asString(), MAX_TEXT_CHARACTERS);
    }
}
