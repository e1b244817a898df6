package clickledger.core.clicks;

import clickledger.core.clicks.archive.ArchiveFormat;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FormatException;
import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Salvage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One {@link Salvage} of a click shard: its valid attempts and its verdicts, but for those that the next archive has in their place. */
final class ClickSalvage {
    private static final Logger LOG = LoggerFactory.getLogger(ClickSalvage.class);

    /** Keeps a lot well within a request's bytes. */
    private static final int LOT_ROWS = 4000;

    private static final int LOT_VERDICT_BYTES = 4 << 20;

    private final ArchiveFormat format;
    private final Salvage.@Nullable State next;
    private final ArchiveState nextArchive;
    private final Consumer<Salvage.Lot> keep;
    private final List<Attempt> attempts = new ArrayList<>();
    private final long[] attemptStampsMs = new long[LOT_ROWS];
    private final List<RescuedVerdicts.Row> verdicts = new ArrayList<>();

    private final Salvage.Progress progress;
    private final Salvage.Progress.Positions from;

    /** The next archive's listed segments, and those of the days that have been read, by first position. */
    private final TreeMap<Long, ArchivedSegment> nextSegments = new TreeMap<>();

    private final Map<ArchiveState.Day, List<ArchivedSegment>> nextDays = new HashMap<>();

    /** A hash of each row of one of those, from {@link #hashesFrom} on. */
    private int[] hashes = new int[0];

    /** Past the last of each that it has looked at. A segment's attempts come in order, and so do its verdicts, but not the two together. */
    private long attemptsEnd = Long.MIN_VALUE;

    private long verdictsEnd = Long.MIN_VALUE;
    private int verdictBytes;
    private long hashesFrom;
    private boolean committed;

    /** Rows may then seem to be lacking that are not. */
    private boolean metDamage;

    private ClickSalvage(
            ArchiveFormat format, Salvage.@Nullable State next, Consumer<Salvage.Lot> keep, Salvage.Progress progress) {
        this.progress = progress;
        from = progress.positions();
        this.format = format;
        this.next = next;
        this.keep = keep;
        nextArchive = next == null ? ArchiveState.EMPTY : archiveOf(next);
        note(nextArchive.listed());
    }

    static Salvage of(ArchiveFormat format) {
        return (own, entries, next, keep, progress) -> new ClickSalvage(format, next, keep, progress).run(own, entries);
    }

    private void run(Salvage.@Nullable State own, Iterator<byte[]> entries) {
        ArchiveState ownArchive = own == null ? ArchiveState.EMPTY : archiveOf(own);
        committed = true;
        if (own != null) {
            for (ArchivedSegment segment : segments(own, ownArchive, nextArchive)) {
                if (segment.endPosition() > Math.min(from.attempts(), from.verdicts()) && !isInNextArchive(segment)) {
                    scan(own, segment, this::add);
                    attemptsEnd = segment.endPosition();
                    verdictsEnd = segment.endPosition();
                    flush();
                }
            }
        }
        // A leader proposes writes only once it has applied all earlier ones, so only the last may be uncommitted.
        ClickEntry last = null;
        while (entries.hasNext()) {
            if (ClickEntry.decode(entries.next()) instanceof ClickEntry entry) {
                if (last != null) {
                    add(last);
                }
                last = entry;
            }
        }
        flush();
        committed = false;
        // The upgrade from 0.2.0 keeps nothing that is not known to have been committed.
        if (last != null && !last.writes().boundaries().inferred()) {
            add(last);
        }
        flush();
    }

    private void add(ClickEntry entry) {
        Writes writes = entry.writes();
        long position = writes.findings().position();
        long stampMs = Math.max(writes.stampMs(), writes.findings().stampMs());
        for (AttemptRows row = entry.attempts(); row.next(); position++) {
            if (isValid(row, stampMs)) {
                add(position, stampMs, row.toAttempt());
            }
        }
        for (Writes.VerdictGroup group : writes.verdicts()) {
            if (!group.isStale(stampMs)) {
                for (Verdict verdict : group.verdicts()) {
                    add(position++, stampMs, verdict);
                }
            }
        }
    }

    private void add(long position, long stampMs, Object row) {
        boolean isAttempt = row instanceof Attempt;
        boolean lacks = position >= (isAttempt ? from.attempts() : from.verdicts()) && !isInNextArchive(position, row);
        attemptsEnd = isAttempt ? position + 1 : attemptsEnd;
        verdictsEnd = isAttempt ? verdictsEnd : position + 1;
        if (!lacks) {
            return;
        }
        if (row instanceof Attempt attempt) {
            attemptStampsMs[attempts.size()] = stampMs;
            attempts.add(attempt);
        } else {
            verdicts.add(new RescuedVerdicts.Row((Verdict) row, stampMs));
            verdictBytes += Wire.pack(row).length;
        }
        if (attempts.size() + verdicts.size() == LOT_ROWS || verdictBytes >= LOT_VERDICT_BYTES) {
            flush();
        }
    }

