package clickledger.core.fraud;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.RuleRequests.ListRules;
import clickledger.core.fraud.RuleTable.Created;
import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import clickledger.core.replica.OrphanScanner.Leader;
import clickledger.core.replica.OrphanScanner.Presence;
import clickledger.core.replica.OrphanScanner.Span;
import clickledger.core.replica.Request;
import clickledger.core.tokens.Token.Act;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The making or the retraction of a rule, in a history that a control replica has dropped. Either can change many bills, and the shard may
 * have given the rule's id to another since. So an operator is told, and nothing is sent again.
 */
public sealed interface DroppedRule extends Span {
    /** For the body of a log's entry, or a record of {@link #inState}. A log's request may have been refused. */
    static Optional<DroppedRule> in(Object change) {
        return Optional.ofNullable(
                switch (change) {
                    case Rule rule
                    when rule.retracted() != null -> new Retraction(rule.id(), rule.retracted(), rule.created());
                    case Rule rule -> new Making(rule.id(), rule.terms(), rule.created());
                    case RuleTable.Requested(Created created) -> new Making(null, created.terms(), created.act());
                    case Created created -> new Making(null, created.terms(), created.act());
                    case RuleTable.Retracted retracted -> new Retraction(retracted.id(), retracted.act(), null);
                    default -> null;
                });
    }

    /** A record for each rule, unless the state {@code kept} has it, and its retraction if it has one. */
    static List<byte[]> inState(byte[] dropped, byte @Nullable [] kept) {
        List<Rule> others = kept == null ? List.of() : rulesOf(kept);
        return rulesOf(dropped).stream()
                .filter(rule -> rule.id() > others.size() || !covers(others.get((int) rule.id() - 1), rule))
                .map(Wire::encode)
                .toList();
    }

    @Override
    default long rows() {
        return 1;
    }

    @Override
    default boolean isProvenByLaterSpans() {
        return false;
    }

    @Override
    default List<Request<?>> requests(FileStore files, boolean committed) {
        return List.of();
    }

    /** The id is null in a log, which doesn't say what became of the request. */
    record Making(@Nullable Long id, RuleTerms terms, Act act) implements DroppedRule {
        private static final int RULES_A_PAGE = 1000;

        @Override
        public boolean isCommitted() {
            return id != null;
        }

        @Override
        public CompletableFuture<Presence> findIn(Leader leader) {
            CompletableFuture<Optional<Rule>> withId =
                    id == null ? completedFuture(Optional.empty()) : rule(leader, id);
            return withId.thenCompose(rule -> rule.filter(this::standsFor).isPresent()
                    ? completedFuture(Presence.SAME_HERE)
                    : findBelow(leader, Long.MAX_VALUE));
        }

        @Override
        public String byHand(List<Span> undoing) {
            ClickFilter filter = terms.filter();
            StringJoiner parts = new StringJoiner(", ");
            BiConsumer<String, @Nullable Object> add = (name, value) -> {
                if (value != null) {
                    parts.add(name + " " + value);
                }
            };
            add.accept("advertiser_id", filter.advertiserId());
            add.accept("ad_id", filter.adId());
            add.accept("source", filter.source());
            add.accept("backfill", filter.backfill());
            add.accept("from", Instant.ofEpochMilli(filter.fromEventMs()));
            add.accept("to", Instant.ofEpochMilli(filter.toEventMs()));
            add.accept("max_clicks_per_minute", terms.maxClicksPerMinute());
            String rule = describe(act, "asked for") + " (" + parts + ")";
            List<Retraction> suspects = undoing.reversed().stream()
                    .flatMap(span -> span instanceof Retraction retraction ? Stream.of(retraction) : Stream.empty())
                    .filter(retraction -> id == null || id == retraction.id())
                    .toList();
            if (suspects.isEmpty()) {
                return "create the rule again that " + rule;
            }
            Retraction first = suspects.getFirst();
            return "a lost rule that " + rule + (id == null ? " may have been" : " was") + " retracted: "
                    + describe(first.act(), "retracted lost rule " + first.id())
                    + (suspects.size() == 1 ? "" : ", and " + (suspects.size() - 1) + " more retractions followed");
        }

        private CompletableFuture<Presence> findBelow(Leader leader, long belowId) {
            return leader.ask(new ListRules(belowId, RULES_A_PAGE)).thenCompose(page -> {
                if (page.rules().stream().anyMatch(this::standsFor)) {
                    return completedFuture(Presence.SAME_HERE);
                }
                return page.rules().size() < RULES_A_PAGE
                        ? completedFuture(Presence.OTHER)
                        : findBelow(leader, page.rules().getLast().id());
            });
        }

        /** It may be this rule, one that this request repeated, or one that an operator has made in its place. */
        private boolean standsFor(Rule rule) {
            return rule.terms().filter().equals(terms.filter())
                    && Objects.equals(rule.terms().maxClicksPerMinute(), terms.maxClicksPerMinute())
                    && (rule.retracted() == null || rule.retracted().atMs() >= act.atMs());
        }
    }

    /** {@code created} is the making of the rule, which a log doesn't name. */
    record Retraction(long id, Act act, @Nullable Act created) implements DroppedRule {
        @Override
        public boolean isCommitted() {
            return created != null;
        }

        /** If the rule is lost too, a checkpoint shows no making of it, but a log does. */
        @Override
        public CompletableFuture<Presence> findIn(Leader leader) {
            return rule(leader, id)
                    .thenApply(found -> found.filter(this::isOf)
                            .map(rule -> rule.retracted() == null ? Presence.OTHER : Presence.SAME_HERE)
                            .orElse(created == null ? Presence.NOTHING_TO_UNDO : Presence.SAME_HERE));
        }

        @Override
        public String byHand(List<Span> undoing) {
            return "retract rule " + id + " again, as " + describe(act, "did");
        }

        private boolean isOf(Rule rule) {
            return created == null
                    ? rule.created().atMs() <= act.atMs()
                    : rule.created().equals(created);
        }
    }

    private static CompletableFuture<Optional<Rule>> rule(Leader leader, long id) {
        return leader.ask(new ListRules(id + 1, 1))
                .thenApply(page ->
                        page.rules().stream().filter(rule -> rule.id() == id).findAny());
    }

    private static String describe(Act act, String deed) {
        return act.by() + " " + deed + " at " + Instant.ofEpochMilli(act.atMs());
    }

    private static boolean covers(Rule kept, Rule dropped) {
        return kept.created().equals(dropped.created())
                && kept.terms().equals(dropped.terms())
                && (dropped.retracted() == null || kept.retracted() != null);
    }

    private static List<Rule> rulesOf(byte[] state) {
        return Wire.decode(state, RuleTable.Saved.class).rules().stream()
                .map(RuleTable.Stored::rule)
                .toList();
    }
}
