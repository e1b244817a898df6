package clickledger.cli.status;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.DurationConverter;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.client.ClientOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code clickledger status}. Any one node that is up can answer it. */
@Command(
        name = "status",
        description = "Say whether the cluster is accepting, replicated, fresh and sealing. Exits 1 if it is not.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class StatusCommand implements Callable<Integer> {
    private static final Duration WATCH_INTERVAL = Duration.ofSeconds(2);
    private static final Duration WAIT_INTERVAL = Duration.ofMillis(500);

    /** For a look that is followed by another. A single one has the client's whole patience. */
    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(10);

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Option(names = "--watch", description = "Report every 2 s, with rates, until interrupted or until --wait ends.")
    private boolean watch;

    @Option(
            names = "--wait",
            arity = "0..1",
            fallbackValue = "5m",
            converter = DurationConverter.class,
            paramLabel = "DURATION",
            description =
                    "Wait until the cluster is healthy, its buckets aside, at most this long (${FALLBACK-VALUE}).")
    private @Nullable Duration wait;

    private @Nullable JsonNode reported;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        ClientOptions options = cluster.client();
        if (watch || wait != null) {
            options.readTimeout(LOOK_TIMEOUT);
        }
        try (ClickLedgerClient client = options.open()) {
            for (String awaited = ""; ; Thread.sleep(watch ? WATCH_INTERVAL : WAIT_INTERVAL)) {
                Look look = wait == null
                        ? Look.at(client)
                        : Look.at(client).withoutLateSealAmidUpgrade().withoutBuckets();
                boolean last =
                        wait == null ? !watch : look.problem() == null || System.nanoTime() - startNs >= wait.toNanos();
                if (look.health() != null && (watch || last)) {
                    report(look.health());
                }
                if (last) {
                    return exitCode(look);
                }
                boolean news = watch ? look.health() == null : !awaited.equals(look.problem());
                if (news) {
                    awaited = String.valueOf(look.problem());
                    output.progress("waiting: %s", awaited);
                }
            }
        }
    }

    private void report(JsonNode health) {
        output.report(health, _ -> new StatusPrinter(output, health, reported).print());
        reported = health;
    }

    private int exitCode(Look look) {
        if (look.problem() == null) {
            return ExitCode.OK;
        }
        output.progress("clickledger: %s", look.problem());
        return ExitCode.SOFTWARE;
    }
}
