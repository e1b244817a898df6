package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;
import static clickledger.core.model.ClickRules.VERDICT_REACH_MS;
import static clickledger.core.model.ClickRules.VOID_WAIT_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one id's history again from its verdicts and attempts. It finds each void's click among the attempts themselves, and
 * so shares no lookup with the leader that may have got it wrong. Its memory doesn't grow with the attempts.
 * Where a void's click has left the index, the stored outcome is believed, and if none is told there is no result.
 */
final class IdReplay {
    private final String clickId;
    private final Function<StoredAttempt, @Nullable StoredAttempt> clickOf;
    private final long oldestKeptMs;
    private final Deque<VerdictRow> verdicts;
    private final Map<Long, ToldVerdict> told = new HashMap<>();
    private final VerdictHistory history = new VerdictHistory();

    /** By a void's position, the candidates that need no search. */
    private final Map<Long, List<Candidate>> settled = new HashMap<>();

    /** The believed voids that waited, by the position of the attempt with which they took effect. */
    private final NavigableMap<Long, List<Runnable>> arrivals = new TreeMap<>();

    /** The stamp of the first void that was searched for and has no outcome to fall back on. */
    private long firstUnvouchedMs = Long.MAX_VALUE;

    private boolean lacksAttempts;
    private boolean lacksAClick;

    private final List<ClickSpan> spans = new ArrayList<>();
    private long lastAttemptMs = VerdictKey.NEVER;

    /** Only for an id that has a backfilled attempt. It decides from that attempt on. */
    private @Nullable BackfillLineage lineage;

    private boolean hasBackfilled;

    /**
     * @param verdicts in the order of the log
     * @param clickOf finds the click that a duplicate repeats
     */
    IdReplay(
            String clickId,
            Collection<VerdictRow> verdicts,
            VerdictHistory stored,
            Function<StoredAttempt, @Nullable StoredAttempt> clickOf,
            long oldestKeptMs) {
        this.clickId = clickId;
        this.verdicts = new ArrayDeque<>(verdicts);
        this.clickOf = clickOf;
        this.oldestKeptMs = oldestKeptMs;
        stored.told.forEach(verdict -> told.put(verdict.stored().position(), verdict));
    }

    /** Nearly every void's time is its click's own, and such a click is quick to find. */
    Stream<ClickKey> likelyClicks() {
        return voids().map(row -> row.verdict().eventTimeMs())
                .filter(Objects::nonNull)
                .distinct()
                .map(timeMs -> new ClickKey(clickId, timeMs));
    }

    /** The attempts that the other voids need. They must be given in order, before {@link #finish}. */
    List<StampRange> seekers(Map<ClickKey, StoredAttempt> likelyClicks, Set<String> backfilledIds) {
        List<StampRange> needed = new ArrayList<>();
        if (backfilledIds.contains(clickId)) {
            lineage = new BackfillLineage(verdicts.stream()
                    .map(row ->
                            new BackfillLineage.Question(clickId, row.verdict().eventTimeMs()))
                    .toList());
            needed.add(range(0, Long.MAX_VALUE));
        }
        voids().forEach(row -> {
            Long timeMs = row.verdict().eventTimeMs();
            List<Candidate> known = known(row, timeMs == null ? null : likelyClicks.get(new ClickKey(clickId, timeMs)));
            if (known != null) {
                settled.put(row.position(), known);
            }
            if (known == null) {
                needed.add(range(row.stampMs() - HORIZON_MS, row.stampMs() + VOID_WAIT_MS));
            }
            if (known == null && timeMs != null && timeMs - HORIZON_MS - MAX_AHEAD_MS <= row.stampMs()) {
                needed.add(range(
                        timeMs - HORIZON_MS - MAX_AHEAD_MS, Math.min(timeMs + HORIZON_MS + MAX_AGE_MS, row.stampMs())));
            }
        });
        needed.sort(Comparator.comparingLong(StampRange::fromMs));
        List<StampRange> disjoint = new ArrayList<>();
        for (StampRange next : needed) {
            StampRange last =
                    disjoint.isEmpty() || disjoint.getLast().toMs() < next.fromMs() ? next : disjoint.removeLast();
            disjoint.add(range(last.fromMs(), Math.max(last.toMs(), next.toMs())));
        }
        return disjoint;
    }

    /** Null if it may be wrong for lack of attempts that have left the index. */
    @Nullable
    VerdictHistory finish() {
        judgeBefore(Long.MAX_VALUE);
        boolean mayNameIt = lacksAClick && firstUnvouchedMs - VERDICT_REACH_MS - MAX_AHEAD_MS < oldestKeptMs;
        return lacksAttempts || mayNameIt ? null : history;
    }

    private Stream<VerdictRow> voids() {
        return verdicts.stream().filter(row -> row.verdict().action() == FraudVerdict.Action.VOID);
    }

    private StampRange range(long fromMs, long toMs) {
        return new StampRange(clickId, fromMs, toMs, this::take);
    }

