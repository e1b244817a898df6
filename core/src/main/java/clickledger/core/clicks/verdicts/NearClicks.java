package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;
import static java.util.stream.Collectors.groupingBy;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Searches a shard's history for the clicks that event times name. It reads files, so use it off the loop. */
public final class NearClicks {
    /**
     * What is sought.
     *
     * @param oldestMs no click with an earlier event time ends the search, though it is reported
     * @param lastStampMs the id is known to have no valid attempt after it
     */
    public record Target(
            String clickId, long eventTimeMs, @Nullable Long advertiserId, long oldestMs, long lastStampMs) {
        /** Whether the search can end with this click. Its answer is to hold until {@code untilMs}. */
        public boolean isSettledBy(ClickSpan span, long untilMs) {
            return span.click().eventTimeMs() >= oldestMs
                    && (advertiserId == null || advertiserId == span.click().advertiserId())
                    && span.isSurelyNearest(eventTimeMs, untilMs);
        }
    }

    /** Seeks for all the targets of one id, in memory that follows its clicks and not its attempts. */
    private final class IdSeeker implements IdHistory.Seeker {
        private final List<Target> targets;
        private final long fromMs;
        private final long toMs;
        private final List<ClickSpan> spans = new ArrayList<>();
        private boolean hasAttempt;

        IdSeeker(List<Target> targets, long radiusMs) {
            this.targets = targets;
            fromMs = targets.stream().mapToLong(Target::eventTimeMs).min().orElseThrow() - radiusMs - MAX_AHEAD_MS;
            toMs = targets.stream()
                    .mapToLong(target -> Math.min(target.eventTimeMs + radiusMs + MAX_AGE_MS, target.lastStampMs))
                    .max()
                    .orElseThrow();
        }

        @Override
        public String clickId() {
            return targets.getFirst().clickId;
        }

        @Override
        public long fromMs() {
            return fromMs;
        }

        @Override
        public long toMs() {
            return toMs;
        }

        @Override
        public void take(StoredAttempt stored) {
            if (stored.decision() == Decision.INVALID) {
                return;
            }
            StoredAttempt click =
                    stored.decision() == Decision.CLICK ? stored : hasAttempt ? null : history.clickOf(stored);
            hasAttempt = true;
            if (click != null) {
                spans.add(new ClickSpan(Charge.of(click.attempt()), click.stampMs()));
            }
            if (!spans.isEmpty()) {
                spans.add(spans.removeLast().with(stored.attempt().eventTimeMs(), stored.stampMs()));
            }
        }

        @Override
        public boolean isDone() {
            return targets.stream().allMatch(this::isSettled);
        }

        boolean isSettled(Target target) {
            return spans.stream().anyMatch(span -> target.isSettledBy(span, untilMs));
        }

        List<Candidate> candidates(Target target) {
            return spans.stream()
                    .map(span -> new Candidate(span.click(), span.distanceMs(target.eventTimeMs)))
                    .filter(candidate -> candidate.distanceMs() <= HORIZON_MS)
                    .toList();
        }
    }

    private final IdHistory history;
    private final long untilMs;

    /** A search may end early if no attempt stamped up to {@code untilMs} can change which click is nearest. */
    public NearClicks(IdHistory history, long untilMs) {
        this.history = history;
        this.untilMs = untilMs;
    }

    /** Each target's clicks within the horizon, as far as they may be the nearest. */
    public Map<Target, List<Candidate>> find(Collection<Target> targets) {
        Map<Target, List<Candidate>> found = new HashMap<>();
        // Nearly every time is a click's own or close to it, which the clicks of one day show.
        for (IdSeeker seeker : sweep(targets, 0, true)) {
            seeker.targets.stream()
                    .filter(seeker::isSettled)
                    .forEach(target -> found.put(target, seeker.candidates(target)));
        }
        List<Target> rest =
                targets.stream().filter(target -> !found.containsKey(target)).toList();
        for (IdSeeker seeker : sweep(rest, HORIZON_MS, false)) {
            seeker.targets.forEach(target -> found.put(target, seeker.candidates(target)));
        }
        return found;
    }

    private List<IdSeeker> sweep(Collection<Target> targets, long radiusMs, boolean clicksOnly) {
        List<IdSeeker> seekers = targets.stream().distinct().collect(groupingBy(Target::clickId)).values().stream()
                .map(ofId -> new IdSeeker(ofId, radiusMs))
                .toList();
        history.sweep(seekers, clicksOnly);
        return seekers;
    }
}
