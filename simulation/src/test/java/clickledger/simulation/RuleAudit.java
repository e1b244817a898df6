package clickledger.simulation;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.outbox.HoldBatches;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.ledger.Amounts;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.SimulatedMember;
import java.util.List;

/** A rule for all clicks would find exactly those of the model, whichever replica searches. */
record RuleAudit(Inspector inspector) {
    void run(List<Truth> truths, long endMs) {
        ClickFilter all = new ClickFilter(
                null, null, null, inspector.world().spec().createdAtMs() - 2 * BillingCalendar.DAY_MS, endMs);
        Amounts owed = Truth.sum(
                truths.stream().flatMap(truth -> truth.changes().stream()).toList());
        for (ShardId shard : inspector.world().shardMap().clickShards()) {
            for (SimulatedMember member : inspector.world().group(shard).members()) {
                inspector.askAsLeader(member, new HoldBatches(0));
                Amounts found = inspector
                        .ask(ShardId.CONTROL, new RuleRequests.Preview(new RuleTerms(all, null, null, null)))
                        .periods()
                        .stream()
                        .map(share -> new Amounts(share.clicks(), share.alreadyVoid(), share.costMicros()))
                        .reduce(Amounts.ZERO, Amounts::plus);
                inspector.checkEqual(
                        found,
                        owed,
                        Invariant.COUNTED_EXACTLY_ONCE,
                        "a rule's preview on node " + member.node().id());
            }
        }
    }
}
