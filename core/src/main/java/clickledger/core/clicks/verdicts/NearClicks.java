package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Searches for the clicks that event times name. */
public final class NearClicks implements SteppedSearch<NearClicks.Target, List<Candidate>> {
    /**
     * What is sought.
     *
     * @param oldestMs no click with an earlier event time ends the search, though it is reported
     * @param lastStampMs the id is known to have no valid attempt after it
     * @param earlier if given, the search goes on from there and takes no short cut. So what it finds never grows too old to go on from
     */
    public record Target(
            String clickId,
            long eventTimeMs,
            @Nullable Long advertiserId,
            long oldestMs,
            long lastStampMs,
            @Nullable Earlier earlier) {
        public Target(String clickId, long eventTimeMs, @Nullable Long advertiserId, long oldestMs, long lastStampMs) {
            this(clickId, eventTimeMs, advertiserId, oldestMs, lastStampMs, null);
        }

        public Target after(Earlier found) {
            return new Target(clickId, eventTimeMs, advertiserId, oldestMs, lastStampMs, found);
        }

        /** Whether an attempt that is stamped at this time or later may be within the horizon. */
        public boolean mayGainAttempts(long stampMs) {
            return stampMs <= eventTimeMs + HORIZON_MS + MAX_AGE_MS;
        }

        /** Whether the search can end with this click. Its answer is to hold until {@code untilMs}. */
        public boolean isSettledBy(ClickSpan span, long untilMs) {
            return earlier == null
                    && span.click().eventTimeMs() >= oldestMs
                    && isOwner(span)
                    && span.isSurelyNearest(eventTimeMs, untilMs);
        }

        private long firstStampMs(long radiusMs) {
            long firstMs = eventTimeMs - radiusMs - MAX_AHEAD_MS;
            return earlier == null ? firstMs : Math.max(firstMs, earlier.stampMs());
        }

        private long lastStampMs(long radiusMs) {
            return Math.min(eventTimeMs + radiusMs + MAX_AGE_MS, lastStampMs);
        }

        /** A void that has overtaken its click is known to have none on its own day. */
        private Pass firstPass() {
            if (earlier != null) {
                return Pass.ATTEMPTS;
            }
            return firstStampMs(0) > lastStampMs(0) ? Pass.FIRST_ATTEMPT : Pass.CLICKS_OF_THE_DAY;
        }

        private boolean isOwner(ClickSpan span) {
            return advertiserId == null || advertiserId == span.click().advertiserId();
        }
    }

    /** The candidates by all attempts that are stamped before a time. */
    public record Earlier(long stampMs, List<Candidate> candidates) {
        public static final Earlier NOTHING = new Earlier(Long.MIN_VALUE, List.of());
    }

    /** The sweeps, in order. Each gets the targets that are still open. An id may have millions of attempts, and only the last reads them. */
    private enum Pass {
        /** Nearly every time is a click's own or close to it, which the clicks of one day show. */
        CLICKS_OF_THE_DAY(0, true),

        /** Ends the search for an unknown id. The click of this attempt is the only one that may be stamped before the range. */
        FIRST_ATTEMPT(HORIZON_MS, false),

        /** Ends the search if all clicks are other advertisers'. */
        CLICKS(HORIZON_MS, true),

        ATTEMPTS(HORIZON_MS, false);

        final long radiusMs;
        final boolean clicksOnly;

        Pass(long radiusMs, boolean clicksOnly) {
            this.radiusMs = radiusMs;
            this.clicksOnly = clicksOnly;
        }
    }

    /** Seeks for all the targets of one id, in memory that follows its clicks and not its attempts. */
    private final class IdSeeker implements IdHistory.Seeker {
        private final List<Target> targets;
        private final Pass pass;
        private long fromMs = Long.MAX_VALUE;
        private long toMs = Long.MIN_VALUE;
        private final List<ClickSpan> spans = new ArrayList<>();
        private boolean hasAttempt;

        IdSeeker(List<Target> targets, Pass pass) {
            this.targets = targets;
            this.pass = pass;
            for (Target target : targets) {
                fromMs = Math.min(fromMs, target.firstStampMs(pass.radiusMs));
                toMs = Math.max(toMs, target.lastStampMs(pass.radiusMs));
            }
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
            StoredAttempt click = stored.decision() == Decision.CLICK
                    ? stored
                    : hasAttempt ? null : requireNonNull(history).clickOf(stored);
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
            return pass == Pass.FIRST_ATTEMPT ? hasAttempt : targets.stream().allMatch(this::isSettled);
        }

