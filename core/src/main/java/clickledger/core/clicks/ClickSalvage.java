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

    /** The next archive's segments that this replica's lacks, by first position. */
    private final TreeMap<Long, ArchivedSegment> nextSegments = new TreeMap<>();

    /** A hash of each row of one of those, from {@link #hashesFrom} on. */
    private int[] hashes = new int[0];

    private int verdictBytes;
    private long hashesFrom;
    private boolean committed;

    /** Rows may then seem to be lacking that are not. */
    private boolean metDamage;

    private ClickSalvage(ArchiveFormat format, Salvage.@Nullable State next, Consumer<Salvage.Lot> keep) {
        this.format = format;
        this.next = next;
        this.keep = keep;
        nextArchive = next == null ? ArchiveState.EMPTY : archiveOf(next);
    }

    static Salvage of(ArchiveFormat format) {
        return (own, entries, next, keep) -> new ClickSalvage(format, next, keep).run(own, entries);
    }

    private void run(Salvage.@Nullable State own, Iterator<byte[]> entries) {
        ArchiveState ownArchive = own == null ? ArchiveState.EMPTY : archiveOf(own);
        if (next != null) {
            segments(next, nextArchive, ownArchive)
                    .forEach(segment -> nextSegments.put(segment.firstPosition(), segment));
        }
        committed = true;
        if (own != null) {
            for (ArchivedSegment segment : segments(own, ownArchive, nextArchive)) {
                ArchivedSegment other = nextSegments.get(segment.firstPosition());
                if (other == null || !other.files().equals(segment.files())) {
                    scan(own, segment, this::add);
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
        if (isInNextArchive(position, row)) {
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
    }

    private boolean isInNextArchive(long position, Object row) {
        if (position < hashesFrom || position >= hashesFrom + hashes.length) {
            Map.Entry<Long, ArchivedSegment> holder = nextSegments.floorEntry(position);
            if (holder == null || position >= holder.getValue().endPosition()) {
                return false;
            }
            hashesFrom = holder.getKey();
            hashes = new int[Math.toIntExact(holder.getValue().endPosition() - hashesFrom)];
            scan(
                    Objects.requireNonNull(next),
                    holder.getValue(),
                    (at, _, other) -> hashes[(int) (at - hashesFrom)] = hash(other));
        }
        return hashes[(int) (position - hashesFrom)] == hash(row);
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
