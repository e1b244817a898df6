package clickledger.cli.audit;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Write a sealed period as Parquet files and its seal, for an audit.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExportCommand implements Callable<Integer> {
    private static final Duration DOWNLOAD_TIMEOUT = Duration.ofMinutes(5);

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Option(names = "--period", required = true, paramLabel = "DAY", description = "The period, such as 2027-01-05.")
    private LocalDate period;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new or empty folder.")
    private Path folder;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ClickLedgerClient client = cluster.client()
                .readTimeout(DOWNLOAD_TIMEOUT)
                .stallTimeout(DOWNLOAD_TIMEOUT)
                .open()) {
            output.report(
                    new Exporter(client, period, part -> output.progress("exported %s", part)).exportTo(folder),
                    done -> output.line(
                            "Wrote %,d files of %s to %s. The seal's hash is %s.",
                            done.files(), period, folder, done.sealHash()));
        }
        return 0;
    }
}
