package clickledger.storage.ids;

import clickledger.core.ids.Decision;
import clickledger.core.ids.KnownClick;
import clickledger.core.ids.SegmentInfo;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.Verdict;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A segment in memory: the open one, or one that was rolled recently. Once it is rolled it never changes. */
final class SegmentBuffer {
    /** Row numbers share a long with a hash. */
    static final int MAX_ROWS = (1 << IdHash.SPARE_BITS) - 2;

    private static final int MIN_SLOT_BITS = 4;

    private final long number;
    private final long firstPosition;
    private final RowWriter rows;
    private long[] marks;

    /** For each id, its hash and its latest valid row plus one. Probed linearly from the hash's top bits. */
    private long[] slots;

    private int slotBits;
    private int ids;

    /** For each id that came from an earlier segment, its hash and how many segments back that was. */
    private final LongArrayList moves = new LongArrayList();

    private int verdicts;
    private long firstStampMs;
    private long lastStampMs;

    SegmentBuffer(long number, long firstPosition) {
        this(number, firstPosition, 0, 0, 0);
    }

    private SegmentBuffer(long number, long firstPosition, int expectedRows, int expectedIds, int expectedBytes) {
        this.number = number;
        this.firstPosition = firstPosition;
        rows = new RowWriter(expectedBytes);
        marks = new long[Math.max(4, expectedRows)];
        slotBits = MIN_SLOT_BITS;
        while (isCrowded(expectedIds)) {
            slotBits++;
        }
        slots = new long[1 << slotBits];
    }

    /** The empty segment after this one, with room for as much again. */
    SegmentBuffer next() {
        int bytes = rows.sizeBytes();
        return new SegmentBuffer(number + 1, nextPosition(), rows() + rows() / 16, ids, bytes + bytes / 16);
    }

    /** Call it before appending these attempts, all of them and in order. */
    void prepare(AttemptColumns attempts) {
        rows.numberSources(attempts);
    }

    /** Reads where the hashes will be looked up, so that their cache misses overlap. The result means nothing. */
    long touch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slots[HashRange.top(hashes[i], slotBits)];
        }
        return sum;
    }

    /** The slot that holds the id, or else the free one where it would go. Valid until the next append. */
    int slotOf(long hash, byte[] id, int idOffset) {
        int slot = HashRange.top(hash, slotBits);
        for (long entry = slots[slot]; entry != 0; entry = slots[slot]) {
            if ((entry & IdHash.MASK) == hash && rows.read(rowOf(entry)).hasId(id, idOffset)) {
                break;
            }
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** The click of the id in the slot, however long ago its latest attempt was; null if the slot is free. */
    @Nullable
    KnownClick clickAt(int slot) {
        return slots[slot] == 0 ? null : rows.read(rowOf(slots[slot])).click();
    }

    /**
     * @param click the click that a duplicate repeats, and null for any other attempt
     * @param segmentsBack how far back a duplicate's previous valid attempt lies, and 0 for any other attempt
     */
    void appendAttempt(
            AttemptColumns attempts,
            int row,
            long hash,
            int slot,
            long stampMs,
            Decision decision,
            @Nullable KnownClick click,
            int segmentsBack) {
        int index = mark(hash | RowWriter.kindOf(decision), stampMs);
        rows.attempt(attempts, row, stampMs, decision, click, segmentsBack);
        if (decision == Decision.INVALID) {
            return;
        }
        if (segmentsBack > 0) {
            moves.add(hash | segmentsBack);
        }
        long previous = slots[slot];
        slots[slot] = hash | (index + 1);
        if (previous != 0) {
            marks[rowOf(previous)] |= RowMarks.REPLACED;
        } else if (isCrowded(++ids)) {
            growSlots();
        }
    }

    void appendVerdict(Verdict verdict, long stampMs) {
        mark(RowWriter.VERDICT, stampMs);
        rows.verdict(verdict, stampMs);
        verdicts++;
    }

    void visitIds(HashRange range, IdVisitor visitor) {
        for (int i = 0; i < moves.size(); i++) {
            long move = moves.getLong(i);
            if (range.contains(move)) {
                visitor.moved(move & IdHash.MASK, (int) (move & ~IdHash.MASK));
            }
        }
        int first = range.firstBucket(slotBits);
        int last = range.lastBucket(slotBits);
        // Probing may have pushed an entry past the range's last slot, but not past a free one.
        for (int slot = first; slot < first + slots.length; slot++) {
            long entry = slots[slot & (slots.length - 1)];
            if (entry == 0 && slot >= last) {
                break;
            }
            if (entry != 0 && range.contains(entry)) {
                visitor.present(entry & IdHash.MASK);
            }
        }
    }

    long number() {
        return number;
    }

    int rows() {
        return rows.rows();
    }

    int sizeBytes() {
        return rows.sizeBytes();
    }

    /** How many entries the segment adds to the fingerprint table, less those that it takes out. */
    int newIds() {
        return ids - moves.size();
    }

    long nextPosition() {
        return firstPosition + rows();
    }

    long memoryBytes() {
        return rows.memoryBytes() + (long) Long.BYTES * (marks.length + slots.length + moves.size());
    }

    SegmentInfo info() {
        return new SegmentInfo(number, firstPosition, rows() - verdicts, verdicts, firstStampMs, lastStampMs);
    }

    PackedRows packedRows() {
        return rows.view();
    }

    RowMarks marks() {
        return new RowMarks(marks, rows());
    }

    long[] moves() {
        return moves.toLongArray();
    }

    private int mark(long mark, long stampMs) {
        int index = rows();
        if (index == MAX_ROWS) {
            throw new IllegalStateException("segment " + number + " was not rolled when it was full");
        }
        if (index == marks.length) {
            marks = Arrays.copyOf(marks, 2 * index);
        }
        marks[index] = mark;
        if (index == 0) {
            firstStampMs = stampMs;
        }
        lastStampMs = stampMs;
        return index;
    }

    private boolean isCrowded(int entries) {
        return entries > (5L << slotBits) / 8;
    }

    private void growSlots() {
        long[] old = slots;
        slots = new long[1 << ++slotBits];
        for (long entry : old) {
            if (entry != 0) {
                int slot = HashRange.top(entry, slotBits);
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                slots[slot] = entry;
            }
        }
    }

    private static int rowOf(long entry) {
        return (int) (entry & ~IdHash.MASK) - 1;
    }
}
