package clickledger.cli.billing;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code clickledger sources}. */
@Command(name = "sources", description = "Write a sealed period's sums by source and service day, as CSV.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SourcesCommand implements Callable<Integer> {
    @Parameters(paramLabel = "PERIOD", description = InvoiceCommand.PERIOD)
    private String period;

    @Option(names = "--to", paramLabel = "FILE", description = InvoiceCommand.TO)
    private @Nullable Path file;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        Downloads.saveCsv(cluster, QueryString.of("/v1/periods/%s/sources.csv", period), file, output);
        return 0;
    }
}
