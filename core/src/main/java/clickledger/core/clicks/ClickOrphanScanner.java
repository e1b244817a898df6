package clickledger.core.clicks;

import clickledger.core.clicks.archive.ArchiveFormat;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.resend.RescuedAttempts;
import clickledger.core.clicks.resend.RescuedVerdicts;
import clickledger.core.explain.Search;
import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the attempts and verdicts in what a click replica has dropped. */
record ClickOrphanScanner(ArchiveFormat format) implements OrphanScanner {
    @Override
    public Optional<Span> decode(byte[] record) {
        return Optional.ofNullable(
                switch (ClickEntry.decode(record)) {
                    case ClickEntry entry ->
                        new Scanned(
                                visitor -> scan(entry, visitor),
                                false,
                                entry.writes().findings().inFlight());
                    case ArchivedSegment segment -> new Archived(format, segment);
                    default -> null;
                });
    }

    @Override
    public Optional<Span> unlisted(String name, byte[] content) {
        return Optional.of(new Scanned(visitor -> format.scan(name, content, visitor), true, 0));
    }

    @Override
    public List<Function<FileStore, List<byte[]>>> archive(Checkpoint dropped, @Nullable Checkpoint next) {
        SavedShard saved = SavedShard.decode(dropped.state());
        ArchiveState own = saved.archive();
        // An inherited row is its storer's to keep.
        long firstPosition = saved.ownership() == null ? 0 : saved.ownership().firstPosition();
        ArchiveState other = next == null
                ? ArchiveState.EMPTY
                : SavedShard.decode(next.state()).archive();
        Set<ArchiveState.Day> sharedDays = Set.copyOf(other.days());
        Set<ArchivedSegment> shared = Set.copyOf(other.listed());
        List<Function<FileStore, List<byte[]>>> groups = new ArrayList<>();
        for (ArchiveState.Day day : own.days()) {
            if (!sharedDays.contains(day)) {
                groups.add(files -> encode(day.read(files), shared, firstPosition));
            }
        }
        groups.add(_ -> encode(own.listed(), shared, firstPosition));
        return groups;
    }

    private static List<byte[]> encode(
            List<ArchivedSegment> segments, Set<ArchivedSegment> except, long firstPosition) {
        return segments.stream()
                .filter(segment -> segment.firstPosition() >= firstPosition && !except.contains(segment))
                .map(Wire::encode)
                .toList();
    }

    private static void scan(ClickEntry entry, RawSegment.Visitor visitor) {
        Writes writes = entry.writes();
        long position = writes.findings().position();
        long stampMs = Math.max(writes.stampMs(), writes.findings().stampMs());
        for (AttemptRows row = entry.attempts(); row.next(); ) {
            visitor.attempt(position++, stampMs, row);
        }
        for (Writes.VerdictGroup group : writes.verdicts()) {
            if (!group.isStale(stampMs)) {
                for (FraudVerdict verdict : group.verdicts()) {
                    visitor.verdict(position++, stampMs, verdict);
                }
            }
        }
    }

    /** Rows that nothing describes, so the last of them stands for all. */
    private static final class Scanned implements Span, RawSegment.Visitor {
        private final Consumer<RawSegment.Visitor> source;
        private final boolean isCommitted;
        private final int inFlight;
        private long rows;
        private long first = Long.MAX_VALUE;
        private long end;
        private long lastMark;
        private List<String> lastVerdictId = List.of();

        Scanned(Consumer<RawSegment.Visitor> source, boolean isCommitted, int inFlight) {
            this.inFlight = inFlight;
            this.source = source;
            this.isCommitted = isCommitted;
            source.accept(this);
        }

        @Override
        public void attempt(long position, long stampMs, AttemptRows row) {
            note(position, RowSearch.mark(stampMs, row.toAttempt().clickId()), List.of());
        }

        @Override
        public void verdict(long position, long stampMs, FraudVerdict verdict) {
            note(position, RowSearch.mark(stampMs, verdict.clickId()), List.of(verdict.verdictId()));
        }

        private void note(long position, long mark, List<String> verdictId) {
            rows++;
            first = Math.min(first, position);
            if (position >= end) {
                end = position + 1;
                lastMark = mark;
                lastVerdictId = verdictId;
            }
        }

        @Override
        public long rows() {
            return rows;
        }

        @Override
        public long firstPosition() {
            return first;
        }

        @Override
        public boolean isCommitted() {
            return isCommitted;
        }

        @Override
        public int unprovenBefore() {
            return inFlight;
        }

