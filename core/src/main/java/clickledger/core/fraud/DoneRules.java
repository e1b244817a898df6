package clickledger.core.fraud;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.fraud.Rule.Outcome;
import clickledger.core.fraud.Rule.State;
import clickledger.core.fraud.RuleTable.Stepped;
import clickledger.core.fraud.RuleTable.Stored;
import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.TermScope;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a rule that is done start over if a click shard has lost its voids, and likewise a retraction and its withdrawals. It lives for one lead of the control shard, and
 * compares each rule once. After that it only watches the ends of the logs, since any loss takes those too.
 */
final class DoneRules {
    private static final Logger LOG = LoggerFactory.getLogger(DoneRules.class);
    private static final long INTERVAL_MS = 5000;

    /** Each may cost every click shard a read of an archive file. */
    private static final int RULES_A_ROUND = 100;

    private final RuleTable table;
    private final TermScope term;
    private final ClickLogs anyLogs;

    /** The rules whose voids are there as long as the rows of {@link #watched} are. */
    private final Set<Long> compared = new HashSet<>();

    /** For each rule whose comparison has failed, when it last did. Those go last, since a failure ends the round. */
    private final Map<Long, Long> failedAtMs = new HashMap<>();

    private @Nullable Pass watched;
    private long nowMs;

    private DoneRules(ReplicaContext context, RuleTable table, FairQueue turns) {
        this.table = table;
        term = new TermScope(context.loop());
        anyLogs = new ClickLogs(
                context, new SearchTurns(context.loop(), turns, "rules that are done"), term::requireOpen);
    }

    static DoneRules watch(ReplicaContext context, RuleTable table, FairQueue turns) {
        DoneRules rules = new DoneRules(context, table, turns);
        rules.term.schedule(INTERVAL_MS, rules::run);
        return rules;
    }

    void changed(long id) {
        compared.remove(id);
        failedAtMs.remove(id);
    }

    void stop() {
        term.end();
    }

    private void run() {
        List<Stored> done = table.rules().stream().filter(this::mayLoseVoids).toList();
        if (done.isEmpty()) {
            term.schedule(INTERVAL_MS, this::run);
            return;
        }
        ClickLogs logs = anyLogs.onNewestMap();
        logs.context().loop().whenDone(watchEnds(logs).thenCompose(_ -> compare(logs, done)), (_, failure) -> {
            if (failure != null) {
                LOG.debug("The rules that are done can't be compared with the click shards now", failure);
            }
            term.schedule(INTERVAL_MS, this::run);
        });
    }

    private boolean mayLoseVoids(Stored stored) {
        return hasEndedWithVoids(stored)
                && nowMs - stored.rule().terms().counted().toEventMs() < RuleTerms.REACH_MS;
    }

    static boolean hasEndedWithVoids(Stored stored) {
        State state = stored.rule().outcome().state();
        return (state == State.DONE || state == State.RETRACTED)
                && !stored.work().voidsFrom().isEmpty();
    }

    /**
     * The new ends are read before the old are checked, so that no loss falls between the two. Old ends that can't be
     * read count as lost, since they may stay so.
     */
    private CompletableFuture<?> watchEnds(ClickLogs logs) {
        return logs.ends()
                .thenCompose(ends -> {
                    nowMs = ends.values().getFirst().stampMs();
                    return logs.passAfter(Pass.beforeFirst(logs.map()), ClickLogs.positions(ends), nowMs);
                })
                .thenCompose(next -> (watched == null ? completedFuture(false) : logs.haveRowsOf(watched))
                        .exceptionally(_ -> false)
                        .thenAccept(isWhole -> {
                            if (!isWhole) {
                                compared.clear();
                            }
                            watched = next.orElse(null);
                        }));
    }

    private CompletableFuture<?> compare(ClickLogs logs, List<Stored> done) {
        List<Stored> due = done.stream()
                .filter(stored ->
                        mayLoseVoids(stored) && !compared.contains(stored.rule().id()))
                .sorted(Comparator.comparingLong(
                        stored -> failedAtMs.getOrDefault(stored.rule().id(), Long.MIN_VALUE)))
                .limit(RULES_A_ROUND)
                .toList();
        CompletableFuture<?> inTurn = completedFuture(Done.DONE);
        for (Stored stored : due) {
            inTurn = inTurn.thenCompose(_ -> hasItsVoids(logs, stored))
                    .thenCompose(isWhole -> decide(logs, stored, isWhole));
        }
        return inTurn;
    }

    private CompletableFuture<Boolean> hasItsVoids(ClickLogs logs, Stored stored) {
        return logs.haveRowsOf(stored.work().pass()).whenComplete((_, failure) -> {
            if (failure != null) {
                failedAtMs.put(stored.rule().id(), logs.context().loop().elapsedMs());
            }
        });
    }

    /** One loss may reach any number of rules, so each waits until no other is being applied, or retracted. */
    private CompletableFuture<Done> decide(ClickLogs logs, Stored stored, boolean isWhole) {
        term.requireOpen();
        long id = stored.rule().id();
        if (isWhole && stored.equals(table.stored(id))) {
            compared.add(id);
        }
        boolean isRetracted = stored.rule().retracted() != null;
        State busy = isRetracted ? State.RETRACTING : State.APPLYING;
        if (isWhole
                || table.rules().stream()
                        .anyMatch(other -> other.rule().outcome().state() == busy)
                || table.stored(id).dueReview() != null) {
            return completedFuture(Done.DONE);
        }
        LOG.warn("Rule {} had ended and starts over, since a click shard has lost rows that it had passed", id);
        Outcome again = isRetracted ? stored.rule().outcome().in(busy, null) : Outcome.NEW;
        return table.propose(new Stepped(id, again, stored.work().startedOver(logs.map())))
                .thenApply(_ -> Done.DONE);
    }
}