    /** Null if it takes a search. */
    private @Nullable List<Candidate> known(VerdictRow row, @Nullable StoredAttempt exact) {
        if (exact != null
                && exact.position() < row.position()
                && Candidate.mayName(row.stampMs(), row.verdict().advertiserId(), Charge.of(exact.attempt()))) {
            return List.of(new Candidate(Charge.of(exact.attempt()), 0));
        }
        ToldVerdict before = told.get(row.position());
        if (before == null) {
            return null;
        }
        Charge click = before.click();
        if (click != null && click.eventTimeMs() - MAX_AHEAD_MS < oldestKeptMs) {
            Moment at = Objects.requireNonNull(before.tookEffect());
            if (at.equals(before.stored())) {
                return List.of(new Candidate(click, 0));
            }
            arrivals.computeIfAbsent(at.position(), _ -> new ArrayList<>())
                    .add(() -> history.endWait(row.position(), click, at));
            return List.of();
        }
        if (before.status() != ItemStatus.AMBIGUOUS || !reachesPastTheIndex(row)) {
            return null;
        }
        // Any two clicks at one distance are rejected alike.
        Candidate tied = new Candidate(
                new Charge(Objects.requireNonNullElse(row.verdict().advertiserId(), 0L), 0, row.stampMs(), 0), 0);
        return List.of(tied, tied);
    }

    /** Whether an attempt through which the void could name a click may have left the index. */
    private boolean reachesPastTheIndex(VerdictRow row) {
        Long timeMs = row.verdict().eventTimeMs();
        long reachMs = row.stampMs() - VERDICT_REACH_MS;
        return row.stampMs() - HORIZON_MS < oldestKeptMs
                || (timeMs != null
                        && timeMs >= reachMs - 2 * HORIZON_MS
                        && Math.max(timeMs - HORIZON_MS, reachMs) - MAX_AHEAD_MS < oldestKeptMs);
    }

    private void take(StoredAttempt stored) {
        if (stored.decision() == Decision.INVALID) {
            return;
        }
        judgeBefore(stored.position());
        boolean isClick = stored.decision() == Decision.CLICK;
        if (lineage != null) {
            Charge linked = lineage.add(stored);
            hasBackfilled |= stored.attempt().backfill() != null;
            if (hasBackfilled && !(isClick && stored.attempt().backfill() == null)) {
                takeLinked(stored, linked);
                return;
            }
        }
        boolean followsGap = stored.stampMs() - lastAttemptMs > HORIZON_MS;
        StoredAttempt click = isClick ? stored : followsGap ? clickOf.apply(stored) : null;
        lacksAClick |= followsGap && click == null;
        if (click != null && (spans.isEmpty() || !spans.getLast().click().equals(Charge.of(click.attempt())))) {
            spans.add(new ClickSpan(Charge.of(click.attempt()), click.stampMs()));
        }
        if (!spans.isEmpty()) {
            spans.add(spans.removeLast().with(stored.attempt().eventTimeMs(), stored.stampMs()));
        }
        lastAttemptMs = stored.stampMs();
        history.addAttempt(
                Charge.of(stored.attempt()),
                isClick,
                new Moment(stored.position(), stored.stampMs()),
                VoidChanges.UNHEARD);
    }

    private void takeLinked(StoredAttempt stored, @Nullable Charge click) {
        lacksAClick |= click == null;
        if (click != null) {
            history.addLinked(
                    click,
                    stored.attempt().eventTimeMs(),
                    stored.attempt().backfill() != null,
                    new Moment(stored.position(), stored.stampMs()),
                    VoidChanges.UNHEARD);
        }
    }

    private void judgeBefore(long position) {
        while (!verdicts.isEmpty() && verdicts.getFirst().position() < position) {
            VerdictRow row = verdicts.removeFirst();
            arriveBefore(row.position());
            judge(row);
        }
        arriveBefore(position);
    }

    private void arriveBefore(long position) {
        while (!arrivals.isEmpty() && arrivals.firstKey() < position) {
            arrivals.pollFirstEntry().getValue().forEach(Runnable::run);
        }
    }

    private void judge(VerdictRow row) {
        List<Candidate> known = settled.get(row.position());
        VerdictKey key = history.key(VerdictKey.idOf(row.verdict().verdictId()));
        ItemStatus status = history.add(
                key,
                row.verdict(),
                new Moment(row.position(), row.stampMs()),
                known != null ? known : candidates(row),
                VoidChanges.UNHEARD);
        boolean searched = known == null
                && row.verdict().action() == FraudVerdict.Action.VOID
                && (status == ItemStatus.AMBIGUOUS
                        || (key.voidPosition == row.position() && key.state != VerdictKey.State.WITHDRAWN));
        // A told void that took a kept click, or none, fares alike among fewer clicks.
        ToldVerdict before = told.get(row.position());
        if (searched && (before == null || before.waitedUntold() || before.status() == ItemStatus.AMBIGUOUS)) {
            firstUnvouchedMs = Math.min(firstUnvouchedMs, row.stampMs());
            lacksAttempts |= reachesPastTheIndex(row);
        }
    }

    private List<Candidate> candidates(VerdictRow row) {
        if (hasBackfilled) {
            return Objects.requireNonNull(lineage).candidates(row.verdict(), row.stampMs());
        }
        Long timeMs = row.verdict().rulesVersion() == 1 ? null : row.verdict().eventTimeMs();
        List<Candidate> candidates = new ArrayList<>();
        for (ClickSpan span : spans) {
            boolean isLatest = row.stampMs() - span.lastStampMs() <= HORIZON_MS;
            if (isLatest || (timeMs != null && span.distanceMs(timeMs) <= HORIZON_MS)) {
                candidates.add(new Candidate(span.click(), timeMs == null ? 0 : span.distanceMs(timeMs)));
            }
        }
        return candidates;
    }
}
