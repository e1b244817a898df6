package clickledger.core.clicks;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.model.AttemptRows;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a leader has proposed and not yet applied, oldest first. The next entry is looked up as if they were stored.
 * That needs no undoing: a term's entries commit as a prefix, so an entry is applied only after all that it counted on.
 */
final class InFlight {
    private static final class Entry {
        final Writes writes;
        final AttemptRows attempts;
        final int verdicts;
        final int rows;
        final int bytes;

        /** Made when another entry follows, which within one site none does. */
        IdIndex.@Nullable Unstored ids;

        Entry(Writes writes, AttemptRows attempts, int bytes) {
            this.writes = writes;
            this.attempts = attempts;
            this.bytes = bytes;
            verdicts = writes.verdicts().stream()
                    .filter(group -> !group.isStale(writes.findings().stampMs()))
                    .mapToInt(group -> group.verdicts().size())
                    .sum();
            rows = attempts.count() + verdicts;
        }
    }

    private final IdIndex index;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    InFlight(IdIndex index) {
        this.index = index;
    }

    /** @param bytes as limits count them */
    void add(Writes writes, AttemptRows attempts, int bytes) {
        entries.add(new Entry(writes, attempts, bytes));
    }

    void removeOldest() {
        entries.removeFirst();
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    int size() {
        return entries.size();
    }

    /** Whether the oldest is still the next to be applied, and to the state that it was looked up in. */
    boolean comesNext() {
        IdDecisions oldest = entries.getFirst().writes.findings();
        return oldest.position() == index.nextPosition() && oldest.segment() == index.openSegment();
    }

    /** The positions that they take. */
    int rows() {
        return entries.stream().mapToInt(entry -> entry.rows).sum();
    }

    int bytes() {
        return entries.stream().mapToInt(entry -> entry.bytes).sum();
    }

    int ticks() {
        return (int) entries.stream().filter(entry -> entry.writes.tick()).count();
    }

    /** The stamp of an entry that follows them with that clock. */
    long stampAfter(long clockMs) {
        return entries.isEmpty()
                ? clockMs
                : Math.max(clockMs, entries.getLast().writes.findings().stampMs());
    }

    List<IdIndex.Unstored> ids() {
        return entries.stream().map(this::idsOf).toList();
    }

    boolean hasAttemptOf(String clickId) {
        return entries.stream().anyMatch(entry -> idsOf(entry).has(clickId));
    }

    Set<String> idsWithVerdicts() {
        Set<String> clickIds = new HashSet<>();
        for (Entry entry : entries) {
            entry.writes.verdicts().forEach(group -> group.verdicts().forEach(one -> clickIds.add(one.clickId())));
        }
        return clickIds;
    }

    private IdIndex.Unstored idsOf(Entry entry) {
        if (entry.ids == null) {
            IdDecisions found = entry.writes.findings();
            entry.ids = index.unstored(entry.attempts, entry.verdicts, found.stampMs(), found.repeats());
        }
        return entry.ids;
    }
}
