package clickledger.server.fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.explain.Search;
import clickledger.core.explain.Search.Withdrawn;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleRequests.PeriodShare;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.io.Cursors;
import clickledger.core.replica.Futures;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.server.billing.SealCache;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Fraud rules: preview, create, follow and retract. */
public final class RuleRoutes {
    private static final long SEALS_TIMEOUT_MS = 4_000;

    /** Short, since a rule must be readable while a click shard is away. */
    private static final long WITHDRAWALS_TIMEOUT_MS = 1_000;

    private static final int RULES_A_PAGE = 10_000;
    private static final Pattern AMBIGUOUS = Pattern.compile("null|.*, \\w+=.*", Pattern.DOTALL);

    private final NodeServices node;
    private final SealCache seals;

    record Terms(
            Instant from,
            Instant to,
            @Nullable Id advertiserId,
            @Nullable Id adId,
            @Nullable String source,
            @Nullable String backfill,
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
                    filter.backfill(),
                    terms.maxClicksPerMinute(),
                    terms.reason(),
                    terms.publicReason());
        }
    }

    record Retraction(@Nullable String reason, @Nullable String publicReason) {}

    /** The withdrawn clicks are those of the voided whose voids senders have retracted singly, or null if that is not known. */
    record RuleInfo(
            long ruleId,
            @JsonUnwrapped Terms terms,
            Rule.State state,
            long voidedClicks,
            BigInteger voidedCostMicros,
            @Nullable Long withdrawnClicks,
            @Nullable BigInteger withdrawnCostMicros,
            @Nullable Instant checkedThrough,
            @Nullable String problem,
            Instant createdAt,
            String createdBy,
            @Nullable Instant retractedAt,
            @Nullable String retractedBy,
            @Nullable String retractionReason,
            @Nullable String retractionPublicReason) {

        static RuleInfo of(Rule rule, @Nullable Withdrawn withdrawn) {
            Rule.Outcome outcome = rule.outcome();
            Token.Act retracted = rule.retracted();
            return new RuleInfo(
                    rule.id(),
                    Terms.of(rule.terms()),
                    outcome.state(),
                    outcome.voidedClicks(),
                    outcome.voidedCostMicros(),
                    withdrawn == null ? null : withdrawn.clicks(),
                    withdrawn == null ? null : withdrawn.costMicros(),
                    outcome.checkedThroughMs() == null ? null : Instant.ofEpochMilli(outcome.checkedThroughMs()),
                    outcome.problem(),
                    Instant.ofEpochMilli(rule.created().atMs()),
                    rule.created().by(),
                    retracted == null ? null : Instant.ofEpochMilli(retracted.atMs()),
                    retracted == null ? null : retracted.by(),
                    rule.retractionReasons().reason(),
                    rule.retractionReasons().publicReason());
        }
    }

    record Rules(List<RuleInfo> rules, @Nullable String nextCursor) {}

    record RuleCursor(long belowId) {}

    /** {@code alreadyVoid} counts the matching clicks that the other figures leave out. */
    record Preview(
            long clicks,
            BigInteger costMicros,
            long alreadyVoid,
            @Nullable BigInteger alreadyVoidCostMicros,
            List<PreviewedPeriod> periods,
            @Nullable ExistingRule existingRule,
            @Nullable List<RuleRequests.SourceShare> sources,
            @Nullable Integer sourceCount) {}

    /** The caller's rule with the same terms, so that asking for them voids nothing. {@code billedClicks} match it, and are not void. */
    record ExistingRule(long ruleId, long billedClicks) {}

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
                        .query(Parameter.optional(
                                "group_by", "With source, it also gives the 1,000 costliest sources."))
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
                        .mayTake(Retraction.class)
                        .json(RuleInfo.class, this::retract));
    }

    private CompletableFuture<RuleInfo> retract(Call call) {
        long ruleId = call.id("rule");
        call.noteForAudit("rule " + ruleId);
        Rule.Reasons reasons =
                call.body().length() == 0 ? Rule.Reasons.NONE : RuleTermsReader.reasons(call.json(JsonNode.class));
        boolean hasReasons = !reasons.equals(Rule.Reasons.NONE);
        return ask(new RuleRequests.Retract(ruleId, call.caller().name(), hasReasons ? reasons : null))
                .thenApply(rule -> {
                    if (hasReasons
                            && !reasons.equals(
                                    new Rule.Reasons(rule.retractionReason(), rule.retractionPublicReason()))) {
                        throw Problem.conflict(
                                "rule " + ruleId + " was retracted before, and the reasons can't be changed");
                    }
                    return rule;
                });
    }

    private CompletableFuture<Preview> preview(Call call) {
        RuleTerms terms = terms(call);
        String by = call.caller().name();
        String groupBy = call.optionalText("group_by");
        if (groupBy != null && !groupBy.equals("source")) {
            throw new Refusal(Refusal.Code.INVALID, "group_by must be source");
        }
        return node.shards()
                .callLeader(
                        ShardId.CONTROL,
                        new RuleRequests.Preview(terms, groupBy != null),
                        RuleRequests.PREVIEW_TIMEOUT_MS)
                .thenCompose(touched ->
                        seals.oldestUnsealed(SEALS_TIMEOUT_MS).thenApply(open -> preview(touched, open.period())))
                .thenCompose(preview -> repeatedRule(terms, by, Long.MAX_VALUE)
                        .thenApply(same -> same.map(rule -> new Preview(
                                        0,
                                        BigInteger.ZERO,
                                        preview.alreadyVoid(),
                                        preview.alreadyVoidCostMicros(),
                                        List.of(),
                                        new ExistingRule(rule.id(), preview.clicks()),
                                        groupBy == null ? null : List.of(),
                                        groupBy == null ? null : 0))
                                .orElse(preview)));
    }

    private CompletableFuture<Optional<Rule>> repeatedRule(RuleTerms terms, String by, long belowId) {
        return node.ask(ShardId.CONTROL, new RuleRequests.ListRules(belowId, RULES_A_PAGE))
                .thenCompose(page -> {
                    Optional<Rule> same = page.rules().stream()
                            .filter(rule -> rule.isRepeatedBy(terms, by))
                            .findFirst();
                    return same.isPresent() || page.rules().size() < RULES_A_PAGE
                            ? CompletableFuture.completedFuture(same)
                            : repeatedRule(terms, by, page.rules().getLast().id());
                });
    }

    private static Preview preview(RuleRequests.Touched touched, int firstUnsealed) {
        List<PeriodShare> shares = touched.periods();
        return new Preview(
                shares.stream().mapToLong(PeriodShare::clicks).sum(),
                shares.stream().map(PeriodShare::costMicros).reduce(BigInteger.ZERO, BigInteger::add),
                shares.stream().mapToLong(PeriodShare::alreadyVoid).sum(),
                PeriodShare.voidCostOf(shares),
                shares.stream()
                        .filter(share -> share.clicks() > 0)
                        .map(share -> new PreviewedPeriod(
                                LocalDate.ofEpochDay(share.period()),
                                share.clicks(),
                                share.costMicros(),
                                share.period() < firstUnsealed))
                        .toList(),
                null,
                touched.sources(),
                touched.sources() == null ? null : touched.sourceCount());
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
                .thenCompose(page -> describe(page.rules()))
                .thenApply(rules -> {
                    long lastId = rules.isEmpty() ? 1 : rules.getLast().ruleId();
                    return new Rules(rules, lastId == 1 ? null : Cursors.encode(new RuleCursor(lastId)));
                });
    }

    private CompletableFuture<RuleInfo> ask(Request<Rule> request) {
        return node.ask(ShardId.CONTROL, request)
                .thenCompose(rule -> describe(List.of(rule)))
                .thenApply(List::getFirst);
    }

    private CompletableFuture<List<RuleInfo>> describe(List<Rule> rules) {
        return withdrawals(rules)
                .thenApply(bySalt -> rules.stream()
                        .map(rule -> RuleInfo.of(rule, rule.salt() == null ? null : bySalt.get(rule.salt())))
                        .toList());
    }

    /** By the rules' salts. It is empty if a click shard doesn't answer. */
    private CompletableFuture<Map<String, Withdrawn>> withdrawals(List<Rule> rules) {
        List<String> salts =
                rules.stream().map(Rule::salt).filter(Objects::nonNull).toList();
        if (salts.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        Search.ReadWithdrawals read = new Search.ReadWithdrawals(salts);
        return node.byMap(map -> Futures.each(
                        map.clickShards(),
                        shard -> node.shards().callLeader(shard, OfKeys.in(map, shard, read), WITHDRAWALS_TIMEOUT_MS)))
                .thenApply(shards -> shards.stream()
                        .flatMap(shard -> shard.rules().stream())
                        .collect(Collectors.toMap(Withdrawn::salt, rule -> rule, Withdrawn::plus)))
                .exceptionally(_ -> Map.of());
    }

    private static RuleTerms terms(Call call) {
        return RuleTermsReader.read(call.json(JsonNode.class));
    }
}
