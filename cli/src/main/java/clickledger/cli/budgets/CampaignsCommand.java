package clickledger.cli.budgets;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.billing.QueryString;
import clickledger.cli.billing.Wording;
import clickledger.cli.files.BudgetUpload;
import clickledger.cli.files.FileOptions;
import clickledger.cli.files.UnknownColumns;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code clickledger campaigns}. */
@Command(
        name = "campaigns",
        description = "Set campaigns' budgets, put ads into campaigns, and show what a campaign bills.")
public final class CampaignsCommand {
    private static final String CAMPAIGN_ROW = "%-19s %-10s %18s %18s %18s %18s %18s";
    private static final String DAY_ROW = "  %-10s %18s %18s %18s %18s %18s";

    /** The options of both kinds of files. */
    @SuppressWarnings("NullAway.Init") // picocli sets the fields.
    static final class Sending {
        @Option(
                names = "--apply",
                description = "Enter the changes. Without this, only show what they would be answered.")
        private boolean apply;

        @Option(names = UnknownColumns.OPTION, paramLabel = "NAMES", description = UnknownColumns.HELP)
        private List<String> ignored = new ArrayList<>();

        @Mixin
        private FileOptions options;

        @Mixin
        private ClusterOptions cluster;

        @Mixin
        private Output output;
    }

    @Command(
            name = "send",
            description =
                    "Check files of campaigns' limits, and with --apply enter them. Sending a file twice counts it once.")
    void send(
            @Parameters(
                            arity = "1..*",
                            paramLabel = "FILE",
                            description =
                                    "CSV or JSON with advertiser_id, campaign_id, version, zone, daily_micros and lifetime_micros."
                                            + " A limit that is empty or null is none; - is standard input.")
                    List<Path> files,
            @Mixin Sending how)
            throws IOException {
        new BudgetUpload(how.ignored, how.apply).campaigns(files, how.options, how.cluster, how.output);
    }

    @Command(
            name = "assign",
            description =
                    "Check files of ads' campaigns, and with --apply enter them. Sending a file twice counts it once.")
    void assign(
            @Parameters(
                            arity = "1..*",
                            paramLabel = "FILE",
                            description =
                                    "CSV or JSON with advertiser_id, ad_id, version and campaign_id; - is standard input.")
                    List<Path> files,
            @Mixin Sending how)
            throws IOException {
        new BudgetUpload(how.ignored, how.apply).ads(files, how.options, how.cluster, how.output);
    }

    @Command(name = "list", description = "List an advertiser's campaigns, with each one's spend against its limits.")
    void list(
            @Parameters(paramLabel = "ADVERTISER", description = "The advertiser's id.") String advertiser,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            List<JsonNode> campaigns = client.list(
                            QueryString.of("/v1/advertisers/%s/campaigns", advertiser)
                                    .text(),
                            "campaigns")
                    .toList();
            output.report(Map.of("campaigns", campaigns), _ -> print(campaigns, output));
        }
    }

    @Command(
            name = "show",
            description = "Show what is left of a campaign's limits, what each day costs and bills, and its changes.")
    void show(
            @Parameters(paramLabel = "ADVERTISER", description = "The advertiser's id.") String advertiser,
            @Parameters(paramLabel = "CAMPAIGN", description = "The campaign's id.") String campaign,
            @Option(
                            names = "--from",
                            paramLabel = "DAY",
                            description = "The first day, in the campaign's zone (30 days ago).")
                    @Nullable
                    String from,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            ObjectNode found =
                    (ObjectNode) client.get(QueryString.of("/v1/advertisers/%s/campaigns/%s/days", advertiser, campaign)
                            .with("from", from)
                            .text());
            found.putArray("changes")
                    .addAll(client.list(
                                    QueryString.of("/v1/advertisers/%s/campaigns/%s/changes", advertiser, campaign)
                                            .text(),
                                    "changes")
                            .toList());
            output.report(found, _ -> print(found, output));
        }
    }

    private static void print(List<JsonNode> campaigns, Output output) {
        output.line(
                CAMPAIGN_ROW,
                "campaign",
                "its day",
                "cost",
                "daily limit",
                "overdelivery",
                "billed in all",
                "lifetime limit");
        for (JsonNode campaign : campaigns) {
            output.line(
                    CAMPAIGN_ROW,
                    Wording.text(campaign, "campaign_id"),
                    Wording.text(campaign, "day"),
                    Wording.money(campaign, "cost_micros"),
                    Wording.limit(campaign, "daily_micros"),
                    Wording.money(campaign, "overdelivery_micros"),
                    Wording.money(campaign, "lifetime_billed_micros"),
                    Wording.limit(campaign, "lifetime_micros"));
        }
    }

    private static void print(JsonNode found, Output output) {
        JsonNode spend = found.required("spend");
        output.line(
                "campaign %s of advertiser %s, as received before %s",
                Wording.text(spend, "campaign_id"),
                Wording.text(spend, "advertiser_id"),
                Wording.text(found, "watermark"));
        output.line(
                "left until %s: %s; left of its lifetime: %s",
                Wording.text(spend, "day_ends_at"),
                Wording.limit(spend, "daily_left_micros"),
                Wording.limit(spend, "lifetime_left_micros"));
        output.line(DAY_ROW, "day", "daily limit", "lifetime limit", "cost", "billed", "overdelivery");
        for (JsonNode day : found.required("days")) {
            output.line(
                    DAY_ROW,
                    Wording.text(day, "day"),
                    Wording.limit(day, "daily_micros"),
                    Wording.limit(day, "lifetime_micros"),
                    Wording.money(day, "cost_micros"),
                    Wording.money(day, "billed_micros"),
                    Wording.money(day, "overdelivery_micros"));
        }
        for (JsonNode change : found.required("changes")) {
            output.line(
                    "version %s, entered at %s%s: daily %s, lifetime %s, in %s",
                    Wording.text(change, "version"),
                    Wording.text(change, "received_at"),
                    Wording.optional(" by ", change, "author"),
                    Wording.limit(change, "daily_micros"),
                    Wording.limit(change, "lifetime_micros"),
                    Wording.text(change, "zone"));
        }
    }
}
