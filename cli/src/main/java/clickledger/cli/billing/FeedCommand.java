package clickledger.cli.billing;

import clickledger.blocks.ColumnPage;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.api.Progress;
import clickledger.client.ClickLedgerClient;
import clickledger.server.billing.FeedCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code clickledger feed}. */
@Command(
        name = "feed",
        description =
                "Append all new ledger entries to an NDJSON file, each exactly once. It may be stopped at any time.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class FeedCommand implements Callable<Integer> {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    @Parameters(paramLabel = "FILE", description = "The entries. FILE.cursor says where to go on.")
    private Path path;

    @Option(names = "--follow", description = "Keep waiting for more.")
    private boolean follow;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "Begin a new file with the entries recorded from this time on.")
    private @Nullable String since;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    record CaughtUp(long entries, String watermark) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ClickLedgerClient client = Downloads.open(cluster);
                FeedFile file = FeedFile.open(path, cursor -> asLines(pageAfter(client, cursor)))) {
            Outages outages = new Outages(follow, output);
            catchUp(client, file, outages);
            while (follow) {
                Thread.sleep(PAUSE);
                catchUp(client, file, outages);
            }
        }
        return 0;
    }

    private ColumnPage pageAfter(ClickLedgerClient client, @Nullable String cursor) {
        return new ColumnPage(ColumnPages.download(
                client,
                QueryString.of("/v1/feed/columns").with("since", since),
                cursor == null ? null : FeedCursor.shortened(cursor)));
    }

    private static FeedFile.Page asLines(ColumnPage page) {
        return new FeedFile.Page(EntryLines.of(page), page.nextCursor(), page.watermarkMs() != null);
    }

    private void catchUp(ClickLedgerClient client, FeedFile file, Outages outages) throws IOException {
        Progress progress = output.progressOf("entries");
        long entries = 0;
        Long watermarkMs = null;
        try (ColumnPages pages = new ColumnPages(
                cursor -> outages.outlast(() -> pageAfter(client, cursor)),
                file.cursor(),
                page -> page.watermarkMs() != null)) {
            while (watermarkMs == null) {
                ColumnPage page = pages.next();
                file.append(asLines(page));
                entries += page.rows();
                watermarkMs = page.watermarkMs();
                if (watermarkMs == null) {
                    progress.add(page.rows());
                }
            }
        }
        if (entries > 0 || !follow) {
            output.report(
                    new CaughtUp(entries, Instant.ofEpochMilli(watermarkMs).toString()),
                    done -> output.line(
                            "appended %,d entries; complete for all that was received before %s",
                            done.entries(), done.watermark()));
        }
    }
}
