package clickledger.faults.clients;

import clickledger.faults.history.AdWindow;
import clickledger.faults.history.Figures;
import clickledger.faults.history.HistoryEvent;
import clickledger.faults.history.HistoryEvent.Invoice;
import clickledger.faults.history.HistoryEvent.Line;
import clickledger.faults.history.HistoryEvent.Seal;
import clickledger.faults.history.HistoryEvent.Shown;
import clickledger.faults.history.SeenEntry;
import clickledger.faults.history.Span;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Makes the reads of dashboards, auditors and finance, and records their answers. */
final class Watcher {
    private static final String ALL_TIME = "?from=2020-01-01T00:00:00Z&to=2100-01-01T00:00:00Z";

    private final Consumer<HistoryEvent> record;

    /** Most answers repeat earlier ones, so equal parts are kept once. */
    private final Map<Shown, Shown> shown = new ConcurrentHashMap<>();

    private final Map<SeenEntry, SeenEntry> entries = new ConcurrentHashMap<>();

    Watcher(Consumer<HistoryEvent> record) {
        this.record = record;
    }

    /** Half of the reads are of the first advertiser, so that they follow each other closely on different nodes. */
    void readAny(Endpoint endpoint, Random random) {
        long advertiser = Workload.ADVERTISERS.get(random.nextBoolean() ? 0 : random.nextInt(8));
        long ad = 1L + random.nextInt(Workload.ADS_EACH);
        long beganNs = System.nanoTime();
        try {
            switch (random.nextInt(12)) {
                case 0 -> status(endpoint);
                case 1 -> {
                    List<LocalDate> sealed = periods(endpoint);
                    if (!sealed.isEmpty()) {
                        invoice(endpoint, advertiser, sealed.get(random.nextInt(sealed.size())));
                    }
                }
                case 2, 3 -> ledger(endpoint, advertiser, ad);
                case 4, 5 -> counts(endpoint, advertiser, AdWindow.ALL_ADS);
                default -> counts(endpoint, advertiser, ad);
            }
        } catch (Endpoint.Declined declined) {
            if (declined.status != 503 && declined.status != 429) {
                record.accept(new HistoryEvent.Malformed(since(beganNs, endpoint), declined.getMessage()));
            }
        } catch (IOException _) {
            // No answer promises nothing.
        }
    }

    /** Everything about one advertiser, and gives true. */
    boolean readAll(Endpoint endpoint, long advertiser) throws IOException {
        counts(endpoint, advertiser, AdWindow.ALL_ADS);
        for (long ad = 1; ad <= Workload.ADS_EACH; ad++) {
            counts(endpoint, advertiser, ad);
            ledger(endpoint, advertiser, ad);
        }
        for (LocalDate period : periods(endpoint)) {
            invoice(endpoint, advertiser, period);
        }
        return true;
    }

    /** The cluster's watermark, or 0 while it has none to give. */
    long status(Endpoint endpoint) throws IOException {
        long beganNs = System.nanoTime();
        JsonNode status = endpoint.get("/v1/status");
        if (!status.hasNonNull("watermark")) {
            return 0;
        }
        record.accept(new HistoryEvent.StatusRead(since(beganNs, endpoint), timeMs(status, "watermark")));
        return timeMs(status, "watermark");
    }

    /** Gives the sealed ones. */
    List<LocalDate> periods(Endpoint endpoint) throws IOException {
        long beganNs = System.nanoTime();
        List<JsonNode> periods = Endpoint.items(endpoint.pages("/v1/periods"), "periods");
        Span span = since(beganNs, endpoint);
        List<LocalDate> sealed = new ArrayList<>();
        for (JsonNode period : periods) {
            Seal seal = null;
            if (period.required("state").asString().equals("sealed")) {
                sealed.add(date(period, "period"));
                seal = new Seal(
                        number(period, "clicks"),
                        number(period, "cost_micros"),
                        number(period.required("recount"), "conflicts"),
                        period.required("seal_hash").asString(),
                        period.required("previous_seal_hash").asString());
            }
            record.accept(new HistoryEvent.PeriodRead(span, date(period, "period"), seal));
        }
        return sealed;
    }

