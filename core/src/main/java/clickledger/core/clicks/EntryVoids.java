package clickledger.core.clicks;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.backfill.BackfilledIds;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.ClickSpan;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Brings what {@link VoidLookups} found for one entry's voids up to the entry's stamp. That is at most an hour later, so
 * whatever an id has gained meanwhile belongs to its latest click, except for {@link BackfilledIds}. On the loop only, and it changes nothing.
 */
final class EntryVoids {
    /** The attempts of an id's latest click since the earliest lookup. */
    private final class NewAttempts implements IdHistory.Seeker {
        private final String clickId;
        private ClickSpan span;

        NewAttempts(String clickId, KnownClick click) {
            this.clickId = clickId;
            span = new ClickSpan(Charge.of(click), click.stampMs());
        }

        @Override
        public String clickId() {
            return clickId;
        }

        @Override
        public long fromMs() {
            return sinceMs;
        }

        @Override
        public long toMs() {
            return stampMs;
        }

        @Override
        public void take(StoredAttempt stored) {
            if (stored.decision() != Decision.INVALID) {
                span = span.with(stored.attempt().eventTimeMs(), stored.stampMs());
            }
        }

        @Override
        public boolean isDone() {
            return false;
        }
    }

    /** A void that its id's latest click may or may not be nearest to. */
    private record Undecided(int place, long eventTimeMs, NewAttempts latest) {}

    private final Function<String, @Nullable KnownClick> latestClicks;
    private final long stampMs;
    private final List<List<Candidate>> candidates = new ArrayList<>();
    private final List<Undecided> undecided = new ArrayList<>();
    private final Map<String, NewAttempts> newAttempts = new HashMap<>();
    private long sinceMs;

    /** {@code latestClicks} counts the entry's own attempts. */
    EntryVoids(Function<String, @Nullable KnownClick> latestClicks, long stampMs) {
        this.latestClicks = latestClicks;
        this.stampMs = stampMs;
        sinceMs = stampMs;
    }

    /** The candidates of each void, by its place among all the groups' verdicts. */
    List<Writes.Found> find(List<Writes.VerdictGroup> groups, BackfilledIds backfilled, Lineages lineages) {
        for (Writes.VerdictGroup group : groups) {
            List<List<Candidate>> known =
                    Writes.Found.byIndex(group.found(), group.verdicts().size());
            boolean isStored = !group.isStale(stampMs);
            sinceMs = isStored ? Math.min(sinceMs, group.lookedUpAtMs()) : sinceMs;
            for (int i = 0; i < known.size(); i++) {
                FraudVerdict verdict = group.verdicts().get(i);
                candidates.add(
                        isStored && verdict.action() == FraudVerdict.Action.VOID
                                ? update(verdict, known.get(i))
                                : List.of());
            }
        }
        BitSet corrected = backfilled.correct(candidates, () -> storedVoids(groups), lineages);
        undecided.removeIf(each -> corrected.get(each.place));
        if (!undecided.isEmpty()) {
            decide(backfilled.history(), backfilled.entry().again());
        }
        return Writes.Found.of(candidates);
    }

    /** The ids whose stored attempts {@link #find} may have read, beyond their latest click. */
    Set<String> sweptIds() {
        return newAttempts.keySet();
    }

    private SortedMap<Integer, FraudVerdict> storedVoids(List<Writes.VerdictGroup> groups) {
        SortedMap<Integer, FraudVerdict> voids = new TreeMap<>();
        int count = 0;
        for (Writes.VerdictGroup group : groups) {
            for (FraudVerdict verdict : group.verdicts()) {
                if (verdict.action() == FraudVerdict.Action.VOID && !group.isStale(stampMs)) {
                    voids.put(count, verdict);
                }
                count++;
            }
        }
        return voids;
    }

    private List<Candidate> update(FraudVerdict verdict, List<Candidate> known) {
        Long timeMs = verdict.eventTimeMs();
        List<Candidate> allowed = Candidate.allowed(verdict, stampMs, known);
        for (Candidate candidate : allowed) {
            if (timeMs != null && timeMs == candidate.click().eventTimeMs()) {
                return List.of(candidate);
            }
        }
        KnownClick latest = latestClicks.apply(verdict.clickId());
        boolean takesLatest = timeMs == null || verdict.rulesVersion() == 1;
        if (latest == null || !Candidate.mayName(stampMs, verdict.advertiserId(), Charge.of(latest))) {
            return takesLatest ? List.of() : allowed;
        }
        if (timeMs == null || takesLatest) {
            return List.of(new Candidate(Charge.of(latest), 0));
        }
        List<Candidate> all = Candidate.with(allowed, new ClickSpan(Charge.of(latest), latest.stampMs()), timeMs);
        if (all.size() > 1 || all.getFirst().distanceMs() > HORIZON_MS) {
            NewAttempts ofId = newAttempts.computeIfAbsent(verdict.clickId(), id -> new NewAttempts(id, latest));
            undecided.add(new Undecided(candidates.size(), timeMs, ofId));
        }
        return all;
    }

    private void decide(IdHistory history, AttemptRows entryAttempts) {
        history.sweep(List.copyOf(newAttempts.values()), false);
        while (entryAttempts.next()) {
            Attempt attempt = entryAttempts.toAttempt();
            NewAttempts ofId = newAttempts.get(attempt.clickId());
            if (ofId != null && attempt.validityAt(stampMs) == ItemStatus.ACCEPTED) {
                ofId.span = ofId.span.with(attempt.eventTimeMs(), stampMs);
            }
        }
        undecided.forEach(each -> candidates.set(
                each.place, Candidate.with(candidates.get(each.place), each.latest.span, each.eventTimeMs)));
    }
}
