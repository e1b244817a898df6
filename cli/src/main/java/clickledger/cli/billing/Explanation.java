package clickledger.cli.billing;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.http.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Walks the API from an invoice down to single clicks, or from a click up to its invoices.
 *
 * @param limit how many parts of each step are shown
 */
record Explanation(ClickLedgerClient client, int limit) {
    /**
     * One step, in words and as the API gave it.
     *
     * @param more whether it has more parts than are shown
     */
    record Step(String kind, String text, JsonNode data, List<Step> parts, boolean more) {
        static Step leaf(String kind, String text, JsonNode data) {
            return new Step(kind, text, data, List.of(), false);
        }
    }

    /** {@code depth} is how many levels of parts to follow. */
    Step invoice(String period, String advertiser, int depth) {
        ObjectNode invoice = page(QueryString.of("/v1/periods/%s/invoices/%s", period, advertiser));
        List<Step> credits = Stream.concat(
                        invoice.path("credits")
                                .valueStream()
                                .map(credit -> Step.leaf("credit", Wording.credit(credit), credit)),
                        invoice.path("overdelivery").valueStream().map(line -> overdelivery(advertiser, line, depth)))
                .toList();
        invoice.remove(List.of("credits", "overdelivery"));
        Step lines = step(
                "invoice",
                Wording.invoice(invoice, Wording.currencyDigits(client)),
                invoice,
                "lines",
                line -> depth == 1
                        ? Step.leaf("line", Wording.line(line), line)
                        : line(
                                Wording.line(line),
                                period,
                                advertiser,
                                Wording.text(line, "ad_id"),
                                Wording.text(line, "service_period"),
                                depth - 1));
        return new Step(
                lines.kind(),
                lines.text(),
                lines.data(),
                Stream.concat(lines.parts().stream(), credits.stream()).toList(),
                lines.more());
    }

    private Step overdelivery(String advertiser, JsonNode line, int depth) {
        QueryString days = QueryString.of(
                        "/v1/advertisers/%s/campaigns/%s/days", advertiser, Wording.text(line, "campaign_id"))
                .with("from", Wording.text(line, "day"));
        List<Step> day = depth == 1
                ? List.of()
                : client.get(days.text())
                        .required("days")
                        .valueStream()
                        .limit(1)
                        .map(found -> Step.leaf("campaign_day", Wording.campaignDay(found), found))
                        .toList();
        return new Step("overdelivery", Wording.overdelivery(line), line, day, false);
    }

    Step credit(String creditId) {
        JsonNode reader = client.get("/v1/whoami");
        QueryString all = reader.hasNonNull("advertiser_id")
                ? QueryString.of("/v1/advertisers/%s/credits", Wording.text(reader, "advertiser_id"))
                : QueryString.of("/v1/credits");
        JsonNode credit = client.get(all.with("credit_id", creditId).text())
                .required("credits")
                .path(0);
        if (credit.isMissingNode()) {
            throw new IllegalArgumentException("no credit has that id");
        }
        Response answer = client.request(
                "GET",
                QueryString.of(
                                "/v1/periods/%s/invoices/%s",
                                Wording.text(credit, "billing_period"), Wording.text(credit, "advertiser_id"))
                        .with("limit", 1)
                        .text(),
                null);
        Step invoice = switch (answer.status()) {
            case 200 -> {
                ObjectNode found = ((ObjectNode) JsonMapper.shared().readTree(answer.body()))
                        .remove(List.of("lines", "credits", "overdelivery", "next_cursor"));
                yield Step.leaf("invoice", Wording.invoice(found, Wording.currencyDigits(client)), found);
            }
            case 403 -> Step.leaf("invoice", "this token may not read invoices", NullNode.getInstance());
            case 409 -> Step.leaf("invoice", "that period has no invoices yet", NullNode.getInstance());
            default -> throw ApiException.of(answer);
        };
        return new Step("credit", Wording.credit(credit), credit, List.of(invoice), false);
    }

