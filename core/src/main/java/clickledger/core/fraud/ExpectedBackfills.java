package clickledger.core.fraud;

import clickledger.core.clicks.backfill.BackfillNotice;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.Rule.State;
import clickledger.core.fraud.RuleTable.Backfilling;
import clickledger.core.fraud.RuleTable.Stored;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The backfills that have been announced, for whose old clicks the rules must go on watching. */
final class ExpectedBackfills {
    /** Covers all backfills that may be under way. */
    private @Nullable Backfilling backfilling;

    ExpectedBackfills(@Nullable Backfilling saved) {
        backfilling = saved;
    }

    @Nullable
    Backfilling saved() {
        return backfilling;
    }

    boolean isEmpty() {
        return backfilling == null;
    }

    void add(Backfilling next, List<Stored> rules) {
        // A rule that lags may have yet to pass an earlier backfill, whose times are then kept.
        boolean lags = rules.stream()
                .anyMatch(stored -> stored.rule().isVoiding()
                        && mayMeet(stored.rule().terms(), stored.work().pass().fromMs()));
        Backfilling last =
                backfilling != null && (lags || next.untilMs() - backfilling.untilMs() < BillingCalendar.DAY_MS)
                        ? backfilling
                        : next;
        backfilling = new Backfilling(
                new ClickFilter(
                        null,
                        null,
                        null,
                        Math.min(last.clicks().fromEventMs(), next.clicks().fromEventMs()),
                        Math.max(last.clicks().toEventMs(), next.clicks().toEventMs())),
                Math.max(last.untilMs(), next.untilMs()));
    }

    /** Whether any backfilled click may be stamped at or after this time. */
    boolean mayStampFrom(long stampMs) {
        return backfilling != null && backfilling.untilMs() >= stampMs;
    }

    /** Whether a backfilled click that bears on the terms may be stamped at or after this time. */
    boolean mayMeet(RuleTerms terms, long stampMs) {
        return backfilling != null
                && stampMs <= backfilling.untilMs()
                && terms.counted().overlaps(backfilling.clicks());
    }

    /** How much older than its stamp such a click may be, from this stamp on. */
    long maxAgeMs(RuleTerms terms, long stampMs) {
        return mayMeet(terms, stampMs) ? ClickRules.MAX_BACKFILL_AGE_MS : ClickRules.MAX_AGE_MS;
    }

    static Backfilling announcement(ClickFilter clicks, long nowMs) {
        long untilMs = nowMs + BackfillNotice.LEASE_MS;
        return new Backfilling(clicks.within(BackfillNotice.earliestEventMs(untilMs), untilMs), untilMs);
    }

    /** Whether it would be done but for a backfill. It takes no new rule's place. */
    boolean watchesAgain(Rule rule) {
        Long throughMs = rule.outcome().checkedThroughMs();
        return backfilling != null
                && rule.outcome().state() == State.WATCHING
                && throughMs != null
                && throughMs - ClickRules.MAX_AGE_MS >= rule.terms().counted().toEventMs();
    }
}
