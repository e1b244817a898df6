package clickledger.core.clicks.ids;

import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds rows of the segments before {@code endSegment}, which have left the index, in the archive. Use it off the loop. */
public record ExpiredRows(ArchivedRows archive, long endSegment) {
    private static final int READ_ROWS = 10_000;

    /**
     * The first valid attempt with each key, which for an id and an event time that name a click is that click. It
     * scans from the filter's start until it has them all, and reads only the files that have such event times.
     */
    public <K> Map<K, StoredAttempt> firstAttempts(ClickFilter filter, Collection<K> keys, Function<Attempt, K> keyOf) {
        Map<K, StoredAttempt> found = new HashMap<>();
        Set<K> sought = new HashSet<>(keys);
        long number = sought.isEmpty()
                ? endSegment
                : first(span -> span.lastStampMs() >= filter.fromEventMs() - ClickRules.MAX_AHEAD_MS);
        for (; number < endSegment && !sought.isEmpty(); number++) {
            ArchivedRows.Reader segment = archive.open(number);
            if (segment.span().firstStampMs() >= filter.toEventMs() + ClickRules.MAX_BACKFILL_AGE_MS) {
                break;
            }
            for (long from = 0; from < Long.MAX_VALUE && !sought.isEmpty(); ) {
                RowSearch.Found<ArchivedRows.Row> rows = segment.attempts(filter, from, Long.MAX_VALUE, READ_ROWS);
                for (ArchivedRows.Row row : rows.rows()) {
                    K key = keyOf.apply(row.attempt());
                    if (row.attempt().validityAt(row.stampMs()) == ItemStatus.ACCEPTED && sought.remove(key)) {
                        found.put(key, new StoredAttempt(row.position(), row.stampMs(), row.attempt(), Decision.CLICK));
                    }
                }
                from = rows.nextPosition();
            }
        }
        return found;
    }

    /** The verdicts at those of the positions that lie in these segments. */
    public Map<Long, VerdictRow> verdictsAt(Collection<Long> positions) {
        Map<Long, VerdictRow> found = new HashMap<>();
        ArchivedRows.Reader segment = null;
        for (long position : new TreeSet<>(positions)) {
            if (segment == null || position >= segment.span().endPosition()) {
                long number = first(span -> span.endPosition() > position);
                if (number == endSegment) {
                    break;
                }
                segment = archive.open(number);
            }
            found.put(position, segment.verdictAt(position));
        }
        return found;
    }

    /** The verdicts of the segments that end at or after a stamp. Each page is one read, and may be empty. */
    public Iterator<List<VerdictRow>> verdictsSince(long stampMs) {
        return new Iterator<>() {
            private long number = first(span -> span.lastStampMs() >= stampMs);
            private long position;

            @Override
            public boolean hasNext() {
                return number < endSegment;
            }

            @Override
            public List<VerdictRow> next() {
                ArchivedRows.Reader segment = archive.open(number);
                long endPosition = segment.span().endPosition();
                RowSearch.Found<VerdictRow> page = segment.verdicts(position, endPosition, READ_ROWS);
                position = page.nextPosition();
                if (position >= endPosition) {
                    number++;
                }
                return page.rows();
            }
        };
    }

    /** The first segment that passes a test which all later ones pass too, or the end. */
    private long first(Predicate<ArchivedRows.Span> test) {
        long low = 0;
        for (long high = endSegment; low < high; ) {
            long middle = (low + high) >>> 1;
            if (test.test(archive.open(middle).span())) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
