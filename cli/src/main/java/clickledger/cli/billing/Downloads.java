package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.http.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Fetches a file that the API makes. Nothing is written unless all of it has come. */
final class Downloads {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    record Saved(String file, long bytes) {}

    private Downloads() {}

    /** A client that waits long enough for a whole period's file, or a search of old clicks. */
    static ClickLedgerClient open(ClusterOptions cluster) throws IOException {
        return cluster.client().readTimeout(TIMEOUT).open();
    }

    /** Without a file, it goes to standard output. */
    static void save(ClickLedgerClient client, Query query, @Nullable Path file, Output output) throws IOException {
        Response response = client.request("GET", query.text(), null);
        if (response.status() != 200) {
            throw ApiException.of(response);
        }
        if (file == null) {
            output.text(new String(response.body(), UTF_8));
            return;
        }
        Files.write(file, response.body());
        output.report(
                new Saved(file.toString(), response.body().length),
                saved -> output.line("wrote %,d bytes to %s", saved.bytes(), saved.file()));
    }
}
