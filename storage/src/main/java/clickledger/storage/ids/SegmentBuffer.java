package clickledger.storage.ids;

import static java.util.Objects.requireNonNull;

import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.VerdictRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A segment in memory: the open one, or one that was rolled recently. Once it is rolled its rows never change.
 *
 * <p>Appending copies the log's bytes and notes each row's hash, all in sequence. The table of its ids is made only when
 * somebody asks for one, which a follower never does.
 */
final class SegmentBuffer {
    /** Row numbers share a long with a hash. */
    static final int MAX_ROWS = (1 << IdHash.SPARE_BITS) - 2;

    /** A smaller segment is made sooner than another thread is woken. */
    private static final int MIN_PREPARED_ROWS = 1 << 14;

    private final long number;
    private final long firstPosition;
    private final ByteWriter bytes;
    private int[] offsets;
    private long[] marks;
    private int rows;
    private int verdicts;
    private SegmentInfo.@Nullable Backfilled backfilled;
    private final BlockIndex blocks = new BlockIndex();

    /** By how much the attempts are smaller than their {@link AttemptRows#plainBytes}. */
    private int savedBytes;

    // The runs of rows that share a stamp.
    private final IntArrayList runFirstRows = new IntArrayList();
    private final LongArrayList runStampsMs = new LongArrayList();

    // Each duplicate's row, rising, with its previous attempt as in Repeats, and its origin.
    private final IntArrayList duplicateRows = new IntArrayList();
    private final IntArrayList previous = new IntArrayList();
    private final IntArrayList origins = new IntArrayList();

    private @Nullable LatestRows latest;
    private @Nullable LatestRows unusedTable;
    private int newIds;

    /** Whether it has more rows than were expected, so that its room says nothing of when it rolls. */
    private boolean hasGrown;

    private @Nullable AtomicReference<SegmentRoom> nextRoom;

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    SegmentBuffer(long number, long firstPosition) {
        this(number, firstPosition, SegmentRoom.of(0, 0, false));
    }

    private SegmentBuffer(long number, long firstPosition, SegmentRoom room) {
        this.number = number;
        this.firstPosition = firstPosition;
        bytes = room.bytes();
        offsets = room.offsets();
        marks = room.marks();
        unusedTable = room.table();
    }

    /** The empty segment after this one, with room for as much again. */
    SegmentBuffer next() {
        SegmentRoom room = nextRoom == null ? null : nextRoom.get();
        nextRoom = null;
        unusedTable = null;
        if (room == null || !room.suits(rows, bytes.size())) {
            room = SegmentRoom.of(rows + rows / 8, bytes.size() + bytes.size() / 8, false);
        }
        return new SegmentBuffer(number + 1, nextPosition(), room);
    }

    boolean needsNextSoon() {
        return nextRoom == null && marks.length >= MIN_PREPARED_ROWS && !hasGrown && rows >= marks.length / 3 * 2;
    }

    /** See {@link clickledger.core.clicks.ids.IdIndex#prepareRoll}. */
    Runnable prepareNext() {
        int rowRoom = marks.length;
        int byteRoom = (int) ((long) bytes.size() * rowRoom / rows);
        boolean withTable = isIndexed();
        AtomicReference<SegmentRoom> made = new AtomicReference<>();
        nextRoom = made;
        return () -> made.set(SegmentRoom.of(rowRoom, byteRoom, withTable));
    }

    /** Copies an entry's attempts, which must then all be appended, and tells how far they have moved from their own array. */
    int appendBlocks(AttemptRows attempts) {
        int shift = bytes.size() - attempts.offset();
        blocks.add(attempts, rows, shift);
        bytes.write(attempts.array(), attempts.offset(), attempts.sizeBytes());
        savedBytes += Math.max(0, attempts.plainBytes() - attempts.sizeBytes());
        return shift;
    }

    /** Takes each valid attempt for a click, until {@link #markDuplicate} says otherwise. */
    void appendAttempts(AttemptColumns attempts, int shift, IdHash hash, long stampMs) {
        int count = attempts.size();
        int first = addRows(count, stampMs);
        byte[] packed = attempts.array();
        int valid = 0;
        for (int row = 0; row < count; row++) {
            long mark = RowMarks.ofAttempt(
                    hash.of(packed, attempts.start(row)),
                    attempts.eventTimeMs(row),
                    attempts.isBackfilled(row),
                    stampMs);
            if (attempts.isBackfilled(row)) {
                noteBackfilled(attempts.eventTimeMs(row), stampMs);
            }
            offsets[first + row] = attempts.start(row) + shift;
            marks[first + row] = mark;
            valid += RowMarks.isValidAttempt(mark) ? 1 : 0;
        }
        newIds += valid;
    }

    private void noteBackfilled(long eventTimeMs, long stampMs) {
        long timeMs =
                Math.clamp(eventTimeMs, stampMs - ClickRules.MAX_BACKFILL_AGE_MS, stampMs + ClickRules.MAX_AHEAD_MS);
        backfilled = backfilled == null
                ? new SegmentInfo.Backfilled(timeMs, timeMs)
                : new SegmentInfo.Backfilled(
                        Math.min(backfilled.earliestMs(), timeMs), Math.max(backfilled.latestMs(), timeMs));
    }

    boolean hasBackfilled() {
        return backfilled != null;
    }

    /** Duplicates are marked in the order of their rows. */
    boolean mayMarkDuplicate(int row) {
        return RowMarks.kindOf(marks[row]) == RowMarks.CLICK
                && (duplicateRows.isEmpty() || duplicateRows.topInt() < row);
    }