        boolean isSettled(Target target) {
            return spans.stream().anyMatch(span -> target.isSettledBy(span, untilMs));
        }

        /** The pass that the target needs after this one, if any. */
        @Nullable
        Pass nextPass(Target target) {
            return switch (pass) {
                case CLICKS_OF_THE_DAY -> isSettled(target) ? null : Pass.FIRST_ATTEMPT;
                // They stay together, since a narrower range would have another first attempt.
                case FIRST_ATTEMPT ->
                    !hasAttempt ? null : targets.stream().anyMatch(this::ownsOne) ? Pass.ATTEMPTS : Pass.CLICKS;
                case CLICKS -> ownsOne(target) ? Pass.ATTEMPTS : null;
                case ATTEMPTS -> null;
            };
        }

        private boolean ownsOne(Target target) {
            return spans.stream().anyMatch(target::isOwner);
        }

        List<Candidate> candidates(Target target) {
            List<Candidate> all = target.earlier == null ? List.of() : target.earlier.candidates();
            for (ClickSpan span : spans) {
                if (target.isOwner(span) && span.distanceMs(target.eventTimeMs) <= HORIZON_MS) {
                    all = Candidate.with(all, span, target.eventTimeMs);
                }
            }
            return all;
        }
    }

    private final long untilMs;
    private final long endPosition;
    private final NavigableMap<Pass, List<Target>> open = new TreeMap<>();

    // The pass that is under way.
    private final List<IdSeeker> seekers = new ArrayList<>();
    private long position;

    /** Only during a step, since it keeps segments in memory. */
    private @Nullable IdHistory history;

    /**
     * @param untilMs a search may end early if no attempt stamped up to then can change which click is nearest
     * @param endPosition rows from here on need not be read
     */
    public NearClicks(Collection<Target> targets, long untilMs, long endPosition) {
        this.untilMs = untilMs;
        this.endPosition = endPosition;
        for (Target target : new LinkedHashSet<>(targets)) {
            open.computeIfAbsent(target.firstPass(), _ -> new ArrayList<>()).add(target);
        }
    }

    /** All {@link #step steps} at once. */
    public static Map<Target, List<Candidate>> find(IdHistory history, Collection<Target> targets, long untilMs) {
        return new NearClicks(targets, untilMs, IdHistory.SWEPT).finish(history);
    }

    @Override
    public boolean isDone() {
        return seekers.isEmpty() && open.isEmpty();
    }

    @Override
    public void keepOnly(Set<String> clickIds) {
        seekers.removeIf(seeker -> !clickIds.contains(seeker.clickId()));
        open.values().forEach(targets -> targets.removeIf(target -> !clickIds.contains(target.clickId)));
    }

    /** For each target whose search has ended in this step, its advertiser's clicks within the horizon, as far as they may be the nearest. */
    @Override
    public Map<Target, List<Candidate>> step(IdHistory current) {
        Map<Target, List<Candidate>> found = new HashMap<>();
        history = current;
        while (!isDone()) {
            if (seekers.isEmpty()) {
                beginPass();
            } else if (sweep(current)) {
                endPass(found);
            } else {
                break;
            }
        }
        history = null;
        return found;
    }

    private void beginPass() {
        Map.Entry<Pass, List<Target>> next = open.pollFirstEntry();
        next.getValue().stream()
                .collect(groupingBy(Target::clickId))
                .forEach((_, ofId) -> seekers.add(new IdSeeker(ofId, next.getKey())));
        position = 0;
    }

    /** Whether the pass is over. */
    private boolean sweep(IdHistory current) {
        position = current.sweepStep(seekers, seekers.getFirst().pass.clicksOnly, position);
        return position >= endPosition;
    }

    private void endPass(Map<Target, List<Candidate>> found) {
        for (IdSeeker seeker : seekers) {
            for (Target target : seeker.targets) {
                Pass next = seeker.nextPass(target);
                if (next == null) {
                    found.put(target, seeker.candidates(target));
                } else {
                    open.computeIfAbsent(next, _ -> new ArrayList<>()).add(target);
                }
            }
        }
        seekers.clear();
    }
}
