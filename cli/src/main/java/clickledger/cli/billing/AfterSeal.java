package clickledger.cli.billing;

import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.time.LocalDate;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Tells what has changed in an advertiser's day, or one ad's, after its seal. */
record AfterSeal(String period, String advertiser, @Nullable String ad, Output output) {
    QueryString query() {
        return QueryString.of("/v1/advertisers/%s/periods/%s/changes", advertiser, period)
                .with("ad_id", ad);
    }

    /** Below an invoice or a day's counts. Those can be read while the control shard is away, and this can't. */
    void append(ClickLedgerClient client) {
        Optional<LocalDate> nextSeal = Extras.nextSeal(client.get("/v1/status"));
        if (nextSeal.isEmpty()) {
            output.progress("clickledger: left out: the cluster can't tell just now what has changed after a seal");
        } else if (LocalDate.parse(period).isBefore(nextSeal.get())) {
            Extras.read(client, query(), output).ifPresent(this::print);
        }
    }

    void print(JsonNode after) {
        if (after.required("changes").isEmpty()
                && after.required("credits").isEmpty()
                && after.path("overdelivery").isEmpty()) {
            output.line("nothing of %s has changed after its seal", period);
            return;
        }
        output.line(
                "%s has changed after its seal. Its own clicks were billed%s as %s",
                period,
                after.hasNonNull("invoice") ? " on " + invoice(after) : "",
                Wording.figures(after.required("invoiced")));
        for (JsonNode change : after.required("changes")) {
            output.line(
                    "  %s: %+,d clicks, cost %s; %s",
                    Wording.text(change, "reason"),
                    change.required("clicks_delta").longValue(),
                    Wording.signedMoney(change.required("cost_delta_micros").bigIntegerValue()),
                    billing(change));
        }
        output.line("  now: %s", Wording.figures(after.required("now")));
        for (JsonNode credits : after.required("credits")) {
            output.line(
                    "  %,d credits or charges (%s): bill %s; %s",
                    credits.required("credit_count").longValue(),
                    Wording.text(credits, "kind"),
                    Wording.signedMoney(
                            credits.required("credits_micros").bigIntegerValue().negate()),
                    billing(credits));
        }
        for (JsonNode overdelivery : after.path("overdelivery")) {
            output.line(
                    "  overdelivery: bill %s; %s",
                    Wording.signedMoney(overdelivery
                            .required("overdelivery_micros")
                            .bigIntegerValue()
                            .negate()),
                    billing(overdelivery));
        }
    }

    private static String billing(JsonNode change) {
        String billed = "billed to " + Wording.text(change, "billing_period");
        if (change.hasNonNull("invoice")) {
            return billed + ", on " + invoice(change);
        }
        return change.required("sealed").booleanValue() ? billed : billed + ", which is not sealed yet";
    }

    private static String invoice(JsonNode parent) {
        JsonNode invoice = parent.required("invoice");
        return "invoice " + Wording.text(invoice, "number") + " (series " + Wording.text(invoice, "series") + ")";
    }
}
