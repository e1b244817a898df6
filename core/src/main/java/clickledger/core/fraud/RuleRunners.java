package clickledger.core.fraud;

import clickledger.core.fraud.Rule.State;
import clickledger.core.fraud.RuleTable.Stored;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.ReplicaContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives each unfinished rule a {@link RuleRunner} while this replica leads, and shares the leader's memory among them. */
final class RuleRunners {
    /** One mend can ask any number of finished rules for a review, and each holds rows and counts. */
    private static final int MAX_REVIEWING = 2;

    /** For all rules' steps together. Their voids are in the leader's memory, the log and each checkpoint. */
    private static final int ROWS_AT_ONCE = 20_000;

    private final ReplicaContext context;
    private final RuleTable table;
    private final ExpectedBackfills backfills;
    private final BurstRoom room;
    private final FairQueue turns;
    private final SortedMap<Long, RuleRunner> runners = new TreeMap<>();
    private final Set<Long> reviewing = new HashSet<>();
    private boolean leading;

    /** Null until this lead has met such a rule. */
    private @Nullable DoneRules done;

    RuleRunners(ReplicaContext context, RuleTable table, BurstRoom room, FairQueue turns) {
        this.context = context;
        this.table = table;
        this.room = room;
        this.turns = turns;
        backfills = table.backfills();
    }

    void leadershipChanged(boolean nowLeading) {
        leading = nowLeading;
        runners.values().forEach(RuleRunner::stop);
        runners.clear();
        if (done != null) {
            done.stop();
            done = null;
        }
        table.rules().forEach(this::runIfUnfinished);
    }

    void runIfUnfinished(Stored stored) {
        Rule rule = stored.rule();
        if (done != null) {
            done.changed(rule.id());
        } else if (leading && DoneRules.hasEndedWithVoids(stored)) {
            done = DoneRules.watch(context, table, turns);
        }
        boolean unfinished =
                rule.isVoiding() || rule.outcome().state() == State.RETRACTING || stored.dueReview() != null;
        if (!unfinished && runners.containsKey(rule.id())) {
            runners.remove(rule.id()).stop();
            if (!backfills.isEmpty()) {
                table.rules().stream()
                        .filter(other -> backfills.watchesAgain(other.rule()))
                        .forEach(this::runIfUnfinished);
            }
        } else if (unfinished && leading && !waitsForItsTurn(rule)) {
            runners.computeIfAbsent(rule.id(), id -> RuleRunner.start(context, table, this, id, room, turns));
        }
    }

    void stop(long id) {
        RuleRunner runner = runners.remove(id);
        if (runner != null) {
            runner.stop();
        }
    }

    /** A runner knows more than it has logged: how far it has found nothing, and what holds it up. */
    Rule shown(Stored stored) {
        RuleRunner runner = runners.get(stored.rule().id());
        return runner == null ? stored.rule() : runner.describe(stored.rule());
    }

    /** How many clicks or voids one rule may take in its next step. */
    int rowsAStep() {
        long busy = runners.keySet().stream()
                .map(table::stored)
                .filter(Stored::isBusy)
                .count();
        return (int) Math.ceilDiv(ROWS_AT_ONCE, Math.max(2, busy));
    }

    boolean tryBeginReview(long id) {
        return reviewing.size() < MAX_REVIEWING && reviewing.add(id);
    }

    void endReview(long id) {
        reviewing.remove(id);
    }

    /** A backfill may reach any number of rules that were done, so they take turns. */
    private boolean waitsForItsTurn(Rule rule) {
        if (!backfills.watchesAgain(rule)) {
            return false;
        }
        List<Rule> running = runners.keySet().stream()
                .map(id -> table.stored(id).rule())
                .filter(backfills::watchesAgain)
                .toList();
        return running.size() >= RuleAdmission.MAX_VOIDING
                || (rule.terms().maxClicksPerMinute() != null
                        && running.stream().anyMatch(other -> other.terms().maxClicksPerMinute() != null));
    }
}
