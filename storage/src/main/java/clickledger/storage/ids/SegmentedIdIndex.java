package clickledger.storage.ids;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.DecidedSegment;
import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.IdTable;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.StateDigest;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The id index: immutable {@link Segments segments}, and one {@link FingerprintTable} that tells which of them to ask.
 * The table may only say "certainly new"; every other answer comes from comparing the id with a stored row.
 */
public final class SegmentedIdIndex implements IdIndex {
    /** The largest log entry fits on top of this many rows within {@link SegmentBuffer#MAX_ROWS}. */
    private static final int MAX_SEGMENT_ROWS = 1 << 22;

    private static final int MAX_SEGMENT_BYTES = 64 << 20;

    /** A row's offset, its mark and its place in the table of ids. */
    private static final int ROW_OVERHEAD_BYTES = 20;

    /** Each rolled segment that the table hasn't taken in costs every lookup a probe. */
    private static final int MAX_UNTABLED = 4;

    /** How an index is set up. Tests vary what users can't. */
    record Settings(
            int segmentRows,
            LongSupplier tableBudgetBytes,
            LongSupplier bufferBudgetBytes,
            IdHash hash,
            TableShape shape) {
        Settings(int segmentRows, long tableBudgetBytes, long bufferBudgetBytes, IdHash hash, int maxPartLines) {
            this(
                    segmentRows,
                    () -> tableBudgetBytes,
                    () -> bufferBudgetBytes,
                    hash,
                    new TableShape(maxPartLines, 2, 2));
        }
    }

    private final int segmentRows;
    private final LongSupplier bufferBudgetBytes;
    private final IdHash hash;
    private final ArchivedRows archive;
    private final Segments segments;
    private final FingerprintTable table;
    private final BusyLocators busyLocators;
    private final IdFinder finder;
    private final EntryLookup lookup;
    private final IdMaps maps;
    private final AttemptColumns rows = new AttemptColumns();

    /** No backfilled attempt has a later stamp. */
    private long lastBackfillMs;

    SegmentedIdIndex(Settings settings, FileStore files, ArchivedRows archive, byte @Nullable [] state) {
        this(settings, files, archive, state == null ? IndexState.EMPTY : IndexState.decode(state, files, archive));
    }

    SegmentedIdIndex(Settings settings, FileStore files, ArchivedRows archive, IndexState state) {
        this(settings, files, archive, state, null);
    }

