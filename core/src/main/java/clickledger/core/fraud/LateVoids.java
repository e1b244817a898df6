package clickledger.core.fraud;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.explain.Search;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the logged voids of a rule that were stored only when their clicks were out of reach. The answer to a repeat
 * doesn't say what the first did, so it reads their stamps in the logs.
 */
record LateVoids(ClickLogs logs, Rule rule, Work work, ByShard<List<Long>> outboxCosts) {
    /** The cost of each such void's click. The outbox must be stored. */
    CompletableFuture<List<Long>> costs() {
        return logs.ends()
                .thenCompose(ends -> logs.each(shard -> costs(shard, ends.get(shard))))
                .thenApply(
                        costs -> costs.values().stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<Long>> costs(ShardId shard, Search.End end) {
        Map<ClickKey, Long> late = new HashMap<>();
        List<ClickKey> clicks = work.outbox().get(shard);
        for (int i = 0; i < clicks.size(); i++) {
            if (!reaches(end.stampMs(), clicks.get(i).eventTimeMs())) {
                late.put(clicks.get(i), outboxCosts.get(shard).get(i));
            }
        }
        if (late.isEmpty()) {
            return completedFuture(List.of());
        }
        return logs.verdicts(shard, rule.author(), work.voidsFrom().get(shard), end.position(), row -> {
                    Long timeMs = row.verdict().eventTimeMs();
                    if (row.verdict().action() == FraudVerdict.Action.VOID
                            && timeMs != null
                            && reaches(row.stampMs(), timeMs)) {
                        late.remove(new ClickKey(row.verdict().clickId(), timeMs));
                    }
                })
                .thenApply(_ -> List.copyOf(late.values()));
    }

    private static boolean reaches(long stampMs, long eventTimeMs) {
        return stampMs - eventTimeMs <= ClickRules.VERDICT_REACH_MS;
    }
}
