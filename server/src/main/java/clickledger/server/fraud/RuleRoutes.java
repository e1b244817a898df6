package clickledger.server.fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleRequests.PeriodShare;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.io.Cursors;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.server.billing.SealCache;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Fraud rules: preview, create, follow and retract. */
public final class RuleRoutes {
    private static final long SEALS_TIMEOUT_MS = 4_000;
    private static final Pattern AMBIGUOUS = Pattern.compile("null|.*, \\w+=.*", Pattern.DOTALL);

    private final NodeServices node;
    private final SealCache seals;

    record Terms(
            Instant from,
            Instant to,
            @Nullable Id advertiserId,
            @Nullable Id adId,
            @Nullable String source,
            @Nullable Integer maxClicksPerMinute,
            @Nullable String reason,
            @Nullable String publicReason) {

        static Terms of(RuleTerms terms) {
            ClickFilter filter = terms.filter();
            return new Terms(
                    Instant.ofEpochMilli(filter.fromEventMs()),
                    Instant.ofEpochMilli(filter.toEventMs()),
                    filter.advertiserId() == null ? null : new Id(filter.advertiserId()),
                    filter.adId() == null ? null : new Id(filter.adId()),
                    filter.source(),
                    terms.maxClicksPerMinute(),
                    terms.reason(),
                    terms.publicReason());
        }
    }

    record RuleInfo(
            long ruleId,
            @JsonUnwrapped Terms terms,
            Rule.State state,
            long voidedClicks,
            BigInteger voidedCostMicros,
            @Nullable Instant checkedThrough,
            @Nullable String problem,
            Instant createdAt,
            String createdBy,
            @Nullable Instant retractedAt,
            @Nullable String retractedBy) {

        static RuleInfo of(Rule rule) {
            Rule.Outcome outcome = rule.outcome();
            Token.Act retracted = rule.retracted();
            return new RuleInfo(
                    rule.id(),
                    Terms.of(rule.terms()),
                    outcome.state(),
                    outcome.voidedClicks(),
                    outcome.voidedCostMicros(),
                    outcome.checkedThroughMs() == null ? null : Instant.ofEpochMilli(outcome.checkedThroughMs()),
                    outcome.problem(),
                    Instant.ofEpochMilli(rule.created().atMs()),
                    rule.created().by(),
                    retracted == null ? null : Instant.ofEpochMilli(retracted.atMs()),
                    retracted == null ? null : retracted.by());
        }
    }

    record Rules(List<RuleInfo> rules, @Nullable String nextCursor) {}

    record RuleCursor(long belowId) {}

    /** {@code alreadyVoid} counts the matching clicks that the other figures leave out. */
    record Preview(long clicks, BigInteger costMicros, long alreadyVoid, List<PreviewedPeriod> periods) {}

    /** What belongs to a sealed period is credited on a later invoice. */
    record PreviewedPeriod(LocalDate period, long clicks, BigInteger costMicros, boolean sealed) {}

    public RuleRoutes(NodeServices node, SealCache seals) {
        this.node = node;
        this.seals = seals;
    }

    public List<Route> routes() {
        return List.of(
                Route.post("/v1/rules/preview", "The clicks, money and periods that a rule would touch")
                        .allow(Role.FRAUD)
                        .takes(Terms.class)
                        .json(Preview.class, this::preview),
                Route.post("/v1/rules", "Void every click that matches, also those still to come")
                        .allow(Role.FRAUD)
                        .audited()
                        .takes(Terms.class)
                        .json(RuleInfo.class, this::create),
                Route.get("/v1/rules", "The fraud rules, newest first")
                        .allow(Role.FRAUD, Role.FINANCE)
                        .paged()
                        .json(Rules.class, this::list),
                Route.get("/v1/rules/{rule}", "One fraud rule and its progress")
                        .allow(Role.FRAUD, Role.FINANCE)
                        .json(RuleInfo.class, call -> ask(new RuleRequests.GetRule(call.id("rule")))),
                Route.post("/v1/rules/{rule}/retract", "Stop a rule and withdraw all its voids")
                        .allow(Role.FRAUD)
                        .audited()
                        .json(RuleInfo.class, this::retract));
    }

    private CompletableFuture<RuleInfo> retract(Call call) {
        long ruleId = call.id("rule");
        call.noteForAudit("rule " + ruleId);
        return ask(new RuleRequests.Retract(ruleId, call.caller().name()));
    }

    private CompletableFuture<Preview> preview(Call call) {
        return node.shards()
                .callLeader(ShardId.CONTROL, new RuleRequests.Preview(terms(call)), RuleRequests.PREVIEW_TIMEOUT_MS)
                .thenCompose(touched -> seals.oldestUnsealed(SEALS_TIMEOUT_MS)
                        .thenApply(open -> preview(touched.periods(), open.period())));
    }

    private static Preview preview(List<PeriodShare> shares, int firstUnsealed) {
        return new Preview(
                shares.stream().mapToLong(PeriodShare::clicks).sum(),
                shares.stream().map(PeriodShare::costMicros).reduce(BigInteger.ZERO, BigInteger::add),
                shares.stream().mapToLong(PeriodShare::alreadyVoid).sum(),
                shares.stream()
                        .filter(share -> share.clicks() > 0)
                        .map(share -> new PreviewedPeriod(
                                LocalDate.ofEpochDay(share.period()),
                                share.clicks(),
                                share.costMicros(),
                                share.period() < firstUnsealed))
                        .toList());
    }

    private CompletableFuture<RuleInfo> create(Call call) {
        RuleTerms terms = terms(call);
        String by = call.caller().name();
        // A try that lay in a paused node must find its own rule, even if that has been retracted since.
        String given = call.header("idempotency-key");
        UUID key = given == null
                ? UUID.randomUUID()
                : UUID.nameUUIDFromBytes((by + "\n" + given + "\n" + unambiguous(terms)).getBytes(UTF_8));
        return ask(new RuleRequests.Create(key.toString(), terms, by)).thenApply(rule -> {
            call.noteForAudit("rule " + rule.ruleId());
            return rule;
        });
    }

    /** Where a text could be read as none, or as the start of another field, the texts' lengths tell which it is. */
    private static String unambiguous(RuleTerms terms) {
        List<@Nullable String> texts = Arrays.asList(terms.filter().source(), terms.reason(), terms.publicReason());
        if (texts.stream()
                .noneMatch(text -> text != null && AMBIGUOUS.matcher(text).matches())) {
            return terms.toString();
        }
        return terms + "\n"
                + texts.stream().map(text -> text == null ? -1 : text.length()).toList() + "\n";
    }

    private CompletableFuture<Rules> list(Call call) {
        RuleCursor cursor = call.cursor(RuleCursor.class);
        long belowId = cursor == null ? Long.MAX_VALUE : cursor.belowId();
        return node.ask(ShardId.CONTROL, new RuleRequests.ListRules(belowId, call.limit()))
                .thenApply(page -> {
                    long lastId =
                            page.rules().isEmpty() ? 1 : page.rules().getLast().id();
                    return new Rules(
                            page.rules().stream().map(RuleInfo::of).toList(),
                            lastId == 1 ? null : Cursors.encode(new RuleCursor(lastId)));
                });
    }

    private CompletableFuture<RuleInfo> ask(Request<Rule> request) {
        return node.ask(ShardId.CONTROL, request).thenApply(RuleInfo::of);
    }

    private static RuleTerms terms(Call call) {
        return RuleTermsReader.read(call.json(JsonNode.class));
    }
}
