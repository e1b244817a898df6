package clickledger.cli.audit;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.core.replica.ShardId;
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
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Write a period as Parquet files, for an audit or a warehouse.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExportCommand implements Callable<Integer> {
    private static final Duration DOWNLOAD_TIMEOUT = Duration.ofMinutes(5);

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Spec
    private CommandSpec command;

    @Mixin
    private RecountMemory memory;

    @Option(
            names = "--period",
            paramLabel = "DAY",
            description = "The period, such as 2027-01-05. With --open, the first day, which may be left out.")
    private @Nullable LocalDate period;

    @ArgGroup
    private Content content = new Content();

    private static final class Content {
        @Option(
                names = "--clicks",
                description =
                        "For a warehouse: each click that was billed, voided or reinstated, in DIR/billing_period=DAY.")
        boolean clicks;

        @Option(
                names = "--ledger-only",
                description =
                        "For a warehouse: entries with entry_id and revision, invoices and credits, and no raw clicks.")
        boolean ledgerOnly;

        @Option(
                names = "--open",
                description =
                        "For fraud analysis: the raw rows of the days that are not sealed. Run it again for newer ones.")
        boolean open;
    }

    @ArgGroup(multiplicity = "1")
    private Place place;

    private static final class Place {
        @Option(
                names = "--out",
                paramLabel = "DIR",
                description = "A new or empty folder, or one that the same kind of export has written to.")
        Path own;

        @Option(
                names = "--into",
                paramLabel = "DIR",
                description = "A folder that exports share. Writes DIR/DAY, and fetches only what the others lack.")
        @Nullable
        Path shared;
    }

    @Override
    public Integer call() throws IOException {
        Path given = place.shared == null ? place.own : place.shared;
        try (ClickLedgerClient client =
                cluster.client().readTimeout(DOWNLOAD_TIMEOUT).open()) {
            if (content.open) {
                exportOpen(client, given);
            } else if (period == null) {
                throw new ParameterException(command.commandLine(), "Missing required option: '--period=DAY'");
            } else if (content.clicks) {
                exportClicks(client, period, given);
            } else {
                exportPeriod(client, period);
            }
        }
        return 0;
    }

    private void exportOpen(ClickLedgerClient client, Path folder) throws IOException {
        output.report(
                new OpenExporter(client, output.progressOf("files")).exportTo(folder, period),
                done -> output.line(
                        "%s has the %,d files with all rows received from %s until %s; %,d are new.",
                        folder, done.files(), done.from(), done.completeThrough(), done.newFiles()));
    }

    private void exportClicks(ClickLedgerClient client, LocalDate day, Path folder) throws IOException {
        output.report(
                new ClickExporter(client, day, memory.limits(), this::showProgress).exportTo(folder),
                done -> output.line(
                        "%s %s. Its rows add up to the seal's %,d clicks and %,d micros.",
                        done.written() ? "Wrote" : "Found the finished",
                        done.folder(),
                        done.clicks(),
                        done.costMicros()));
    }

    private void exportPeriod(ClickLedgerClient client, LocalDate day) throws IOException {
        SharedFolder shared = place.shared == null ? null : new SharedFolder(place.shared);
        Path folder = shared == null ? place.own : shared.exportOf(day);
        List<Path> neighbours = shared == null ? List.of() : shared.neighboursOf(day);
        Exporter exporter = new Exporter(client, day, output);
        output.report(
                content.ledgerOnly ? exporter.exportLedgerTo(folder) : exporter.exportTo(folder, neighbours),
                done -> output.line(
                        "Wrote %,d files of %s to %s; %,d were at hand already. The seal's hash is %s.",
                        done.files(), day, folder, done.reusedFiles(), done.sealHash()));
    }

    private void showProgress(ShardId shard) {
        output.progress("exported %s", shard);
    }
}
