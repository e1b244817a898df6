package clickledger.cli.billing;

import clickledger.client.ClickLedgerClient;
import clickledger.server.http.Money;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Puts the API's answers into words for a terminal. */
public final class Wording {
    private Wording() {}

    /** Click ids, sources and reasons come from outside, and must not steer the terminal. */
    public static String text(JsonNode parent, String field) {
        return parent.path(field).asString("").replaceAll("[\\p{Cc}\\p{Cf}]", "?");
    }

    public static String money(JsonNode parent, String field) {
        return money(parent.required(field).bigIntegerValue());
    }

    public static String money(BigInteger micros) {
        return Money.format(Money.ofMicros(micros));
    }

    static String signedMoney(BigInteger micros) {
        return (micros.signum() > 0 ? "+" : "") + money(micros);
    }

    public static String currency(ClickLedgerClient client) {
        return text(client.get("/v1/status").required("billing"), "currency");
    }

    public static String credit(JsonNode credit) {
        BigInteger micros = credit.required("amount_micros").bigIntegerValue();
        return "%s %s (%s) of %s for advertiser %s, %s, billed to %s"
                        .formatted(
                                micros.signum() > 0 ? "credit" : "charge",
                                text(credit, "number"),
                                text(credit, "credit_id"),
                                money(micros.abs()),
                                text(credit, "advertiser_id"),
                                text(credit, "kind"),
                                text(credit, "billing_period"))
                + optional(", for ad ", credit, "ad_id")
                + optional(", for ", credit, "service_period")
                + optional("; entered at ", credit, "received_at")
                + optional(" by ", credit, "author")
                + optional(": ", credit, "reason")
                + optional("; public reason: ", credit, "public_reason");
    }

    static String figures(JsonNode total) {
        return String.format(
                Locale.ROOT,
                "%,d clicks, %,d voided, cost %s",
                total.get("clicks").longValue(),
                total.get("voided").longValue(),
                money(total, "cost_micros"));
    }

    /** The cluster's own, which were fixed when it was created. This Java's table of currencies may differ. */
    static int currencyDigits(ClickLedgerClient client) {
        return client.get("/v1/status")
                .required("billing")
                .required("currency_digits")
                .intValue();
    }

    static String invoice(JsonNode invoice, int currencyDigits) {
        return "invoice %s of %s for advertiser %s: %s; series %s"
                .formatted(
                        text(invoice, "number"),
                        text(invoice, "period"),
                        text(invoice, "advertiser_id"),
                        bill(invoice, invoice.path("credit_count").longValue(0) > 0, currencyDigits),
                        text(invoice, "series"));
    }

    static String statement(JsonNode statement, int currencyDigits) {
        return "statement of %s for advertiser %s: %s; %s"
                .formatted(
                        text(statement, "month"),
                        text(statement, "advertiser_id"),
                        bill(
                                statement,
                                statement
                                                .get("credits_micros")
                                                .bigIntegerValue()
                                                .signum()
                                        != 0,
                                currencyDigits),
                        statement.get("final").booleanValue()
                                ? "final"
                                : "not final, since the month has unsealed days");
    }

    private static String bill(JsonNode sums, boolean hasCredits, int currencyDigits) {
        BigDecimal due = new BigDecimal(sums.get("amount_due").bigIntegerValue(), currencyDigits);
        return figures(sums) + (hasCredits ? ", less credits of " + money(sums, "credits_micros") : "")
                + (sums.has("overdelivery_micros")
                        ? ", less overdelivery of " + money(sums, "overdelivery_micros")
                        : "")
                + "; due " + Money.format(due) + " " + text(sums, "currency");
    }

    static String overdelivery(JsonNode line) {
        return "overdelivery of campaign %s on %s: bill %s"
                .formatted(
                        text(line, "campaign_id"),
                        text(line, "day"),
                        signedMoney(
                                line.required("amount_micros").bigIntegerValue().negate()));
    }

    static String campaignDay(JsonNode day) {
        return "the day now costs %s and bills %s; daily limit %s; lifetime limit %s, of which earlier days bill %s"
                .formatted(
                        money(day, "cost_micros"),
                        money(day, "billed_micros"),
                        limit(day, "daily_micros"),
                        limit(day, "lifetime_micros"),
                        money(day, "earlier_micros"));
    }

    public static String limit(JsonNode parent, String field) {
        return parent.hasNonNull(field) ? money(parent, field) : "unlimited";
    }

    static String line(JsonNode line) {
        return "line for ad %s on %s: %s".formatted(text(line, "ad_id"), text(line, "service_period"), figures(line));
    }

    static String entry(JsonNode entry) {
        return String.format(
                Locale.ROOT,
                "entry %s, %s, billed to %s: %+,d clicks, cost %s; now %s",
                text(entry, "entry_id"),
                text(entry, "reason"),
                text(entry, "billing_period"),
                entry.get("clicks_delta").longValue(),
                money(entry, "cost_delta_micros"),
                figures(entry));
    }

    static String cause(JsonNode cause) {
        String click = "%s at %s: click %s, cost %s"
                .formatted(
                        text(cause, "change"), text(cause, "at"), text(cause, "click_id"), money(cause, "cost_micros"));
        JsonNode verdict = cause.path("verdict");
        return click
                + optional(", from ", cause, "source")
                + optional("; verdict ", verdict, "verdict_id")
                + optional(" by ", verdict, "author")
                + optional(": ", verdict, "reason")
                + optional("; public reason: ", verdict, "public_reason");
    }

    public static String optional(String lead, JsonNode parent, String field) {
        return parent.hasNonNull(field) ? lead + text(parent, field) : "";
    }
}