    /** @param warmed a table of just that state's live segments */
    SegmentedIdIndex(
            Settings settings,
            FileStore files,
            ArchivedRows archive,
            IndexState state,
            @Nullable FingerprintTable warmed) {
        this.archive = archive;
        segmentRows = Math.min(settings.segmentRows(), MAX_SEGMENT_ROWS);
        bufferBudgetBytes = settings.bufferBudgetBytes();
        hash = settings.hash();
        segments = new Segments(files, archive, state, settings.bufferBudgetBytes());
        boolean hasStripes = settings.shape().hasStripes(segments.live().ids());
        segments.deleteOrphans(
                state,
                name -> (warmed != null && name.endsWith(Formats.SPILL_SUFFIX))
                        || (hasStripes && name.endsWith(FileStore.CACHE_SUFFIX)));
        table = warmed != null
                ? warmed
                : new FingerprintTable(segments.live(), files, settings.tableBudgetBytes(), settings.shape());
        busyLocators = new BusyLocators(() -> bufferBudgetBytes.getAsLong() / 4);
        finder = new IdFinder(segments, table, busyLocators);
        lookup = new EntryLookup(hash, segments, finder);
        maps = new IdMaps(files, settings.shape());
        lastBackfillMs = state.segments().stream()
                .map(Segment::info)
                .filter(info -> info.backfilled() != null)
                .mapToLong(SegmentInfo::lastStampMs)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /**
     * Opens indexes that each keep to a memory budget. They follow a change of it by their next checkpoint.
     *
     * @param tableBudgetBytes for each index's table, off the heap; at 4.5 bytes an id in the horizon it runs at full
     *     speed. Half a byte an id is needed whatever the budget
     * @param bufferBudgetBytes for its segments, on the heap. One is full at a quarter of it, since three more may be unwritten
     */
    public static Factory factory(LongSupplier tableBudgetBytes, LongSupplier bufferBudgetBytes, TableShape shape) {
        return new BudgetedFactory(tableBudgetBytes, bufferBudgetBytes, shape);
    }

    public static Factory factory(long tableBudgetBytes, long bufferBudgetBytes) {
        return factory(() -> tableBudgetBytes, () -> bufferBudgetBytes, TableShape.forCores(1));
    }

    private record BudgetedFactory(LongSupplier tableBudgetBytes, LongSupplier bufferBudgetBytes, TableShape shape)
            implements Factory {
        @Override
        public IdIndex open(ClusterSpec spec, FileStore files, ArchivedRows archive, byte @Nullable [] state) {
            return new SegmentedIdIndex(settings(spec), files, archive, state);
        }

        @Override
        public Warming warm(ClusterSpec spec, FileStore files) {
            return new WarmTable(settings(spec), files);
        }

        @Override
        public List<StateDigest> digests(byte[] state) {
            return IndexState.digests(state);
        }

        @Override
        public List<FileRef> files(byte[] state) {
            return IndexState.files(state);
        }

        @Override
        public List<FileRef> filesBefore(byte[] state, long stampMs) {
            return IndexState.filesBefore(state, stampMs);
        }

        @Override
        public long nextPosition(byte[] state) {
            return IndexState.nextPositionOf(state);
        }

        @Override
        public byte[] stateBefore(long segment, long position) {
            return new IndexState(new IndexState.Borders(segment, segment), position, List.of())
                    .write()
                    .state();
        }

        @Override
        public Restored restore(
                ClusterSpec spec,
                FileStore files,
                ArchivedRows archive,
                byte[] state,
                List<FileRef> lost,
                long uncheckedFromMs) {
            return new IndexRestorer(settings(spec), files, archive, state, lost, uncheckedFromMs).restore();
        }

        private Settings settings(ClusterSpec spec) {
            return new Settings(
                    spec.segmentRows(), tableBudgetBytes, bufferBudgetBytes, new IdHash(spec.hashKey()), shape);
        }
    }

    @Override
    public IdTable table() {
        return table;
    }

    @Override
    public long nextPosition() {
        return segments.open().nextPosition();
    }

    @Override
    public long openSegment() {
        return segments.open().number();
    }

    @Override
    public Lookup lookUp(AttemptRows attempts, long stampMs) {
        return lookUp(attempts, attempts.sizeBytes() == 0 ? List.of() : List.of(probe(attempts.again())), stampMs);
    }

    @Override
    public Lookup lookUp(AttemptRows attempts, List<Probe> probes, long stampMs, List<Unstored> ahead) {
        boolean hasBackfill = lastBackfillMs >= stampMs - ClickRules.HORIZON_MS;
        for (Probe probe : probes) {
            hasBackfill |= ((IdProbe) probe).backfill != null;
        }
        EntryLookup byStamps = lookup.of(attempts, probes, stampMs, ahead);
        return hasBackfill
                ? byStamps.correctBy(new BackfillRepeats(segments, segmentHistory(), stampMs), probes)
                : byStamps;
    }

    @Override
    public Unstored unstored(AttemptRows attempts, int verdicts, long stampMs, Repeats repeats) {
        return new UnstoredEntry(hash, attempts, verdicts, stampMs, repeats);
    }

    @Override
    public Probe probe(AttemptRows attempts) {
        IdProbe probe = IdProbe.of(attempts, hash);
        finder.advance(probe);
        if (!probe.backfilled.isEmpty()) {
            probe.backfill = new BackfillProbe(attempts, history());
        }
        return probe;
    }

    @Override
    public void finish(Probe probe) {
        finder.finish((IdProbe) probe);
    }

    @Override
    public void appendAttempts(
            AttemptRows attempts, long stampMs, Repeats repeats, BiConsumer<AttemptColumns, int[]> parsed) {
        SegmentBuffer open = segments.open();
        LoggedRepeats logged = new LoggedRepeats(repeats, open, segments.firstLive(), stampMs);
        int shift = open.appendBlocks(attempts);
        while (rows.fill(attempts)) {
            open.appendAttempts(rows, shift, hash, stampMs);
            // The listener may ask the history about these very rows.
            if (rows.hasBackfilled()) {
                lastBackfillMs = stampMs;
            }
            parsed.accept(rows, logged.markDuplicates(rows.size()));
        }
        logged.finish();
    }

    @Override
    public ClickReads readAhead(List<String> clickIds) {
        long[] hashes = new long[clickIds.size()];
        Arrays.setAll(hashes, place -> hash.of(ClickIds.pack(clickIds.get(place)), 0));
        return finder.readAhead(clickIds, hashes);
    }

    @Override
    public void appendVerdict(FraudVerdict verdict, long stampMs) {
        segments.open().appendVerdict(verdict, stampMs);
    }

    @Override
    public @Nullable KnownClick find(String clickId, long stampMs) {
        return lookUp(new AttemptRows(new byte[0]), stampMs).clickOf(clickId, null);
    }

    @Override
    public int openRows() {
        return segments.open().rows();
    }

    @Override
    public boolean openIsFullWith(int moreRows, int moreBytes, double byteShare) {
        long rows = (long) openRows() + moreRows;
        long bytes = (long) segments.open().sizeBytes() + moreBytes;
        return rows >= segmentRows
                || bytes >= byteShare * MAX_SEGMENT_BYTES
                || bytes + rows * ROW_OVERHEAD_BYTES >= byteShare * segmentMemoryBytes();
    }

    private long segmentMemoryBytes() {
        return Math.max(Segments.MIN_BUDGET_BYTES, bufferBudgetBytes.getAsLong()) / (Segments.MAX_UNWRITTEN + 1);
    }

    /** The entry that fills a segment takes it past its share by a quarter at most. */
    @Override
    public int maxJoinedBytes() {
        return (int) Math.min(MAX_JOINED_BYTES, segmentMemoryBytes() / 4);
    }

    @Override
    public RawSegment roll() {
        if (openRows() == 0) {
            throw new IllegalStateException("an empty segment can't be rolled");
        }
        RawSegment rolled = segments.roll();

        if (openSegment() - table.end() > MAX_UNTABLED) {
            table.update(segments.live());
        }
        return rolled;
    }

    @Override
    public @Nullable Runnable prepareRoll() {
        return segments.prepareRoll();
    }

    @Override
    public RawSegment segment(long number) {
        return segments.get(number);
    }

    @Override
    public void expire(long stampMs) {
        segments.expire(stampMs);
        maps.expire(stampMs);
        busyLocators.advanceTo(stampMs);
    }

    @Override
    public Supplier<IdCheckpoint> checkpoint() {
        if (openRows() > 0) {
            throw new IllegalStateException("the open segment must be rolled before a checkpoint");
        }
        IndexState state = segments.state();
        LiveSegments live = segments.live();
        return () -> {
            IdCheckpoint written = state.write();
            table.update(live);
            return written;
        };
    }

    @Override
    public void checkpointSaved(IdCheckpoint checkpoint) {
        segments.saved(IndexState.firstKeptOf(checkpoint.state()), checkpoint.files());
    }

    @Override
    public IdHistory history() {
        return segmentHistory();
    }

    private SegmentHistory segmentHistory() {
        return new SegmentHistory(hash, archive, segments.rolled(), segments.open(), lastBackfillMs, maps);
    }

    @Override
    public List<DecidedSegment> segments(long fromMs, long toMs) {
        return segments.rolled().stream()
                .filter(segment ->
                        segment.info().lastStampMs() >= fromMs && segment.info().firstStampMs() < toMs)
                .map(DecidedSegment.class::cast)
                .toList();
    }

    @Override
    public long memoryBytes() {
        return table.memoryBytes() + segments.memoryBytes();
    }

    @Override
    public void close() {
        table.close();
        maps.close();
    }

    long tableBytes() {
        return table.memoryBytes();
    }
}
