package clickledger.cli.billing;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.billing.Explanation.Step;
import clickledger.client.ClickLedgerClient;
import clickledger.server.http.Values;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code clickledger explain}. */
@Command(
        name = "explain",
        description = "Trace an invoice down to single clicks and verdicts, or a click up to its invoices.")
public final class ExplainCommand {
    private static final String AD = "The ad's id.";

    /** The options that every step shares. */
    @SuppressWarnings("NullAway.Init") // picocli sets the fields.
    static final class Walk {
        @Option(names = "--limit", paramLabel = "N", description = "Show so many parts of each step (5).")
        private int limit = 5;

        @Option(names = "--depth", paramLabel = "N", description = "Follow so many levels down (all).")
        private int depth = Integer.MAX_VALUE;

        @Mixin
        private ClusterOptions cluster;

        @Mixin
        private Output output;

        int depth() {
            return Math.max(1, depth);
        }

        void print(Function<Explanation, Step> start) throws IOException {
            try (ClickLedgerClient client = Downloads.open(cluster)) {
                output.report(start.apply(new Explanation(client, limit)), step -> print(step, ""));
            }
        }

        private void print(Step step, String indent) {
            output.line("%s%s", indent, step.text());
            step.parts().forEach(part -> print(part, indent + "  "));
            if (step.more()) {
                output.line("%s  ... and more; raise --limit", indent);
            }
        }
    }

    @Command(name = "invoice", description = "From an invoice to its lines, and on down.")
    void invoice(
            @Parameters(paramLabel = "PERIOD", description = InvoiceCommand.PERIOD) String period,
            @Parameters(paramLabel = "ADVERTISER", description = InvoiceCommand.ADVERTISER) String advertiser,
            @Mixin Walk walk)
            throws IOException {
        walk.print(explanation -> explanation.invoice(period, advertiser, walk.depth()));
    }

    @Command(name = "line", description = "From an invoice line to its windows, and on down.")
    void line(
            @Parameters(paramLabel = "PERIOD", description = InvoiceCommand.PERIOD) String period,
            @Parameters(paramLabel = "ADVERTISER", description = InvoiceCommand.ADVERTISER) String advertiser,
            @Parameters(paramLabel = "AD", description = AD) String ad,
            @Option(
                            names = "--service-period",
                            paramLabel = "DAY",
                            description = "The original day of a prior-period line.")
                    @Nullable
                    String servicePeriod,
            @Mixin Walk walk)
            throws IOException {
        String day = Objects.requireNonNullElse(servicePeriod, period);
        String text = "line for ad %s on %s, billed to %s".formatted(ad, day, period);
        walk.print(explanation -> explanation.line(text, period, advertiser, ad, day, walk.depth()));
    }

    @Command(name = "window", description = "From a window to its revisions, and on down.")
    void window(
            @Parameters(paramLabel = "ADVERTISER", description = InvoiceCommand.ADVERTISER) String advertiser,
            @Parameters(paramLabel = "AD", description = AD) String ad,
            @Parameters(paramLabel = "TIME", description = "A time within the window's minute.") String time,
            @Mixin Walk walk)
            throws IOException {
        Instant start = Instant.ofEpochMilli(Values.timeMs("TIME", time)).truncatedTo(ChronoUnit.MINUTES);
        walk.print(explanation -> explanation.window(advertiser, ad, start, walk.depth()));
    }

    @Command(name = "entry", description = "From a revision to each shard's count, and to the clicks and verdicts.")
    void entry(
            @Parameters(paramLabel = "ENTRY_ID", description = "A ledger entry's id.") String entryId, @Mixin Walk walk)
            throws IOException {
        walk.print(explanation -> explanation.entry(entryId));
    }

    @Command(name = "credit", description = "From a credit or a charge to its invoice.")
    void credit(
            @Parameters(paramLabel = "CREDIT_ID", description = "The credit's id.") String creditId, @Mixin Walk walk)
            throws IOException {
        walk.print(explanation -> explanation.credit(creditId));
    }

    @Command(name = "click", description = "From a click to the entries that it changed, and their invoices.")
    void click(
            @Parameters(paramLabel = "CLICK_ID", description = "The click's id.") String clickId,
            @Option(
                            names = "--event-time",
                            paramLabel = "TIME",
                            description = "Needed once the click is over a day old.")
                    @Nullable
                    String eventTime,
            @Mixin Walk walk)
            throws IOException {
        walk.print(explanation -> explanation.click(
                QueryString.of("/v1/explain").with("click_id", clickId).with("event_time", eventTime)));
    }
}
