package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.ClickRules;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads ids up to the end of the history: first whether they have a backfilled attempt, and then the {@link BackfillLineage} of those that do. */
public final class LineageSearch implements SteppedSearch<LineageSearch.Target, LineageRead> {
    private static final long MANY_ROWS = 10_000;

    /** The search goes on from what is known, if that can answer the question. */
    public record Target(BackfillLineage.Question question, LineageRead known) {
        Target(BackfillLineage.Question question) {
            this(question, LineageRead.nothingOf(question.clickId()));
        }
    }

    /** Reads for all the targets that go on from the same. */
    private final class Reader implements IdHistory.Seeker {
        final List<Target> targets;
        long position;
        long fromMs;
        long rowsRead;

        @Nullable
        BackfillLineage lineage;

        /** From which stamp on it must begin again, if it has met an attempt that it can't link. */
        long againFromMs = Long.MAX_VALUE;

        /** It doubles each time, since a duplicate may repeat an attempt before those that were read, and that another. */
        long marginMs = ClickRules.HORIZON_MS;

        Reader(LineageRead known, List<Target> targets) {
            this.targets = targets;
            position = known.endPosition();
            fromMs = known.fromMs();
            rowsRead = known.rowsRead();
            lineage = known.lineage() == null ? null : known.lineage().copy();
            if (!targets.stream().allMatch(target -> known.answers(target.question()))) {
                beginAgain();
            }
        }

        @Override
        public String clickId() {
            return targets.getFirst().question().clickId();
        }

        @Override
        public long fromMs() {
            return fromMs;
        }

        @Override
        public long toMs() {
            return Long.MAX_VALUE;
        }

        @Override
        public void take(StoredAttempt stored) {
            rowsRead++;
            if (isDone() || stored.decision() == Decision.INVALID) {
                return;
            }
            long repeatedMs = earliestNear(Math.min(stored.attempt().eventTimeMs(), stored.stampMs()));
            if (lineage == null) {
                againFromMs = stored.attempt().backfill() == null ? againFromMs : stampMs;
            } else if (stored.decision() == Decision.DUPLICATE && repeatedMs < fromMs) {
                againFromMs = repeatedMs - marginMs;
                marginMs *= 2;
            } else {
                lineage.add(stored);
            }
        }

        @Override
        public boolean isDone() {
            return againFromMs != Long.MAX_VALUE;
        }

        /** It reaches far enough back for any attempt that may still come. */
        void beginAgain() {
            long earliestMs = targets.stream()
                    .mapToLong(target ->
                            Objects.requireNonNullElse(target.question().eventTimeMs(), stampMs))
                    .reduce(stampMs - ClickRules.MAX_BACKFILL_AGE_MS, Math::min);
            fromMs = Math.min(againFromMs, earliestNear(earliestMs));
            againFromMs = Long.MAX_VALUE;
            position = 0;
            lineage = new BackfillLineage(targets.stream().map(Target::question).toList());
        }

        void report(Map<Target, LineageRead> found) {
            LineageRead read = new LineageRead(clickId(), position, fromMs, rowsRead, lineage);
            targets.forEach(target -> found.put(target, read));
        }
    }

    private final long stampMs;
    private final boolean mayBeginAgain;
    private final Set<Reader> readers = new LinkedHashSet<>();

    /** The results serve attempts and voids from this stamp on. */
    public LineageSearch(Collection<Target> targets, long stampMs) {
        this(targets, stampMs, true);
    }

    private LineageSearch(Collection<Target> targets, long stampMs, boolean mayBeginAgain) {
        this.stampMs = stampMs;
        this.mayBeginAgain = mayBeginAgain;
        targets.stream()
                .collect(Collectors.groupingBy(Target::known, LinkedHashMap::new, Collectors.toList()))
                .forEach((known, alike) -> readers.add(new Reader(known, alike)));
    }

    /** Reads only the rows after what is known, which must answer the questions. It leaves out the targets that then need earlier rows. */
    static Map<Target, LineageRead> catchUp(IdHistory history, Collection<Target> targets, long stampMs) {
        return new LineageSearch(targets, stampMs, false).finish(history);
    }

    @Override
    public boolean isDone() {
        return readers.isEmpty();
    }

    @Override
    public void keepOnly(Set<String> clickIds) {
        readers.removeIf(reader -> !clickIds.contains(reader.clickId()));
    }

    @Override
    public Map<Target, LineageRead> step(IdHistory current) {
        // Those that have a lineage wait for the others, and those that begin again for those that go on, so that they
        // share a sweep. None shares that of an id with many attempts, which would be slow.
        Comparator<Reader> order = Comparator.<Reader, Boolean>comparing(reader -> reader.rowsRead >= MANY_ROWS)
                .thenComparing(reader -> reader.lineage != null)
                .thenComparingLong(reader -> -reader.position);
        Reader first = Collections.min(readers, order);
        List<Reader> abreast = readers.stream()
                .filter(reader -> order.compare(reader, first) == 0)
                .toList();
        long next = first.lineage == null
                ? current.backfillsStep(abreast, first.position)
                : current.sweepStep(abreast, false, first.position);
        Map<Target, LineageRead> found = new HashMap<>();
        for (Reader reader : abreast) {
            reader.position = Math.min(next, current.endPosition());
            if (reader.isDone() && mayBeginAgain) {
                reader.beginAgain();
            } else if (reader.isDone()) {
                readers.remove(reader);
            } else if (next == IdHistory.SWEPT) {
                reader.report(found);
                readers.remove(reader);
            }
        }
        return found;
    }

    /** No attempt with an earlier stamp is within the horizon of this time. */
    private static long earliestNear(long timeMs) {
        return timeMs - ClickRules.HORIZON_MS - ClickRules.MAX_AHEAD_MS;
    }
}
