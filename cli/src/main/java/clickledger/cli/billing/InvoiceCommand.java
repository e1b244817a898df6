package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code clickledger invoice}. */
@Command(name = "invoice", description = "Show, print, list and export invoices, and sum them by month or by reason.")
public final class InvoiceCommand {
    static final String PERIOD = "A sealed period, such as 2027-01-05.";
    static final String ADVERTISER = "The advertiser's id.";

    private static final String MONTH = "A month, such as 2027-01.";
    static final String TO = "Write to this file (standard output).";

    enum Format {
        CSV(Downloads.CSV),
        NDJSON("application/x-ndjson");

        private final String mediaType;

        Format(String mediaType) {
            this.mediaType = mediaType;
        }
    }

    @Command(name = "show", description = "Show one invoice with all its lines, and what has changed since.")
    void show(
            @Parameters(paramLabel = "PERIOD", description = PERIOD) String period,
            @Parameters(paramLabel = "ADVERTISER", description = ADVERTISER) String advertiser,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        try (ClickLedgerClient client = Downloads.open(cluster)) {
            QueryString query = QueryString.of("/v1/periods/%s/invoices/%s", period, advertiser);
            ObjectNode invoice = (ObjectNode) client.get(query.with("limit", 1).text());
            invoice.remove("next_cursor");
            invoice.putArray("lines")
                    .addAll(client.list(query.with("limit", 10_000).text(), "lines")
                            .toList());
            if (invoice.path("credit_count").longValue(0) > 0) {
                QueryString credits = QueryString.of("/v1/advertisers/%s/credits", advertiser)
                        .with("period", period)
                        .with("limit", 10_000);
                invoice.putArray("credits")
                        .addAll(client.list(credits.text(), "credits").toList());
            }
            if (invoice.has("overdelivery")) {
                invoice.putArray("overdelivery")
                        .addAll(client.list(query.with("limit", 10_000).text(), "overdelivery")
                                .toList());
            }
            output.report(invoice, _ -> {
                output.line("%s", Wording.invoice(invoice, Wording.currencyDigits(client)));
                invoice.get("lines").forEach(line -> output.line("  %s", Wording.line(line)));
                invoice.path("credits").forEach(credit -> output.line("  %s", Wording.credit(credit)));
                invoice.path("overdelivery").forEach(line -> output.line("  %s", Wording.overdelivery(line)));
                new AfterSeal(period, advertiser, null, output).append(client);
            });
        }
    }

    @Command(
            name = "changes",
            description = "Show what has changed in a sealed day, and the later invoices that bill it.")
    void changes(
            @Parameters(paramLabel = "PERIOD", description = PERIOD) String period,
            @Parameters(paramLabel = "ADVERTISER", description = ADVERTISER) String advertiser,
            @Option(names = "--ad", paramLabel = "ID", description = "Only this ad.") @Nullable String ad,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        try (ClickLedgerClient client = Downloads.open(cluster)) {
            AfterSeal after = new AfterSeal(period, advertiser, ad, output);
            output.report(client.get(after.query().text()), after::print);
        }
    }

    @Command(name = "print", description = "Write one invoice as an HTML page to print.")
    void print(
            @Parameters(paramLabel = "PERIOD", description = PERIOD) String period,
            @Parameters(paramLabel = "ADVERTISER", description = ADVERTISER) String advertiser,
            @Option(names = "--to", paramLabel = "FILE", description = TO) @Nullable Path file,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        try (ClickLedgerClient client = Downloads.open(cluster)) {
            QueryString query = QueryString.of("/v1/periods/%s/invoices/%s/print", period, advertiser);
            byte[] page = client.download(query.text(), "text/html");
            // A proxy's own page is HTML too.
            if (!new String(page, UTF_8).contains("<title>Invoice ")) {
                throw new IOException("the answer is a page, but no invoice; check the URL, and any proxy on the way");
            }
            Downloads.save(page, file, output);
        }
    }

    @Command(name = "list", description = "List one advertiser's invoices, newest first.")
    void list(
            @Parameters(paramLabel = "ADVERTISER", description = ADVERTISER) String advertiser,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        try (ClickLedgerClient client = Downloads.open(cluster)) {
            List<JsonNode> invoices = client.list(
                            QueryString.of("/v1/advertisers/%s/invoices", advertiser)
                                    .text(),
                            "invoices")
                    .toList();
            output.report(Map.of("invoices", invoices), _ -> {
                int digits = Wording.currencyDigits(client);
                invoices.forEach(invoice -> output.line("%s", Wording.invoice(invoice, digits)));
            });
        }
    }

    @Command(name = "statement", description = "Show one advertiser's invoices of a month, and their sum.")
    void statement(
            @Parameters(paramLabel = "MONTH", description = MONTH) String month,
            @Parameters(paramLabel = "ADVERTISER", description = ADVERTISER) String advertiser,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        try (ClickLedgerClient client = Downloads.open(cluster)) {
            JsonNode statement = client.get(QueryString.of("/v1/advertisers/%s/statements/%s", advertiser, month)
                    .text());
            output.report(statement, _ -> {
                int digits = Wording.currencyDigits(client);
                output.line("%s", Wording.statement(statement, digits));
                statement.get("invoices").forEach(invoice -> output.line("  %s", Wording.invoice(invoice, digits)));
            });
        }
    }

    @Command(
            name = "statements",
            description = "Write every advertiser's sums of a month, as CSV. The last row is a control total.")
    void statements(
            @Parameters(paramLabel = "MONTH", description = MONTH) String month,
            @Option(names = "--to", paramLabel = "FILE", description = TO) @Nullable Path file,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        Downloads.saveCsv(cluster, QueryString.of("/v1/months/%s/statements.csv", month), file, output);
    }

    @Command(name = "journal", description = "Write a period's sums by service day and reason, as CSV.")
    void journal(
            @Parameters(paramLabel = "PERIOD", description = PERIOD) String period,
            @Option(names = "--to", paramLabel = "FILE", description = TO) @Nullable Path file,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        Downloads.saveCsv(cluster, QueryString.of("/v1/periods/%s/journal.csv", period), file, output);
    }

    @Command(name = "export", description = "Write all invoices of a period. The last row is a control total.")
    void export(
            @Parameters(paramLabel = "PERIOD", description = PERIOD) String period,
            @Option(
                            names = "--format",
                            defaultValue = "csv",
                            paramLabel = "FORMAT",
                            description = "csv (the default) or ndjson.")
                    Format format,
            @Option(names = "--lines", description = "A row for each line, instead of each invoice.") boolean lines,
            @Option(names = "--credits", description = "A row for each credit or charge, instead of each invoice.")
                    boolean credits,
            @Option(
                            names = "--overdelivery",
                            description = "A row for each campaign's day with overdelivery, instead of each invoice.")
                    boolean overdelivery,
            @Option(names = "--to", paramLabel = "FILE", description = TO) @Nullable Path file,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        if (Stream.of(lines, credits, overdelivery).filter(given -> given).count() > 1) {
            throw new IllegalArgumentException("give either --lines or --credits or --overdelivery");
        }
        String name = (lines ? "lines." : credits ? "credits." : overdelivery ? "overdelivery." : "invoices.")
                + format.name().toLowerCase(Locale.ROOT);
        try (ClickLedgerClient client = Downloads.open(cluster)) {
            Downloads.save(
                    client.download(
                            QueryString.of("/v1/periods/%s/%s", period, name).text(), format.mediaType),
                    file,
                    output);
        }
    }
}
