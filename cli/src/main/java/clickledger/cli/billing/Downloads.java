package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Saves a file that the API makes. Nothing is written unless all of it has come. */
final class Downloads {
    static final String CSV = "text/csv";

    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    record Saved(String file, long bytes) {}

    private Downloads() {}

    /** A client that waits long enough for a whole period's file, or a search of old clicks. */
    static ClickLedgerClient open(ClusterOptions cluster) throws IOException {
        return cluster.client().readTimeout(TIMEOUT).open();
    }

    static void saveCsv(ClusterOptions cluster, QueryString query, @Nullable Path file, Output output)
            throws IOException {
        try (ClickLedgerClient client = open(cluster)) {
            save(client.download(query.text(), CSV), file, output);
        }
    }

    /** Without a file, it goes to standard output. */
    static void save(byte[] content, @Nullable Path file, Output output) throws IOException {
        if (file == null) {
            output.text(new String(content, UTF_8));
            return;
        }
        Files.write(file, content);
        output.report(
                new Saved(file.toString(), content.length),
                saved -> output.line("wrote %,d bytes to %s", saved.bytes(), saved.file()));
    }
}