        @Override
        public CompletableFuture<Presence> findIn(Leader leader) {
            return leader.ask(new Search.ReadMarks(List.of(end))).thenCompose(found -> {
                long mark = found.marks().getFirst();
                if (!RowSearch.agree(mark, lastMark)) {
                    return CompletableFuture.completedFuture(
                            mark == RowSearch.NO_MARK ? Presence.FORGOTTEN : Presence.OTHER);
                }
                // A mark doesn't tell a click from its void.
                return leader.ask(new Search.SelectVerdicts(null, end - 1, end, 1))
                        .thenApply(there -> there.verdicts().stream()
                                .map(row -> row.verdict().verdictId())
                                .toList())
                        .thenApply(ids -> ids.equals(lastVerdictId) ? Presence.SAME_END : Presence.OTHER);
            });
        }

        @Override
        public List<Request<?>> requests(FileStore files, boolean committed) {
            Batches batches = new Batches(committed);
            source.accept(batches);
            return batches.finish();
        }
    }

    private record Archived(ArchiveFormat format, ArchivedSegment segment) implements Span {
        @Override
        public long rows() {
            return segment.endPosition() - segment.firstPosition();
        }

        @Override
        public long firstPosition() {
            return segment.firstPosition();
        }

        @Override
        public boolean isCommitted() {
            return true;
        }

        @Override
        public CompletableFuture<Presence> findIn(Leader leader) {
            // The manifest is read behind no barrier, and a new leader may have yet to apply the listing.
            return leader.ask(new Search.ReadMarks(List.of()))
                    .thenCompose(_ -> leader.ask(
                            new ReadManifest(segment.firstStampMs(), segment.lastStampMs() + 1, segment.number())))
                    .thenApply(manifest -> manifest.segments().stream().anyMatch(this::hasSameRows)
                            ? Presence.SAME_ROWS
                            : Presence.OTHER);
        }

        /** A file that was lost everywhere is written again, perhaps with other bytes. */
        private boolean hasSameRows(ArchivedSegment other) {
            return other.firstPosition() == segment.firstPosition()
                    && (other.files().equals(segment.files())
                            || (segment.digest() != null && segment.digest().equals(other.digest())));
        }

        @Override
        public List<String> files() {
            return segment.files().stream().map(file -> file.ref().name()).toList();
        }

        @Override
        public List<Request<?>> requests(FileStore files, boolean committed) {
            Batches batches = new Batches(committed);
            format.open(files, segment).scan(batches);
            return batches.finish();
        }
    }

    /** Packs rows into requests that are well within an entry's bytes. */
    private static final class Batches implements RawSegment.Visitor {
        private static final int MAX_ROWS = 4000;
        private static final int MAX_VERDICT_BYTES = 4 << 20;

        private final boolean committed;
        private final List<Request<?>> requests = new ArrayList<>();
        private final List<Attempt> attempts = new ArrayList<>();
        private final long[] stampsMs = new long[MAX_ROWS];
        private final List<RescuedVerdicts.Row> verdicts = new ArrayList<>();
        private int verdictBytes;

        Batches(boolean committed) {
            this.committed = committed;
        }

        /** What was rejected must not count at a later stamp. */
        @Override
        public void attempt(long position, long stampMs, AttemptRows row) {
            if (ClickRules.validity(row.eventTimeMs(), row.backfill() != null, stampMs) == ItemStatus.ACCEPTED) {
                stampsMs[attempts.size()] = stampMs;
                attempts.add(row.toAttempt());
                endIfFull();
            }
        }

        @Override
        public void verdict(long position, long stampMs, FraudVerdict verdict) {
            verdicts.add(new RescuedVerdicts.Row(verdict, stampMs));
            verdictBytes += Wire.pack(verdict).length;
            endIfFull();
        }

        List<Request<?>> finish() {
            endBatch();
            return requests;
        }

        private void endIfFull() {
            if (attempts.size() + verdicts.size() == MAX_ROWS || verdictBytes >= MAX_VERDICT_BYTES) {
                endBatch();
            }
        }

        private void endBatch() {
            if (!attempts.isEmpty()) {
                requests.add(RescuedAttempts.of(attempts, Arrays.copyOf(stampsMs, attempts.size()), committed));
            }
            if (!verdicts.isEmpty()) {
                requests.add(new RescuedVerdicts(List.copyOf(verdicts), committed));
            }
            attempts.clear();
            verdicts.clear();
            verdictBytes = 0;
        }
    }
}
