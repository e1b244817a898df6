package clickledger.bench.rig;

import static java.util.stream.Collectors.groupingBy;

import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.server.http.Money;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.Currency;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** What the demo shows of a sealed day: the busiest ad's invoice, and the ledger entries of one of its windows. */
record Showcase(JsonNode invoice, List<JsonNode> revisions) {
    private static final String ADVERTISER = "1";
    private static final String AD = "1";

    /** A window with more revisions than this would not fit on a screen. */
    private static final int MAX_REVISIONS = 8;

    static Showcase read(ClickLedgerClient client, LocalDate day) {
        JsonNode invoice = client.get("/v1/periods/" + day + "/invoices/" + ADVERTISER);
        List<JsonNode> revisions = client
                .list("/v1/advertisers/" + ADVERTISER + "/ledger?limit=10000&ad_id=" + AD, "entries")
                .collect(groupingBy(entry -> text(entry, "window_start"), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .max(Comparator.comparingLong(Showcase::distinctReasons)
                        .thenComparingInt(entries -> -Math.abs(entries.size() - MAX_REVISIONS)))
                .orElseThrow();
        return new Showcase(invoice, revisions);
    }

    private static long distinctReasons(List<JsonNode> entries) {
        return entries.stream().map(entry -> text(entry, "reason")).distinct().count();
    }

    void print(Output output) {
        printInvoice(output);
        JsonNode first = revisions.getFirst();
        output.line("%nThe revisions of ad %s in the minute from %s", AD, text(first, "window_start"));
        String row = "  %8s  %-10s  %6s  %6s  %6s  %14s  %s";
        output.line(row, "revision", "reason", "change", "clicks", "voided", "cost", "recorded at");
        for (JsonNode entry : revisions) {
            long change = entry.required("clicks_delta").asLong();
            output.line(
                    row,
                    text(entry, "revision"),
                    text(entry, "reason"),
                    (change > 0 ? "+" : "") + change,
                    text(entry, "clicks"),
                    text(entry, "voided"),
                    money(entry, "cost_micros"),
                    text(entry, "recorded_at"));
        }
    }

    private void printInvoice(Output output) {
        output.line(
                "%nInvoice %s to advertiser %s for %s, series %s",
                text(invoice, "number"), ADVERTISER, text(invoice, "period"), text(invoice, "series"));
        String row = "  %8s  %-10s  %9s  %16s";
        output.line(row, "ad", "day", "clicks", "cost");
        for (JsonNode line : invoice.required("lines")) {
            output.line(
                    row,
                    text(line, "ad_id"),
                    text(line, "service_period"),
                    text(line, "clicks"),
                    money(line, "cost_micros"));
        }
        output.line(row, "", "total", text(invoice, "clicks"), money(invoice, "cost_micros"));
        output.line(row, "", "rounding", "", money(invoice, "rounding_micros"));
        Currency currency = Currency.getInstance(text(invoice, "currency"));
        BigDecimal due =
                BigDecimal.valueOf(invoice.required("amount_due").asLong(), currency.getDefaultFractionDigits());
        output.line(row, "", "due", "", due + " " + currency);
    }

    private static String text(JsonNode object, String field) {
        return object.required(field).asString();
    }

    private static String money(JsonNode object, String field) {
        return Money.ofMicros(object.required(field).bigIntegerValue()).toPlainString();
    }
}
