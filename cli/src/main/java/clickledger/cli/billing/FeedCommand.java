package clickledger.cli.billing;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.server.billing.FeedCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code clickledger feed}. */
@Command(
        name = "feed",
        description =
                "Append all new ledger entries to an NDJSON file, each exactly once. It may be stopped at any time.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class FeedCommand implements Callable<Integer> {
    static final int PAGE_ENTRIES = 10_000;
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
                FeedFile file = FeedFile.open(path, cursor -> pageAfter(client, cursor))) {
            Outages outages = new Outages(follow, output);
            catchUp(client, file, outages);
            while (follow) {
                Thread.sleep(PAUSE);
                catchUp(client, file, outages);
            }
        }
        return 0;
    }

    private JsonNode pageAfter(ClickLedgerClient client, @Nullable String cursor) {
        return client.get(QueryString.of("/v1/feed")
                .with("limit", PAGE_ENTRIES)
                .with("since", since)
                .with("cursor", cursor == null ? null : FeedCursor.shortened(cursor))
                .text());
    }

    /** Returns the page that was fetched. Fetching one takes about as long as storing one. */
    private static JsonNode appendWhileFetching(FeedFile file, JsonNode page, Callable<JsonNode> fetch)
            throws IOException, InterruptedException {
        FutureTask<JsonNode> next = new FutureTask<>(fetch);
        Thread.ofVirtual().name("feed-fetch").start(next);
        try {
            file.append(page);
            return next.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e.getCause());
        } finally {
            next.cancel(true);
        }
    }

    private void catchUp(ClickLedgerClient client, FeedFile file, Outages outages)
            throws IOException, InterruptedException {
        JsonNode page = outages.outlast(() -> pageAfter(client, file.cursor()));
        long entries = page.get("entries").size();
        while (!page.get("caught_up").booleanValue()) {
            String cursor = page.get("next_cursor").stringValue();
            page = appendWhileFetching(file, page, () -> outages.outlast(() -> pageAfter(client, cursor)));
            entries += page.get("entries").size();
        }
        file.append(page);
        if (entries > 0 || !follow) {
            output.report(
                    new CaughtUp(entries, page.get("watermark").stringValue()),
                    done -> output.line(
                            "appended %,d entries; complete for all that was received before %s",
                            done.entries(), done.watermark()));
        }
    }
}
