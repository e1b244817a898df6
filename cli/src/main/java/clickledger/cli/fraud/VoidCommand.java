package clickledger.cli.fraud;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.billing.Wording;
import clickledger.cli.files.FileOptions;
import clickledger.cli.files.UnknownColumns;
import clickledger.cli.files.VerdictFiles;
import clickledger.cli.files.VerdictFiles.OtherVoids;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code clickledger void}. */
@Command(name = "void", description = "Void the clicks that files list, or all that match a rule.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class VoidCommand implements Callable<Integer> {
    private static final Duration RULE_TIMEOUT = Duration.ofSeconds(130);
    private static final Duration PREVIEW_TIMEOUT = Duration.ofHours(6);

    @Parameters(
            paramLabel = "FILE",
            description =
                    "CSV or JSON with click_id, and perhaps event_time, advertiser_id, verdict_id, action, reason and public_reason.")
    private List<Path> files = List.of();

    @Option(
            names = "--reason",
            paramLabel = "TEXT",
            description = "The reason of a rule, and of rows that give none. Only staff see it.")
    private @Nullable String reason;

    @Option(
            names = "--public-reason",
            paramLabel = "TEXT",
            description = "The same for the reason that the advertiser sees.")
    private @Nullable String publicReason;

    @Option(
            names = "--verdict-id",
            paramLabel = "ID",
            description = "The stem of the ids of rows that give none (default: made from the file's path).")
    private @Nullable String verdictId;

    @Option(names = UnknownColumns.OPTION, paramLabel = "NAMES", description = UnknownColumns.HELP)
    private List<String> ignored = List.of();

    @Option(
            names = "--retract",
            description =
                    "Withdraw the voids that these files gave. Fails, and lists them, if other senders' or files' voids are left on these click ids.")
    private boolean retract;

    @Option(
            names = "--preview",
            description = "Show how many clicks the files would void and what they cost, and change nothing.")
    private boolean preview;

    @Option(names = "--all", description = "With --retract: withdraw those other voids too, but not a rule's.")
    private boolean all;

    @Option(names = "--leave-others", description = "With --retract: accept that those other voids are left.")
    private boolean leaveOthers;

    @ArgGroup(exclusive = false, heading = "%nBy rule, instead of files:%n")
    private @Nullable Terms terms;

    @Mixin
    private FileOptions fileOptions;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Spec
    private CommandSpec command;

    private static final class Terms extends ClickRange {
        @Option(names = "--advertiser", paramLabel = "ID", description = "Only this advertiser's clicks.")
        private @Nullable String advertiser;

        @Option(names = "--ad", paramLabel = "ID", description = "Only this ad of that advertiser.")
        private @Nullable String ad;

        @Option(names = "--backfill", paramLabel = "NAME", description = "Only the clicks that this backfill added.")
        private @Nullable String backfill;

        @Option(
                names = "--max-clicks-per-minute",
                paramLabel = "N",
                description = "Only where one source has more than N clicks on one ad in a minute; then all of them.")
        private @Nullable String limit;

        @Option(names = "--by-source", description = "In the preview, also show the costliest sources.")
        private boolean bySource;

        @Option(names = "--apply", description = "Create the rule. Without this, only show what it would void.")
        private boolean apply;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (files.isEmpty() == (terms == null)) {
            throw new IllegalArgumentException("give either files, or a rule with --from and --to");
        }
        if ((all || leaveOthers) && (!retract || all == leaveOthers)) {
            throw new IllegalArgumentException("give either --all or --leave-others, and only with --retract");
        }
        if (preview && (retract || (terms != null && terms.apply))) {
            throw new IllegalArgumentException("--preview goes with neither --retract nor --apply");
        }
        if (terms == null) {
            byFiles();
        } else if (retract || verdictId != null || !ignored.isEmpty()) {
            throw new IllegalArgumentException(
                    "--retract, --verdict-id and --ignore are for files; see clickledger rules retract");
        } else {
            refuseFileOptions();
            byRule(terms);
        }
        return 0;
    }

    private void byFiles() throws IOException {
        VerdictFiles verdicts =
                new VerdictFiles(files, new VerdictFiles.Defaults(verdictId, reason, publicReason), ignored);
        if (retract) {
            OtherVoids others = all ? OtherVoids.WITHDRAW : leaveOthers ? OtherVoids.LEAVE : OtherVoids.REPORT;
            verdicts.retract(others, fileOptions, cluster, output);
        } else if (preview) {
            verdicts.preview(fileOptions, cluster, output);
        } else {
            verdicts.send(fileOptions, cluster, output);
        }
    }

    private void refuseFileOptions() {
        for (OptionSpec option :
                Objects.requireNonNull(command.mixins().get("fileOptions")).options()) {
            if (!option.longestName().equals("--dry-run")
                    && command.commandLine().getParseResult().hasMatchedOption(option)) {
                throw new IllegalArgumentException(option.longestName() + " is for files, and not for a rule");
            }
        }
    }

    private void byRule(Terms rule) throws IOException, InterruptedException {
        Map<String, @Nullable String> body = new HashMap<>();
        body.put("from", rule.from);
        body.put("to", rule.to);
        body.put("source", rule.source);
        body.put("advertiser_id", rule.advertiser);
        body.put("ad_id", rule.ad);
        body.put("max_clicks_per_minute", rule.limit);
        if (rule.backfill != null) {
            body.put("backfill", rule.backfill);
        }
        body.put("reason", reason);
        body.put("public_reason", publicReason);
        if (rule.apply && !fileOptions.isDryRun()) {
            try (ClickLedgerClient client =
                    cluster.client().readTimeout(RULE_TIMEOUT).open()) {
                apply(client, body);
            }
        } else {
            output.report(preview(rule.bySource ? "?group_by=source" : "", body), this::printPreview);
        }
    }

    /** The client asks again for as long as the cluster says that the preview is still running. */
    private JsonNode preview(String query, Object body) throws IOException {
        try (ClickLedgerClient client =
                cluster.client().readTimeout(PREVIEW_TIMEOUT).open()) {
            return client.postRepeatable("/v1/rules/preview" + query, body);
        }
    }

    /** The same terms give the rule that exists, and that never voids a click whose void was withdrawn. */
    private void apply(ClickLedgerClient client, Object body) throws IOException, InterruptedException {
        JsonNode rule = client.postRepeatable("/v1/rules", body);
        new RuleWatch(client, output).follow(rule);
        boolean mayHaveLostVoids = rule.hasNonNull("withdrawn_clicks")
                ? rule.get("withdrawn_clicks").longValue() > 0
                : rule.get("voided_clicks").longValue() > 0;
        if (mayHaveLostVoids) {
            JsonNode existing = preview("", body).path("existing_rule");
            if (existing.path("billed_clicks").longValue(0) > 0) {
                throw new IOException(describe(existing));
            }
        }
    }

    private static String describe(JsonNode existing) {
        long billed = existing.get("billed_clicks").longValue();
        return "rule " + Wording.text(existing, "rule_id")
                + " has these terms already, so applying them changes nothing"
                + (billed == 0
                        ? ""
                        : "; " + billed
                                + " of its clicks are billed. If their voids were withdrawn, give another --reason"
                                + " to void them by a new rule");
    }

    private void printPreview(JsonNode preview) {
        if (preview.hasNonNull("existing_rule")) {
            output.line("would void 0 clicks: %s", describe(preview.get("existing_rule")));
            return;
        }
        output.line(
                "would void %,d clicks, cost %s",
                preview.get("clicks").longValue(), Wording.money(preview, "cost_micros"));
        for (JsonNode period : preview.get("periods")) {
            output.line(
                    "  %s: %,d clicks, cost %s%s",
                    Wording.text(period, "period"),
                    period.get("clicks").longValue(),
                    Wording.money(period, "cost_micros"),
                    period.get("sealed").booleanValue() ? "; sealed, so credited on a later invoice" : "");
        }
        for (JsonNode share : preview.path("sources")) {
            output.line(
                    "  source %s: %,d clicks, cost %s",
                    share.hasNonNull("source") ? Wording.text(share, "source") : "(none)",
                    share.get("clicks").longValue(),
                    Wording.money(share, "cost_micros"));
        }
        long unlisted = preview.path("source_count").longValue(0)
                - preview.path("sources").size();
        if (unlisted > 0) {
            output.line("  and %,d cheaper sources", unlisted);
        }
        long alreadyVoid = preview.get("already_void").longValue();
        if (alreadyVoid > 0) {
            output.line("%,d more clicks match, but are void already", alreadyVoid);
        }
        output.line("nothing was changed; add --apply to create the rule");
    }
}
