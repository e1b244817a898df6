package clickledger.cli.fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.billing.QueryString;
import clickledger.client.ClickLedgerClient;
import clickledger.server.http.Csv;
import clickledger.server.http.CsvGuard;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code clickledger clicks}. What it prints, {@code clickledger void} can read. */
@Command(
        name = "clicks",
        description = "Print an ad's raw clicks and their duplicates, as CSV or with --json as NDJSON.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClicksCommand implements Callable<Integer> {
    private static final List<String> COLUMNS = List.of(
            "click_id",
            "advertiser_id",
            "ad_id",
            "event_time",
            "cost_micros",
            "source",
            "received_at",
            "status",
            "void");
    private static final int ROWS_A_WRITE = 1000;

    @Parameters(index = "0", paramLabel = "ADVERTISER", description = "The advertiser's id.")
    private String advertiser;

    @Parameters(index = "1", paramLabel = "AD", description = "The ad's id.")
    private String ad;

    @Mixin
    private ClickRange range;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        QueryString query = QueryString.of("/v1/advertisers/%s/ads/%s/clicks", advertiser, ad)
                .with("from", range.from)
                .with("to", range.to)
                .with("source", range.source)
                .with("limit", 10_000);
        try (ClickLedgerClient client = cluster.client().open()) {
            Stream<JsonNode> clicks = client.list(query.text(), "clicks");
            if (output.json()) {
                clicks.forEach(output::printJson);
            } else {
                print(List.of(COLUMNS));
                clicks.map(click -> COLUMNS.stream()
                                .map(column -> click.hasNonNull(column)
                                        ? CsvGuard.guarded(
                                                column, click.get(column).asString())
                                        : "")
                                .toList())
                        .gather(Gatherers.windowFixed(ROWS_A_WRITE))
                        .forEach(this::print);
            }
        }
        return 0;
    }

    private void print(List<List<String>> rows) {
        output.text(new String(Csv.guardedRows(rows), UTF_8));
    }
}