    private void counts(Endpoint endpoint, long advertiser, long ad) throws IOException {
        long beganNs = System.nanoTime();
        String path = "/v1/advertisers/" + advertiser + (ad == AdWindow.ALL_ADS ? "" : "/ads/" + ad) + "/counts";
        List<JsonNode> pages = endpoint.pages(path + ALL_TIME);
        Span span = since(beganNs, endpoint);
        List<Shown> windows = Endpoint.items(pages, "windows").stream()
                .map(window -> new Shown(
                        new AdWindow(advertiser, ad, timeMs(window, "start")),
                        ad == AdWindow.ALL_ADS ? 0 : number(window, "revision"),
                        figures(window)))
                .map(window -> shown.computeIfAbsent(window, first -> first))
                .toList();
        record.accept(
                new HistoryEvent.CountsRead(span, advertiser, ad, timeMs(pages.getFirst(), "watermark"), windows));
    }

    private void ledger(Endpoint endpoint, long advertiser, long ad) throws IOException {
        long beganNs = System.nanoTime();
        List<JsonNode> pages = endpoint.pages("/v1/advertisers/" + advertiser + "/ledger?ad_id=" + ad);
        Span span = since(beganNs, endpoint);
        List<SeenEntry> read = Endpoint.items(pages, "entries").stream()
                .map(entry -> entries.computeIfAbsent(entry(entry), first -> first))
                .toList();
        record.accept(new HistoryEvent.LedgerRead(span, advertiser, ad, read));
    }

    /** An advertiser with no lines has no invoice, which is recorded as null. */
    private void invoice(Endpoint endpoint, long advertiser, LocalDate period) throws IOException {
        long beganNs = System.nanoTime();
        Invoice invoice = null;
        try {
            List<JsonNode> pages = endpoint.pages("/v1/periods/" + period + "/invoices/" + advertiser);
            Map<Line, Figures> lines = new HashMap<>();
            for (JsonNode line : Endpoint.items(pages, "lines")) {
                lines.merge(
                        new Line(number(line, "ad_id"), date(line, "service_period")), figures(line), Figures::plus);
            }
            JsonNode head = pages.getFirst();
            invoice = new Invoice(
                    number(head, "number"),
                    number(head, "clicks"),
                    number(head, "cost_micros"),
                    number(head, "amount_due"),
                    lines);
        } catch (Endpoint.Declined declined) {
            if (declined.status != 404) {
                throw declined;
            }
        }
        record.accept(new HistoryEvent.InvoiceRead(since(beganNs, endpoint), advertiser, period, invoice));
    }

    private static SeenEntry entry(JsonNode entry) {
        return new SeenEntry(
                entry.required("entry_id").asString(),
                new AdWindow(number(entry, "advertiser_id"), number(entry, "ad_id"), timeMs(entry, "window_start")),
                number(entry, "revision"),
                entry.required("reason").asString(),
                new Figures(
                        number(entry, "clicks_delta"),
                        number(entry, "voided_delta"),
                        number(entry, "cost_delta_micros")),
                figures(entry),
                date(entry, "billing_period"),
                timeMs(entry, "watermark"),
                timeMs(entry, "recorded_at"));
    }

    static Figures figures(JsonNode json) {
        return new Figures(number(json, "clicks"), number(json, "voided"), number(json, "cost_micros"));
    }

    static long number(JsonNode json, String field) {
        return Long.parseLong(json.required(field).asString());
    }

    private static long timeMs(JsonNode json, String field) {
        return Instant.parse(json.required(field).asString()).toEpochMilli();
    }

    private static LocalDate date(JsonNode json, String field) {
        return LocalDate.parse(json.required(field).asString());
    }

    private static Span since(long beganNs, Endpoint endpoint) {
        return new Span(endpoint.node(), beganNs, System.nanoTime());
    }
}