    Step line(String text, String period, String advertiser, String ad, String servicePeriod, int depth) {
        ObjectNode line =
                page(QueryString.of("/v1/periods/%s/invoices/%s/lines/%s/%s", period, advertiser, ad, servicePeriod));
        return step("line", text, line, "windows", window -> {
            Instant start = Instant.parse(Wording.text(window, "start"));
            String billed = "window " + start + ": " + Wording.figures(window);
            return depth == 1
                    ? Step.leaf("window", billed, window)
                    : revisions(billed, windowQuery(advertiser, ad, start).with("period", period), depth - 1);
        });
    }

    Step window(String advertiser, String ad, Instant start, int depth) {
        return revisions("window %s of ad %s".formatted(start, ad), windowQuery(advertiser, ad, start), depth);
    }

    Step entry(String entryId) {
        ObjectNode explained = page(QueryString.of("/v1/advertisers/%s/ledger/%s", entryId.split("-", -1)[0], entryId));
        List<Step> parts = new ArrayList<>();
        if (explained.hasNonNull("evidence")) {
            parts.add(Step.leaf(
                    "evidence",
                    "the recount found: " + Wording.text(explained, "evidence"),
                    explained.get("evidence")));
        }
        explained
                .remove("salts")
                .forEach(salt -> parts.add(
                        Step.leaf("salt", "salt " + Wording.text(salt, "salt") + ": " + Wording.figures(salt), salt)));
        String warning = explained.get("complete").booleanValue() ? "" : " (its causes do not add up to it)";
        Step causes = step(
                "entry",
                Wording.entry(explained.get("entry")) + warning,
                explained,
                "causes",
                cause -> Step.leaf("cause", Wording.cause(cause), cause));
        parts.addAll(causes.parts());
        return new Step(causes.kind(), causes.text(), causes.data(), parts, causes.more());
    }

    Step click(QueryString query) {
        ObjectNode click = (ObjectNode) client.get(query.text());
        String text = "click %s, in window %s of ad %s of advertiser %s"
                .formatted(
                        Wording.text(click, "click_id"),
                        Wording.text(click, "window_start"),
                        Wording.text(click, "ad_id"),
                        Wording.text(click, "advertiser_id"));
        return step("click", text, click, "changes", this::change);
    }

    private Step change(JsonNode change) {
        JsonNode entry = change.get("entry");
        JsonNode invoice = change.get("invoice");
        String noEntry = change.get("published").booleanValue()
                ? "no entry: another verdict cancelled it at once"
                : "not published yet";
        String noInvoice = "billed to " + Wording.text(change, "billing_period")
                + (change.path("sealed").asBoolean(false)
                        ? ", which is sealed; there is no invoice for it that this token may read"
                        : ", which has no invoice for it yet");
        List<Step> parts = List.of(
                Step.leaf("entry", entry.isNull() ? noEntry : Wording.entry(entry), entry),
                Step.leaf(
                        "invoice",
                        invoice.isNull() ? noInvoice : Wording.invoice(invoice, Wording.currencyDigits(client)),
                        invoice));
        return new Step("cause", Wording.cause(change.get("cause")), change.get("cause"), parts, false);
    }

    private Step revisions(String text, QueryString query, int depth) {
        return step(
                "window",
                text,
                page(query),
                "entries",
                entry -> depth == 1
                        ? Step.leaf("entry", Wording.entry(entry), entry)
                        : entry(Wording.text(entry, "entry_id")));
    }

    private static QueryString windowQuery(String advertiser, String ad, Instant start) {
        return QueryString.of("/v1/advertisers/%s/ledger", advertiser)
                .with("ad_id", ad)
                .with("from", start)
                .with("to", start.plus(Duration.ofMinutes(1)));
    }

    private ObjectNode page(QueryString query) {
        return (ObjectNode) client.get(query.with("limit", limit).text());
    }

    private static Step step(String kind, String text, ObjectNode page, String list, Function<JsonNode, Step> part) {
        boolean more = page.hasNonNull("next_cursor");
        page.remove("next_cursor");
        return new Step(
                kind, text, page, page.remove(list).valueStream().map(part).toList(), more);
    }
}
