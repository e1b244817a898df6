package clickledger.core.clicks.verdicts;

import static clickledger.core.clicks.verdicts.Links.LOST;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the valid attempts of an id that has a backfilled one say about its clicks. Such an id's clicks may interleave in the log, so
 * a duplicate's click need not be the latest before it. Its memory follows the clicks and the times asked for, and not the attempts.
 */
public final class BackfillLineage {
    /**
     * What a lineage is wanted for.
     *
     * @param eventTimeMs the time for which {@link #candidates} will be called, if any
     * @param isBackfilled whether the id is about to get a backfilled attempt, and so needs a lineage even if it has had none
     */
    public record Question(String clickId, @Nullable Long eventTimeMs, boolean isBackfilled) {
        public Question(String clickId, @Nullable Long eventTimeMs) {
            this(clickId, eventTimeMs, false);
        }
    }

    /** Of one click. */
    private static final class Attempts {
        /** Between two times that are asked for, only the earliest and the latest. */
        final NavigableSet<Long> eventTimesMs = new TreeSet<>();

        long lastStampMs;
    }

    /** Rising. */
    private final long[] askedMs;

    private final Map<Charge, Attempts> clicks = new LinkedHashMap<>(2);

    /** From each event time to the next, the click of the latest attempt that is near it. Neighbours differ. */
    private final NavigableMap<Long, Charge> latestNear = new TreeMap<>();

    private Charge lastOrdinaryClick = LOST;
    private long lastOrdinaryMs = VerdictKey.NEVER;
    private long lastAttemptMs = VerdictKey.NEVER;

    /** It can give {@link #candidates} for the times of these questions. */
    BackfillLineage(List<Question> questions) {
        this(questions.stream()
                .map(Question::eventTimeMs)
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .sorted()
                .distinct()
                .toArray());
    }

    private BackfillLineage(long[] askedMs) {
        this.askedMs = askedMs;
    }

    public BackfillLineage copy() {
        return copyFor(askedMs);
    }

    /** A copy that can't be asked for any time. */
    BackfillLineage withoutTimes() {
        return copyFor(new long[0]);
    }

    private BackfillLineage copyFor(long[] timesMs) {
        BackfillLineage copy = new BackfillLineage(timesMs);
        clicks.forEach((click, attempts) ->
                attempts.eventTimesMs.forEach(timeMs -> copy.note(click, timeMs, attempts.lastStampMs)));
        copy.latestNear.putAll(latestNear);
        copy.lastOrdinaryClick = lastOrdinaryClick;
        copy.lastOrdinaryMs = lastOrdinaryMs;
        copy.lastAttemptMs = lastAttemptMs;
        return copy;
    }

    boolean canTell(@Nullable Long eventTimeMs) {
        return eventTimeMs == null || Arrays.binarySearch(askedMs, eventTimeMs) >= 0;
    }

    /** Takes a valid attempt, in the order of the log, and gives its click unless that is no longer kept. */
    public @Nullable Charge add(StoredAttempt stored) {
        Attempt attempt = stored.attempt();
        Charge click = stored.decision() == Decision.CLICK ? Charge.of(attempt) : repeatedBy(attempt, stored.stampMs());
        cover(attempt.eventTimeMs() - ClickRules.HORIZON_MS, attempt.eventTimeMs() + ClickRules.HORIZON_MS + 1, click);
        lastAttemptMs = stored.stampMs();
        if (attempt.backfill() == null) {
            lastOrdinaryClick = click;
            lastOrdinaryMs = stored.stampMs();
        }
        if (click.equals(LOST)) {
            return null;
        }
        note(click, attempt.eventTimeMs(), stored.stampMs());
        return click;
    }

    /** The clicks that a void may name at this stamp. */
    public List<Candidate> candidates(FraudVerdict verdict, long stampMs) {
        Long timeMs = verdict.eventTimeMs();
        List<Candidate> near = Candidate.allowed(verdict, stampMs, candidates(timeMs, stampMs));
        List<Candidate> exact = near.stream()
                .filter(one -> timeMs != null && timeMs == one.click().eventTimeMs())
                .toList();
        if (!exact.isEmpty()) {
            return exact;
        }
        if (verdict.rulesVersion() == 1) {
            return candidates((Long) null, stampMs);
        }
        return near.isEmpty() && timeMs != null ? Candidate.allowed(verdict, stampMs, retried(timeMs, stampMs)) : near;
    }