    private void flush() {
        long notBeforeMs = attempts.stream()
                .mapToLong(attempt -> attempt.eventTimeMs() - ClickRules.MAX_AHEAD_MS)
                .max()
                .orElse(0);
        boolean isSure = committed && !metDamage;
        if (!attempts.isEmpty()) {
            long[] stampsMs = Arrays.copyOf(attemptStampsMs, attempts.size());
            keep.accept(new Salvage.Lot(
                    new RescuedAttempts(AttemptRows.pack(attempts), stampsMs, committed), notBeforeMs, isSure));
        }
        if (!verdicts.isEmpty()) {
            keep.accept(new Salvage.Lot(new RescuedVerdicts(List.copyOf(verdicts), committed), 0, isSure));
        }
        attempts.clear();
        verdicts.clear();
        verdictBytes = 0;
        progress.reach(attemptsEnd, verdictsEnd);
    }

    private boolean isInNextArchive(ArchivedSegment segment) {
        ArchivedSegment other = nextSegmentAt(segment.firstPosition());
        return other != null
                && other.firstPosition() == segment.firstPosition()
                && other.files().equals(segment.files());
    }

    private boolean isInNextArchive(long position, Object row) {
        if (position < hashesFrom || position >= hashesFrom + hashes.length) {
            ArchivedSegment holder = nextSegmentAt(position);
            if (holder == null) {
                return false;
            }
            // A search that goes on from here needs no earlier file of the next archive.
            flush();
            hashesFrom = holder.firstPosition();
            hashes = new int[Math.toIntExact(holder.endPosition() - hashesFrom)];
            scan(Objects.requireNonNull(next), holder, (at, _, other) -> hashes[(int) (at - hashesFrom)] = hash(other));
        }
        return hashes[(int) (position - hashesFrom)] == hash(row);
    }

    /** It reads a few days' parts, however many there are. */
    private @Nullable ArchivedSegment nextSegmentAt(long position) {
        List<ArchivedSegment> listed = nextArchive.listed();
        List<ArchiveState.Day> days =
                listed.isEmpty() || position < listed.getFirst().firstPosition() ? nextArchive.days() : List.of();
        while (!days.isEmpty()) {
            int middle = days.size() / 2;
            List<ArchiveState.Day> before = days.subList(0, middle);
            List<ArchiveState.Day> after = days.subList(middle + 1, days.size());
            List<ArchivedSegment> segments =
                    nextDays.computeIfAbsent(days.get(middle), day -> note(read(Objects.requireNonNull(next), day)));
            if (segments.isEmpty()) {
                days = Stream.concat(before.stream(), after.stream()).toList();
            } else if (position < segments.getFirst().firstPosition()) {
                days = before;
            } else {
                days = position < segments.getLast().endPosition() ? List.of() : after;
            }
        }
        Map.Entry<Long, ArchivedSegment> holder = nextSegments.floorEntry(position);
        return holder == null || position >= holder.getValue().endPosition() ? null : holder.getValue();
    }

    private List<ArchivedSegment> note(List<ArchivedSegment> segments) {
        segments.forEach(segment -> nextSegments.put(segment.firstPosition(), segment));
        return segments;
    }

    /** Never zero. */
    private static int hash(Object row) {
        return row.hashCode() | 1;
    }

    private interface Rows {
        void accept(long position, long stampMs, Object attemptOrVerdict);
    }

    private void scan(Salvage.State state, ArchivedSegment segment, Rows rows) {
        try {
            // The archive's reader would take any failure of the store for damage.
            segment.files().forEach(file -> state.files().read(file.ref().name(), 0, new byte[1], 0, 1));
            format.open(state.files(), segment).scan(new RawSegment.Visitor() {
                @Override
                public void attempt(long position, long stampMs, AttemptRows row) {
                    if (isValid(row, stampMs)) {
                        rows.accept(position, stampMs, row.toAttempt());
                    }
                }

                @Override
                public void verdict(long position, long stampMs, Verdict verdict) {
                    rows.accept(position, stampMs, verdict);
                }
            });
        } catch (DamagedFileException e) {
            passOver(e);
        }
    }

    /** What was rejected must not count at a later stamp. */
    private static boolean isValid(AttemptRows row, long stampMs) {
        return ClickRules.validity(row.eventTimeMs(), stampMs) == ItemStatus.ACCEPTED;
    }

    /** Without the days that both archives have. */
    private List<ArchivedSegment> segments(Salvage.State state, ArchiveState archive, ArchiveState other) {
        Set<ArchiveState.Day> shared = Set.copyOf(other.days());
        return Stream.concat(
                        archive.days().stream()
                                .filter(day -> !shared.contains(day))
                                .flatMap(day -> read(state, day).stream()),
                        archive.listed().stream())
                .toList();
    }

    private List<ArchivedSegment> read(Salvage.State state, ArchiveState.Day day) {
        try {
            return day.read(state.files());
        } catch (DamagedFileException | FormatException e) {
            passOver(e);
            return List.of();
        }
    }

    private ArchiveState archiveOf(Salvage.State state) {
        try {
            return SavedShard.decode(state.checkpoint().state()).archive();
        } catch (FormatException e) {
            passOver(e);
            return ArchiveState.EMPTY;
        }
    }

    /** Damage is often why the state is being replaced. */
    private void passOver(RuntimeException damage) {
        metDamage = true;
        LOG.warn("cannot compare a part of the archive with another replica's: {}", damage.getMessage());
    }
}
