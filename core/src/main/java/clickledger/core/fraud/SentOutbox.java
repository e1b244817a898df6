package clickledger.core.fraud;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.explain.LookUpVerdicts;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One logged outbox of a rule, and what the click shards have answered to it. A void's id follows from its rule, its click and its
 * round, so one that is sent again is not stored. That still costs its shard a lookup, so while one refuses, the others are not sent
 * theirs again.
 */
final class SentOutbox {
    private static final int IDS_A_LOOKUP = 200;

    private final ByShard<List<ClickKey>> outbox;
    private final int round;

    /** For each shard that has stored its voids, the clicks whose void the rule itself had withdrawn. */
    private final Map<ShardId, List<ClickKey>> withdrawn = new HashMap<>();

    private boolean inDoubt;

    SentOutbox(Work work) {
        outbox = work.outbox();
        round = work.outboxRound();
    }

    boolean isOf(Work work) {
        return round == work.outboxRound() && outbox.equals(work.outbox());
    }

    /** Whether one of the voids is not known to have found its click. */
    boolean isInDoubt() {
        return inDoubt;
    }

    void endDoubt() {
        inDoubt = false;
    }

    /** Whether the rule wants a click again whose void it had withdrawn, as when a backfill takes its burst past the limit. */
    boolean needsAnotherRound() {
        return withdrawn.values().stream().anyMatch(clicks -> !clicks.isEmpty());
    }

    /** What to log once all is stored. */
    Work after(Work work, ClickLogs logs) {
        return needsAnotherRound()
                ? work.nextRound(
                        ByShard.of(logs.map().clickShards(), shard -> withdrawn.getOrDefault(shard, List.of())))
                : work.next(work.pass(), work.voidsFrom(), ByShard.none());
    }

    CompletableFuture<?> send(ClickLogs logs, Rule rule) {
        return logs.each(shard -> outbox.isEmpty() || outbox.get(shard).isEmpty() || withdrawn.containsKey(shard)
                ? completedFuture(Done.DONE)
                : completedFuture(shard).thenCompose(_ -> store(logs, rule, shard)));
    }

    private CompletableFuture<Done> store(ClickLogs logs, Rule rule, ShardId shard) {
        List<ClickKey> clicks = outbox.get(shard);
        return logs.store(
                        shard, clicks.stream().map(click -> voidOf(rule, click)).toList())
                .thenCompose(answer -> {
                    inDoubt |= answered(clicks, answer, ItemStatus.ACCEPTED).size() < clicks.size();
                    List<ClickKey> retracted =
                            rule.retracted() == null ? answered(clicks, answer, ItemStatus.RETRACTED) : List.of();
                    return withdrawnByRule(logs, rule, shard, retracted, new ArrayList<>());
                })
                .thenApply(own -> {
                    withdrawn.put(shard, own);
                    return Done.DONE;
                });
    }

    private static List<ClickKey> answered(List<ClickKey> clicks, Stored answer, ItemStatus status) {
        return IntStream.range(0, clicks.size())
                .filter(place -> answer.status(place) == status)
                .mapToObj(clicks::get)
                .toList();
    }

    /** Adds to {@code found} those of the clicks whose void no sender has retracted. A sender's retraction is for good. */
    private CompletableFuture<List<ClickKey>> withdrawnByRule(
            ClickLogs logs, Rule rule, ShardId shard, List<ClickKey> clicks, List<ClickKey> found) {
        if (clicks.isEmpty()) {
            return completedFuture(found);
        }
        List<String> clickIds =
                clicks.stream().limit(IDS_A_LOOKUP).map(ClickKey::clickId).toList();
        return logs.search(shard, new LookUpVerdicts(clickIds)).thenCompose(read -> {
            for (int place = 0; place < read.ids().size(); place++) {
                String verdictId = rule.verdictId(clicks.get(place).eventTimeMs(), round);
                List<String> retractors = read.ids().get(place).verdicts().stream()
                        .map(AnsweredVerdict::verdict)
                        .filter(told -> told.action() == FraudVerdict.Action.RETRACT
                                && told.verdictId().equals(verdictId))
                        .map(FraudVerdict::author)
                        .distinct()
                        .toList();
                if (retractors.equals(List.of(rule.author()))) {
                    found.add(clicks.get(place));
                }
            }
            return withdrawnByRule(logs, rule, shard, clicks.subList(read.ids().size(), clicks.size()), found);
        });
    }

    /** The event time in its id tells apart two clicks that had one id, days apart. */
    private FraudVerdict voidOf(Rule rule, ClickKey click) {
        return new FraudVerdict(
                rule.verdictId(click.eventTimeMs(), round),
                click.clickId(),
                FraudVerdict.Action.VOID,
                rule.terms().reason(),
                click.eventTimeMs(),
                rule.author(),
                null,
                rule.terms().publicReason(),
                ClickRules.VERSION);
    }
}