    /** The click that an ordinary retry would repeat. A void that waits notes it, since the backfilled attempt may leave the index meanwhile. */
    private List<Candidate> retried(long eventTimeMs, long stampMs) {
        return stampMs - lastOrdinaryMs > ClickRules.HORIZON_MS || lastOrdinaryClick.equals(LOST)
                ? List.of()
                : List.of(new Candidate(lastOrdinaryClick, Math.abs(eventTimeMs - lastOrdinaryClick.eventTimeMs())));
    }

    /** The clicks with an attempt within the horizon: of the event time, or without one of the stamp. */
    public List<Candidate> candidates(@Nullable Long eventTimeMs, long stampMs) {
        if (!canTell(eventTimeMs)) {
            throw new IllegalArgumentException("the lineage was not read for the time " + eventTimeMs);
        }
        List<Candidate> near = new ArrayList<>();
        clicks.forEach((click, attempts) -> {
            long distanceMs = eventTimeMs == null
                    ? stampMs - attempts.lastStampMs
                    : distanceMs(attempts.eventTimesMs, eventTimeMs);
            if (distanceMs <= ClickRules.HORIZON_MS) {
                near.add(new Candidate(click, eventTimeMs == null ? 0 : distanceMs));
            }
        });
        return near;
    }

    private static long distanceMs(NavigableSet<Long> timesMs, long timeMs) {
        Long before = timesMs.floor(timeMs);
        Long after = timesMs.ceiling(timeMs);
        return Math.min(
                before == null ? Long.MAX_VALUE : timeMs - before, after == null ? Long.MAX_VALUE : after - timeMs);
    }

    private Charge repeatedBy(Attempt attempt, long stampMs) {
        if (attempt.backfill() != null) {
            return clickNear(attempt.eventTimeMs());
        }
        if (stampMs - lastOrdinaryMs <= ClickRules.HORIZON_MS) {
            return lastOrdinaryClick;
        }
        return stampMs - lastAttemptMs <= ClickRules.HORIZON_MS ? clickNear(attempt.eventTimeMs()) : LOST;
    }

    private Charge clickNear(long eventTimeMs) {
        Map.Entry<Long, Charge> range = latestNear.floorEntry(eventTimeMs);
        return range == null ? LOST : range.getValue();
    }

    private void cover(long fromMs, long endMs, Charge click) {
        Charge after = clickNear(endMs);
        latestNear.subMap(fromMs, true, endMs, true).clear();
        if (!clickNear(fromMs).equals(click)) {
            latestNear.put(fromMs, click);
        }
        if (!after.equals(click)) {
            latestNear.put(endMs, after);
        }
    }

    private void note(Charge click, long eventTimeMs, long stampMs) {
        Attempts attempts = clicks.computeIfAbsent(click, _ -> new Attempts());
        attempts.lastStampMs = stampMs;
        NavigableSet<Long> timesMs = attempts.eventTimesMs;
        if (!isHidden(eventTimeMs, timesMs) && timesMs.add(eventTimeMs)) {
            dropIfHidden(timesMs.lower(eventTimeMs), timesMs);
            dropIfHidden(timesMs.higher(eventTimeMs), timesMs);
        }
    }

    private void dropIfHidden(@Nullable Long timeMs, NavigableSet<Long> timesMs) {
        if (timeMs != null && isHidden(timeMs, timesMs)) {
            timesMs.remove(timeMs);
        }
    }

    /** Whether one of its neighbours is nearer to each time that is asked for. */
    private boolean isHidden(long timeMs, NavigableSet<Long> timesMs) {
        Long before = timesMs.lower(timeMs);
        Long after = timesMs.higher(timeMs);
        return before != null
                && after != null
                && Arrays.binarySearch(askedMs, before) == Arrays.binarySearch(askedMs, after);
    }
}
