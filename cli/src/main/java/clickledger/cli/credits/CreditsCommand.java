package clickledger.cli.credits;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.billing.QueryString;
import clickledger.cli.billing.Wording;
import clickledger.cli.files.CreditUpload;
import clickledger.cli.files.FileOptions;
import clickledger.cli.files.UnknownColumns;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code clickledger credits}. */
@Command(name = "credits", description = "Send and list credits and charges.")
public final class CreditsCommand {
    @Command(
            name = "send",
            description =
                    "Show the money in files of credits, and with --apply enter them. Sending a file twice counts it once.")
    void send(
            @Parameters(
                            arity = "1..*",
                            paramLabel = "FILE",
                            description =
                                    "CSV or JSON with credit_id, advertiser_id, amount_micros (negative for a charge), kind and reason, and perhaps"
                                            + " public_reason, ad_id, service_period and currency; - is standard input.")
                    List<Path> files,
            @Option(names = "--apply", description = "Enter the credits. Without this, only show what they would do.")
                    boolean apply,
            @Option(
                            names = "--kind",
                            paramLabel = "KIND",
                            description = "For rows that give none: goodwill, pricing, overdelivery or fraud.")
                    @Nullable
                    String kind,
            @Option(
                            names = "--reason",
                            paramLabel = "TEXT",
                            description = "For rows that give none. Only staff see it.")
                    @Nullable
                    String reason,
            @Option(
                            names = "--public-reason",
                            paramLabel = "TEXT",
                            description = "The same for the reason that the advertiser sees.")
                    @Nullable
                    String publicReason,
            @Option(names = UnknownColumns.OPTION, paramLabel = "NAMES", description = UnknownColumns.HELP) @Nullable
                    List<String> ignored,
            @Mixin FileOptions options,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        new CreditUpload(
                        new CreditUpload.Defaults(kind, reason, publicReason),
                        ignored == null ? List.of() : ignored,
                        apply)
                .run(files, options, cluster, output);
    }

    @Command(name = "list", description = "List credits and charges in order of number, with --json as NDJSON.")
    void list(
            @Option(names = "--advertiser", paramLabel = "ID", description = "Only this advertiser's.") @Nullable
                    String advertiser,
            @Option(
                            names = "--period",
                            paramLabel = "PERIOD",
                            description = "Only those that are billed to this period.")
                    @Nullable
                    String period,
            @Option(names = "--after", paramLabel = "NUMBER", description = "Only those with a higher number.")
                    @Nullable
                    String after,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        QueryString query = (advertiser == null
                        ? QueryString.of("/v1/credits")
                        : QueryString.of("/v1/advertisers/%s/credits", advertiser))
                .with("period", period)
                .with("after", after)
                .with("limit", 10_000);
        try (ClickLedgerClient client = cluster.client().open()) {
            client.list(query.text(), "credits")
                    .forEach(credit -> output.report(credit, _ -> output.line("%s", Wording.credit(credit))));
        }
    }
}
