package clickledger.simulation;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;

/** A rule that voids one ad's clicks all through a schedule. */
record WatchingRule(FaultSchedule schedule, long id) {
    static final long ADVERTISER = 1;
    static final long AD = 2;

    /** More than a shard's stamp can be ahead of the clock. */
    private static final long SKEW_MS = 3000;

    static WatchingRule create(FaultSchedule schedule) {
        long fromMs = schedule.world().spec().createdAtMs() - 2 * BillingCalendar.DAY_MS;
        RuleTerms terms = new RuleTerms(
                new ClickFilter(ADVERTISER, AD, null, fromMs, fromMs + 20 * BillingCalendar.DAY_MS), null, null, null);
        return new WatchingRule(
                schedule,
                new Inspector(schedule.world())
                        .ask(ShardId.CONTROL, new RuleRequests.Create("key", terms, "test"))
                        .id());
    }

    /** Seals every period of a healed cluster once the rule has seen all clicks, and audits everything. */
    FaultSchedule.Outcome sealAndAudit() {
        Inspector inspector = new Inspector(schedule.world());
        schedule.world().scheduler().runUntil(schedule.writers()::allAnswered, Inspector.PATIENCE_MS);
        long seenMs = schedule.time().nowMs() + SKEW_MS;
        schedule.time().advanceTo(seenMs);
        Rule rule = inspector.await(
                ShardId.CONTROL,
                new RuleRequests.GetRule(id),
                found -> found.outcome().checkedThroughMs() != null
                        && found.outcome().checkedThroughMs() >= seenMs);
        long endMs = schedule.sealAll();
        Truth all = Truth.joined(schedule.truths(endMs));
        all.rows().stream()
                .map(Truth.Judged::item)
                .filter(item ->
                        item instanceof FraudVerdict verdict && verdict.author().equals(rule.author()))
                .forEach(schedule.writers().sent::add);
        FaultSchedule.Outcome outcome = schedule.audit(endMs);
        new ReaderAudit(inspector, all).checkRule(rule);
        return outcome;
    }
}
