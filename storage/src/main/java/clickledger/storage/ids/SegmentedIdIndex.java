package clickledger.storage.ids;

import clickledger.core.clicks.ClickRules;
import clickledger.core.ids.ArchivedRows;
import clickledger.core.ids.Decision;
import clickledger.core.ids.IdCheckpoint;
import clickledger.core.ids.IdHistory;
import clickledger.core.ids.IdIndex;
import clickledger.core.ids.KnownClick;
import clickledger.core.ids.RawSegment;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.ClickIds;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.Verdict;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * The id index: immutable {@link Segments segments}, and one {@link FingerprintTable} that tells which of them to ask.
 * The table may only say "certainly new"; every other answer comes from comparing the id with a stored row.
 */
public final class SegmentedIdIndex implements IdIndex {
    /** The largest log entry fits on top of this many rows within {@link SegmentBuffer#MAX_ROWS}. */
    private static final int MAX_SEGMENT_ROWS = 1 << 22;

    private static final int MAX_SEGMENT_BYTES = 48 << 20;

    /** Up to this size the table grows in large steps, and may be three quarters empty. */
    static final long ROOMY_TABLE_BYTES = 256 << 20;

    /** How an index is set up. Tests vary what users can't. */
    record Settings(int segmentRows, long memoryBudgetBytes, IdHash hash, int maxPartLines, long roomyTableBytes) {}

    private final int segmentRows;
    private final IdHash hash;
    private final ArchivedRows archive;
    private final Segments segments;
    private final FingerprintTable table;
    private final long[] hashes = new long[AttemptColumns.CAPACITY];
    private final LongArrayList candidates = new LongArrayList();

    /** How many segments back {@link #findInRolled} last found an id. */
    private int foundSegmentsBack;

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    SegmentedIdIndex(Settings settings, FileStore files, ArchivedRows archive, byte @Nullable [] state) {
        this(settings, files, archive, state == null ? IndexState.EMPTY : IndexState.decode(state, files, archive));
    }

    SegmentedIdIndex(Settings settings, FileStore files, ArchivedRows archive, IndexState state) {
        this.archive = archive;
        segmentRows = Math.min(settings.segmentRows(), MAX_SEGMENT_ROWS);
        hash = settings.hash();
        long bufferBudgetBytes = settings.memoryBudgetBytes() / 8;
        segments = new Segments(files, archive, state, bufferBudgetBytes);
        table = new FingerprintTable(
                segments,
                files,
                settings.memoryBudgetBytes() - bufferBudgetBytes,
                settings.maxPartLines(),
                settings.roomyTableBytes());
    }

    /**
     * Opens indexes that each keep to a memory budget.
     *
     * @param memoryBudgetBytes for each index's table and its written segments; at 4.5 bytes an id in the horizon it
     *     runs at full speed. The open and unwritten segments, and half a byte an id, are needed whatever the budget
     */
    public static Factory factory(long memoryBudgetBytes) {
        return new BudgetedFactory(memoryBudgetBytes);
    }

    private record BudgetedFactory(long memoryBudgetBytes) implements Factory {
        @Override
        public IdIndex open(ClusterSpec spec, FileStore files, ArchivedRows archive, byte @Nullable [] state) {
            return new SegmentedIdIndex(settings(spec), files, archive, state);
        }

        @Override
        public void restore(ClusterSpec spec, FileStore files, ArchivedRows archive, byte[] state, List<FileRef> lost) {
            new IndexRestorer(settings(spec), files, archive, state, lost).restore();
        }

        private Settings settings(ClusterSpec spec) {
            return new Settings(
                    spec.segmentRows(),
                    memoryBudgetBytes,
                    new IdHash(spec.hashKey()),
                    FingerprintTable.DEFAULT_MAX_PART_LINES,
                    Math.min(ROOMY_TABLE_BYTES, memoryBudgetBytes / 2));
        }
    }

    @Override
    public long nextPosition() {
        return segments.open().nextPosition();
    }

    @Override
    public void appendAttempts(AttemptColumns rows, long stampMs, Judge judge) {
        for (int row = 0; row < rows.size(); row++) {
            hashes[row] = hash.of(rows.array(), rows.start(row));
        }
        segments.open().prepare(rows);
        touched = table.touch(hashes, rows.size()) + segments.open().touch(hashes, rows.size());
        for (int row = 0; row < rows.size(); row++) {
            append(rows, row, stampMs, judge);
        }
        table.upkeep();
    }

    @Override
    public void appendVerdict(Verdict verdict, long stampMs) {
        segments.open().appendVerdict(verdict, stampMs);
    }

