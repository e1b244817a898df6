package clickledger.cli.fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ColumnPage;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.api.Progress;
import clickledger.cli.billing.ColumnPages;
import clickledger.cli.billing.QueryString;
import clickledger.cli.files.ClickListing;
import clickledger.client.ClickLedgerClient;
import clickledger.server.fraud.RawClickColumns;
import clickledger.server.fraud.RawClickRoutes.RawClick;
import clickledger.server.http.Csv;
import clickledger.server.http.CsvGuard;
import clickledger.server.http.Json;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code clickledger clicks}. What it prints, {@code clickledger void} can read. */
@Command(
        name = "clicks",
        description = "Print an ad's raw clicks and their duplicates, as CSV or with --json as NDJSON.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClicksCommand implements Callable<Integer> {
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
        QueryString query = QueryString.of("/v1/advertisers/%s/ads/%s/clicks/columns", advertiser, ad)
                .with("from", range.from)
                .with("to", range.to)
                .with("source", range.source);
        Progress progress = output.progressOf("rows");
        try (ClickLedgerClient client = cluster.client().open();
                ColumnPages pages = ColumnPages.of(client, query)) {
            for (boolean isFirst = true; pages.hasNext(); isFirst = false) {
                ColumnPage page = pages.next();
                List<RawClick> clicks = Stream.generate(() -> RawClickColumns.next(page))
                        .limit(page.rows())
                        .toList();
                if (output.json()) {
                    print(Json.writeLines(clicks));
                } else {
                    if (isFirst) {
                        print(Csv.guardedRows(List.of(ClickListing.COLUMNS)));
                    }
                    print(Csv.guardedRows(
                            clicks.stream().map(ClicksCommand::row).toList()));
                }
                if (pages.hasNext()) {
                    progress.add(page.rows());
                }
            }
        }
        return 0;
    }

    private static List<Object> row(RawClick click) {
        return List.of(
                CsvGuard.guarded("click_id", click.clickId()),
                click.advertiserId(),
                click.adId(),
                click.eventTime(),
                click.costMicros(),
                click.source() == null ? "" : CsvGuard.guarded("source", click.source()),
                click.receivedAt(),
                click.status(),
                click.isVoid());
    }

    private void print(byte[] rows) {
        output.text(new String(rows, UTF_8));
    }
}
