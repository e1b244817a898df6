package clickledger.cli.audit;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.recount.audit.SharedFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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

    @Option(
            names = "--ledger-only",
            description =
                    "For a warehouse: entries with entry_id and revision, invoices and credits, and no raw clicks.")
    private boolean ledgerOnly;

    @ArgGroup(multiplicity = "1")
    private Place place;

    private static final class Place {
        @Option(
                names = "--out",
                paramLabel = "DIR",
                description = "A new or empty folder, or an export of this period to finish or mend.")
        Path own;

        @Option(
                names = "--into",
                paramLabel = "DIR",
                description = "A folder that exports share. Writes DIR/DAY, and fetches only what the others lack.")
        @Nullable
        Path shared;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        SharedFolder shared = place.shared == null ? null : new SharedFolder(place.shared);
        Path folder = shared == null ? place.own : shared.exportOf(period);
        List<Path> neighbours = shared == null ? List.of() : shared.neighboursOf(period);
        try (ClickLedgerClient client =
                cluster.client().readTimeout(DOWNLOAD_TIMEOUT).open()) {
            Exporter exporter = new Exporter(client, period, part -> output.progress("exported %s", part));
            output.report(
                    ledgerOnly ? exporter.exportLedgerTo(folder) : exporter.exportTo(folder, neighbours),
                    done -> output.line(
                            "Wrote %,d files of %s to %s; %,d were at hand already. The seal's hash is %s.",
                            done.files(), period, folder, done.reusedFiles(), done.sealHash()));
        }
        return 0;
    }
}
