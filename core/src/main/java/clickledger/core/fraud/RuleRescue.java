package clickledger.core.fraud;

import clickledger.core.clicks.RescuedVerdicts;
import clickledger.core.clicks.RescuedVerdicts.Row;
import clickledger.core.clicks.Stored;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Stores rescued verdicts so that each which a rule gave is that rule's again, and goes when the rule is retracted. */
public final class RuleRescue {
    /** The clocks of two shards' leaders are each within 2 s of a majority's. */
    private static final long CLOCKS_APART_MS = 4000;

    private RuleRescue() {}

    /**
     * The answer lacks the verdicts of rules that the control shard has lost. Nothing could withdraw those, and their
     * rule's number goes to the next rule.
     */
    public static CompletableFuture<Stored> store(RescuedVerdicts lot, ShardId shard, Salvage.Leaders leaders) {
        return Futures.each(ruleIds(lot.rows().stream()), id -> rule(id, leaders))
                .thenCompose(found -> {
                    List<Rule> rules = found.stream().flatMap(Optional::stream).toList();
                    RescuedVerdicts owned =
                            lot.only(row -> Rule.idOf(row.verdict().author()) == null
                                    || rules.stream().anyMatch(rule -> gave(rule, row)));
                    return leaders.ask(shard, owned)
                            .thenCompose(stored -> Futures.each(
                                            ruleIds(newVoids(owned, stored)),
                                            id -> leaders.ask(ShardId.CONTROL, new RuleRequests.AdoptVoids(id)))
                                    .thenApply(_ -> stored));
                });
    }

    /** A committed one counts as new also if an earlier try has stored it. */
    private static Stream<Row> newVoids(RescuedVerdicts lot, Stored stored) {
        return IntStream.range(0, lot.rows().size())
                .filter(place -> lot.committed() || stored.status(place) != ItemStatus.DUPLICATE)
                .mapToObj(lot.rows()::get)
                .filter(Row::isVoid);
    }

    private static List<Long> ruleIds(Stream<Row> rows) {
        return rows.map(row -> Rule.idOf(row.verdict().author()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private static CompletableFuture<Optional<Rule>> rule(long id, Salvage.Leaders leaders) {
        return leaders.ask(ShardId.CONTROL, new RuleRequests.GetRule(id))
                .thenApply(Optional::of)
                .exceptionally(failure -> {
                    Refusal refusal = Refusal.of(failure);
                    if (refusal.code() != Refusal.Code.NOT_FOUND) {
                        throw refusal;
                    }
                    return Optional.empty();
                });
    }

    /** A rule that has the number of a lost one was created after that one's last verdict. */
    private static boolean gave(Rule rule, Row row) {
        Verdict verdict = row.verdict();
        RuleTerms terms = rule.terms();
        return rule.author().equals(verdict.author())
                && rule.created().atMs() <= row.stampMs() + CLOCKS_APART_MS
                && (!row.isVoid()
                        || (Objects.equals(terms.reason(), verdict.reason())
                                && Objects.equals(terms.publicReason(), verdict.publicReason())));
    }
}