    @Override
    public @Nullable KnownClick find(String clickId, long stampMs) {
        byte[] id = ClickIds.pack(clickId);
        long idHash = hash.of(id, 0);
        SegmentBuffer open = segments.open();
        KnownClick inOpen = open.clickAt(open.slotOf(idHash, id, 0));
        return withinHorizon(inOpen != null ? inOpen : findInRolled(idHash, id, 0), stampMs);
    }

    @Override
    public int openRows() {
        return segments.open().rows();
    }

    @Override
    public boolean openIsFull() {
        return openRows() >= segmentRows || segments.open().sizeBytes() >= MAX_SEGMENT_BYTES;
    }

    @Override
    public RawSegment roll() {
        if (openRows() == 0) {
            throw new IllegalStateException("an empty segment can't be rolled");
        }
        return segments.roll();
    }

    @Override
    public RawSegment segment(long number) {
        return segments.get(number);
    }

    @Override
    public void expire(long stampMs) {
        segments.expire(stampMs);
        table.upkeep();
    }

    @Override
    public Callable<IdCheckpoint> checkpoint() {
        if (openRows() > 0) {
            throw new IllegalStateException("the open segment must be rolled before a checkpoint");
        }
        return state()::write;
    }

    @Override
    public void checkpointSaved(IdCheckpoint checkpoint) {
        segments.saved(IndexState.firstKeptOf(checkpoint.state()));
    }

    @Override
    public IdHistory history() {
        return new SegmentHistory(hash, archive, segments.rolled(), segments.open());
    }

    @Override
    public long memoryBytes() {
        return table.memoryBytes() + segments.memoryBytes();
    }

    @Override
    public void close() {
        table.close();
    }

    IndexState state() {
        return segments.state();
    }

    long tableBytes() {
        return table.memoryBytes();
    }

    private void append(AttemptColumns rows, int row, long stampMs, Judge judge) {
        SegmentBuffer open = segments.open();
        long idHash = hashes[row];
        int slot = open.slotOf(idHash, rows.array(), rows.start(row));
        KnownClick inOpen = open.clickAt(slot);
        KnownClick known =
                withinHorizon(inOpen != null ? inOpen : findInRolled(idHash, rows.array(), rows.start(row)), stampMs);
        Decision decision = judge.decide(row, known);
        if (decision == Decision.INVALID) {
            open.appendAttempt(rows, row, idHash, slot, stampMs, decision, null, 0);
            return;
        }
        if ((decision == Decision.DUPLICATE) != (known != null)) {
            throw new IllegalStateException("an attempt was judged " + decision + " although its click is " + known);
        }
        int segmentsBack = known != null && inOpen == null ? foundSegmentsBack : 0;
        open.appendAttempt(rows, row, idHash, slot, stampMs, decision, known, segmentsBack);
        if (inOpen == null) {
            table.add(idHash, segmentsBack);
        }
    }

    private @Nullable KnownClick findInRolled(long idHash, byte[] id, int idOffset) {
        table.search(idHash, candidates);
        return candidates.isEmpty() ? null : askCandidates(idHash, id, idOffset);
    }

    /** Asks the newest first, since only the id's latest valid attempt counts. */
    private @Nullable KnownClick askCandidates(long idHash, byte[] id, int idOffset) {
        candidates.unstableSort(null);
        long asked = -1;
        for (int i = candidates.size() - 1; i >= 0 && candidates.getLong(i) >= segments.firstLive(); i--) {
            if (candidates.getLong(i) != asked) {
                asked = candidates.getLong(i);
                KnownClick click = clickIn(segments.get(asked), idHash, id, idOffset);
                if (click != null) {
                    foundSegmentsBack = (int) (segments.open().number() - asked);
                    return click;
                }
            }
        }
        return null;
    }

    private @Nullable KnownClick clickIn(Segment segment, long idHash, byte[] id, int idOffset) {
        SegmentBuffer inMemory = segment.buffer();
        if (inMemory != null) {
            return inMemory.clickAt(inMemory.slotOf(idHash, id, idOffset));
        }
        int row = segment.latestRow(idHash, id, idOffset);
        if (row == Segment.NO_ROW) {
            return null;
        }
        KnownClick click = segments.clickOf(segment.info().number(), idHash, ClickIds.unpack(id, idOffset));
        return (click == null ? KnownClick.FORGOTTEN : click).repeatedAt(segment.stampAt(row));
    }

    private static @Nullable KnownClick withinHorizon(@Nullable KnownClick click, long stampMs) {
        return click != null && stampMs - click.lastAttemptMs() <= ClickRules.HORIZON_MS ? click : null;
    }
}
