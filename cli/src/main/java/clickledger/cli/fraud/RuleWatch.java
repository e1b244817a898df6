package clickledger.cli.fraud;

import clickledger.cli.api.Output;
import clickledger.cli.billing.Wording;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Shows a rule's progress until it has caught up. The cluster goes on whether anyone watches or not. */
record RuleWatch(ClickLedgerClient client, Output output) {
    private static final long POLL_MS = 500;
    private static final List<String> BUSY = List.of("applying", "retracting");

    void follow(JsonNode started) throws IOException, InterruptedException {
        JsonNode rule = started;
        for (String shown = ""; BUSY.contains(Wording.text(rule, "state")); ) {
            if (!describe(rule).equals(shown)) {
                shown = describe(rule);
                output.progress("%s", shown);
            }
            Thread.sleep(POLL_MS);
            rule = client.get("/v1/rules/" + Wording.text(rule, "rule_id"));
        }
        output.report(rule, settled -> output.line("%s", describe(settled)));
        if (Wording.text(rule, "state").equals("failed")) {
            throw new IOException(
                    "rule " + Wording.text(rule, "rule_id") + " failed: " + Wording.text(rule, "problem"));
        }
    }

    static String describe(JsonNode rule) {
        return String.format(
                Locale.ROOT,
                "rule %s is %s: %,d clicks voided, cost %s%s (%s)",
                Wording.text(rule, "rule_id"),
                Wording.text(rule, "state"),
                rule.get("voided_clicks").longValue(),
                Wording.money(rule, "voided_cost_micros"),
                rule.path("withdrawn_clicks").longValue(0) == 0
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                ", of which %,d were withdrawn singly, cost %s",
                                rule.get("withdrawn_clicks").longValue(),
                                Wording.money(rule, "withdrawn_cost_micros")),
                Stream.of(
                                "source",
                                "backfill",
                                "advertiser_id",
                                "ad_id",
                                "max_clicks_per_minute",
                                "from",
                                "to",
                                "reason",
                                "public_reason",
                                "created_by",
                                "retraction_reason",
                                "retraction_public_reason",
                                "problem")
                        .filter(rule::hasNonNull)
                        .map(field -> field + " " + Wording.text(rule, field))
                        .collect(Collectors.joining(", ")));
    }
}