    /** {@code earlier} is as in {@link Repeats#previous}. */
    void markDuplicate(int row, int earlier) {
        marks[row] = (marks[row] & IdHash.MASK) | RowMarks.DUPLICATE;
        if (earlier >= 0) {
            marks[earlier] |= RowMarks.REPLACED;
        }
        origins.add(earlier >= 0 ? originOf(earlier) : earlier);
        previous.add(earlier);
        duplicateRows.add(row);
        newIds -= earlier == Repeats.FAR_BACK ? 0 : 1;
    }

    void markOutlived(int row) {
        marks[row] |= RowMarks.REPLACED;
        newIds--;
    }

    boolean isValidAttempt(int row) {
        return RowMarks.isValidAttempt(marks[row]);
    }

    boolean isValidAttemptOf(int row, byte[] id) {
        return isValidAttempt(row) && RowTable.isSameId(id, 0, bytes.array(), offsets[row]);
    }

    boolean haveOneId(int attempt, int other) {
        return RowTable.isSameId(bytes.array(), offsets[attempt], bytes.array(), offsets[other]);
    }

    long stampAt(int row) {
        return row == 0 ? runStampsMs.getLong(0) : view().stampAt(row);
    }

    /** The row of a valid attempt's click, or else minus the number of segments back from which its id came. */
    int originOf(int row) {
        return RowMarks.kindOf(marks[row]) == RowMarks.CLICK ? row : origins.getInt(duplicateAt(row));
    }

    void appendVerdict(FraudVerdict verdict, long stampMs) {
        int row = addRows(1, stampMs);
        offsets[row] = bytes.size();
        marks[row] = RowMarks.VERDICT;
        VerdictRows.append(bytes, verdict);
        verdicts++;
    }

    /** Gives the latest valid attempt here of each id that has one. On the loop only. */
    void findLatest(IdBatch ids, RowTable.Hits hits) {
        index().findAll(ids, bytes.array(), offsets, hits);
    }

    /** See {@link LatestRows#stage}. On the loop only. */
    LatestRows.Taken stage(long[] entryMarks, int count) {
        index();
        return requireNonNull(latest).stage(entryMarks, count);
    }

    /** The first row that has the hash, which may be a staged one, or {@link RowTable#NO_ROW}. On the loop only. */
    int firstRowWith(long hash) {
        return index().firstRowWith(hash);
    }

    /** Reads what checking these earlier rows will, so that the cache misses overlap. It skips what is no row. */
    void touchRows(int[] earlier) {
        long sum = 0;
        for (int row : earlier) {
            sum += row >= 0 && row < rows ? marks[row] + offsets[row] : 0;
        }
        for (int row : earlier) {
            sum += row >= 0 && row < rows ? bytes.array()[offsets[row]] : 0;
        }
        touched = sum;
    }

    /** The row of the id's latest valid attempt here, or {@link RowTable#NO_ROW}. On the loop only. */
    int latestRow(long hash, byte[] id, int idOffset) {
        return index().get(hash, id, idOffset, bytes.array(), offsets);
    }

    /** Whether this replica has looked up ids here. */
    boolean isIndexed() {
        return latest != null;
    }

    long number() {
        return number;
    }

    int rows() {
        return rows;
    }

    /** As limits count it. */
    int sizeBytes() {
        return bytes.size() + savedBytes;
    }

    /** How many entries the segment adds to the fingerprint table, less those that it takes out. */
    int newIds() {
        return newIds;
    }

    long nextPosition() {
        return firstPosition + rows;
    }

    long memoryBytes() {
        return bytes.array().length
                + blocks.memoryBytes()
                + (long) Integer.BYTES * (offsets.length + 3L * duplicateRows.size())
                + (long) Long.BYTES * marks.length
                + (latest == null ? 0 : latest.memoryBytes());
    }

    SegmentInfo info() {
        long firstStampMs = rows == 0 ? 0 : runStampsMs.getLong(0);
        long lastStampMs = rows == 0 ? 0 : runStampsMs.getLong(runStampsMs.size() - 1);
        return new SegmentInfo(number, firstPosition, rows - verdicts, verdicts, firstStampMs, lastStampMs, backfilled);
    }

    BufferedRows view() {
        return new BufferedRows(
                info(),
                bytes.array(),
                offsets,
                blocks.view(),
                marks(),
                runFirstRows.elements(),
                runStampsMs.elements(),
                runFirstRows.size());
    }

    RowMarks marks() {
        return new RowMarks(marks, rows);
    }

    /** For each id that came from an earlier segment, its hash and how many segments back that was. */
    long[] moves() {
        return IntStream.range(0, previous.size())
                .filter(i -> previous.getInt(i) < 0 && previous.getInt(i) != Repeats.FAR_BACK)
                .mapToLong(i -> (marks[duplicateRows.getInt(i)] & IdHash.MASK) | -previous.getInt(i))
                .toArray();
    }

    private int duplicateAt(int row) {
        return Arrays.binarySearch(duplicateRows.elements(), 0, duplicateRows.size(), row);
    }

    private RowTable index() {
        if (latest == null) {
            latest = unusedTable == null ? new LatestRows(marks.length) : unusedTable;
        }
        return latest.follow(marks, rows, bytes.array(), offsets);
    }

    /** Makes room for the rows, and returns the first. */
    private int addRows(int count, long stampMs) {
        if (rows + count > MAX_ROWS) {
            throw new IllegalStateException("segment " + number + " was not rolled when it was full");
        }
        if (rows + count > marks.length) {
            int capacity = Math.max(rows + count, 2 * marks.length);
            hasGrown = true;
            marks = Arrays.copyOf(marks, capacity);
            offsets = Arrays.copyOf(offsets, capacity);
        }
        if (rows == 0 || runStampsMs.getLong(runStampsMs.size() - 1) != stampMs) {
            runFirstRows.add(rows);
            runStampsMs.add(stampMs);
        }
        rows += count;
        return rows - count;
    }
}
