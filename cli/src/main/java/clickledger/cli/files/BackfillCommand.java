package clickledger.cli.files;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.billing.Wording;
import clickledger.client.Batch;
import clickledger.client.BatchResult;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code clickledger backfill}. */
@Command(
        name = "backfill",
        description =
                "Show what files of clicks up to 14 days old would bill, and with --apply store them. Sending a file twice counts it once.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackfillCommand implements Callable<Integer> {
    private static final int CLICKS_A_QUESTION = 2000;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "As for import, with each click's true event_time; - is standard input.")
    private List<Path> files;

    @Option(
            names = "--name",
            required = true,
            paramLabel = "NAME",
            description = "Stored with each click. To revert them: clickledger void --backfill NAME.")
    private String name;

    @Option(names = "--apply", description = "Store the clicks. Without this, only show what they would bill.")
    private boolean apply;

    @Mixin
    private CurrencyOption currency;

    @Mixin
    private FileOptions options;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    /** {@code costMicros} is of the accepted rows. After a lost answer, new clicks are among the duplicates. Only a preview has {@code rules}. */
    record Report(
            @JsonUnwrapped Upload.Summary summary,
            boolean applied,
            String currency,
            BigInteger costMicros,
            BigInteger duplicateMicros,
            List<MatchedRule> rules) {}

    record MatchedRule(long ruleId, long clicks, BigInteger costMicros, boolean hasLimit) {
        MatchedRule plus(MatchedRule other) {
            return new MatchedRule(ruleId, clicks + other.clicks, costMicros.add(other.costMicros), hasLimit);
        }
    }

    @Override
    public Integer call() throws IOException {
        new Upload<>(new Rows(), options, output).run(files, cluster);
        return 0;
    }

    private final class Rows extends ImportCommand.Clicks {
        private final PreviewedRows above = new PreviewedRows();
        private final List<Click> unmatched = new ArrayList<>();
        private final SortedMap<Long, MatchedRule> rules = new TreeMap<>();
        private BigInteger costMicros = BigInteger.ZERO;
        private BigInteger duplicateMicros = BigInteger.ZERO;
        private @Nullable ClickLedgerClient started;

        Rows() {
            super(currency.code());
        }

        @Override
        public void start(ClickLedgerClient client, Output progress) {
            started = client;
            // A wrong name or role then fails once, and not for each row.
            matchRules();
        }

        @Override
        public CompletableFuture<Outcome> submit(ClickLedgerClient client, Click click) {
            return apply ? client.backfill(name, click) : client.previewBackfill(name, click);
        }

        @Override
        CompletableFuture<BatchResult> send(ClickLedgerClient client, Batch batch) {
            return apply ? client.backfill(name, batch) : client.previewBackfill(name, batch);
        }

        @Override
        public Outcome settle(Click click, Outcome answered) {
            boolean previews = !apply && started != null;
            Outcome outcome = previews && answered.confirmed() && above.repeatedBy(click)
                    ? new Outcome(Outcome.Status.DUPLICATE, null, null)
                    : answered;
            if (outcome.status() == Outcome.Status.DUPLICATE) {
                duplicateMicros = duplicateMicros.add(BigInteger.valueOf(click.costMicros()));
            } else if (outcome.status() == Outcome.Status.ACCEPTED) {
                costMicros = costMicros.add(BigInteger.valueOf(click.costMicros()));
                if (Outcome.RULES_MAY_VOID.equals(outcome.code())
                        && unmatched.add(click)
                        && unmatched.size() == CLICKS_A_QUESTION) {
                    matchRules();
                }
            }
            return outcome;
        }

        /** An item's outcome doesn't tell which rule voids it, so it asks about such clicks again. */
        private void matchRules() {
            JsonNode answer = Objects.requireNonNull(started).previewBackfill(name, unmatched);
            unmatched.clear();
            for (JsonNode rule : answer.required("rules")) {
                MatchedRule matched = new MatchedRule(
                        rule.required("rule_id").longValue(),
                        rule.required("clicks").longValue(),
                        rule.required("cost_micros").bigIntegerValue(),
                        rule.required("has_limit").booleanValue());
                rules.merge(matched.ruleId, matched, MatchedRule::plus);
            }
        }

        @Override
        public void conclude(ClickLedgerClient client, Upload.Summary summary, Output out) {
            if (!unmatched.isEmpty()) {
                matchRules();
            }
            Report report = new Report(
                    summary, apply, Wording.currency(client), costMicros, duplicateMicros, List.copyOf(rules.values()));
            out.report(report, _ -> print(report));
        }
    }

    private void print(Report report) {
        String counts = report.summary.text();
        output.line("%s", apply ? counts : counts.replace("accepted", "new").replace("unconfirmed", "unanswered"));
        if (apply && report.duplicateMicros.signum() > 0) {
            output.line(
                    "the new clicks cost %s %s, or up to %s if an answer was lost on the way, since new ones then count as duplicates",
                    Wording.money(report.costMicros),
                    report.currency,
                    Wording.money(report.costMicros.add(report.duplicateMicros)));
        } else {
            output.line("the new clicks cost %s %s", Wording.money(report.costMicros), report.currency);
        }
        for (MatchedRule rule : report.rules) {
            output.line(
                    "rule %d would void %s%,d of them, cost %s",
                    rule.ruleId,
                    rule.hasLimit ? "those in bursts, at most " : "",
                    rule.clicks,
                    Wording.money(rule.costMicros));
        }
        if (!apply) {
            output.line("nothing was changed; add --apply to store them");
        }
    }
}
