package clickledger.storage.ids;

import clickledger.blocks.ClickIds;
import clickledger.core.model.AttemptColumns;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * An exact map from ids to rows. It holds only hashes and row numbers, and compares ids where they lie: row {@code r}'s
 * starts at {@code bytes[offsets[r]]}.
 */
final class RowTable {
    static final int NO_ROW = -1;

    /** Is given the place of an id in its batch, and its row. */
    interface Hits {
        void found(int place, int row);
    }

    private static final int MIN_SLOT_BITS = 4;

    /** A hash and a row plus one, probed linearly from the hash's top bits. */
    private long[] slots;

    private int slotBits;
    private int size;
    private int firstHiddenRow = Integer.MAX_VALUE;

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    RowTable(int expectedIds) {
        slotBits = bitsFor(expectedIds);
        slots = new long[1 << slotBits];
    }

    void clear(int expectedIds) {
        slotBits = bitsFor(expectedIds);
        size = 0;
        if (slots.length < 1 << slotBits) {
            slots = new long[1 << slotBits];
        } else {
            Arrays.fill(slots, 0, 1 << slotBits, 0);
        }
    }

    /** Reads where the hashes will be looked up, so that their cache misses overlap. The result means nothing. */
    long touch(long[] hashes, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += slots[HashRange.top(hashes[i], slotBits)];
        }
        return sum;
    }

    /** The row of the packed id at {@code idOffset}, or {@link #NO_ROW}. */
    int get(long hash, byte[] id, int idOffset, byte[] bytes, int[] offsets) {
        return rowOf(slots[slotOf(hash, id, idOffset, bytes, offsets)]);
    }

    /**
     * Looks up all the ids. A hit takes three cache misses, each of which leads to the next: slot, offset and id. So each
     * kind has a loop of its own, in which they overlap.
     */
    void findAll(IdBatch ids, byte[] bytes, int[] offsets, Hits hits) {
        LongArrayList likely = new LongArrayList();
        for (int from = 0; from < ids.count(); from += AttemptColumns.CAPACITY) {
            addLikely(ids.hashes(), from, Math.min(ids.count(), from + AttemptColumns.CAPACITY), likely);
        }
        long sum = 0;
        for (int i = 0; i < likely.size(); i++) {
            sum += offsets[(int) likely.getLong(i)];
        }
        for (int i = 0; i < likely.size(); i++) {
            sum += bytes[offsets[(int) likely.getLong(i)]];
        }
        touched = sum;
        for (int i = 0; i < likely.size(); i++) {
            int place = (int) (likely.getLong(i) >>> Integer.SIZE);
            int row = get(ids.hashes()[place], ids.bytes(), ids.offsets()[place], bytes, offsets);
            if (row != NO_ROW) {
                hits.found(place, row);
            }
        }
    }

    /** For each hash that is here, adds its place above the first row that has it. */
    private void addLikely(long[] hashes, int from, int to, LongArrayList into) {
        touched = touch(hashes, from, to);
        for (int place = from; place < to; place++) {
            int row = firstRowWith(hashes[place]);
            if (row != NO_ROW && row < firstHiddenRow) {
                into.add((long) place << Integer.SIZE | row);
            }
        }
    }

    /** It may be a hidden one. {@link #NO_ROW} if there is none. */
    int firstRowWith(long hash) {
        return rowOf(slots[slotOf(hash)]);
    }

    /** Returns {@link #firstRowWith} as it was. There must be room. */
    int putIfHashIsNew(long hash, int row) {
        int slot = slotOf(hash);
        long first = slots[slot];
        if (first == 0) {
            slots[slot] = hash | (row + 1);
            size++;
        }
        return rowOf(first);
    }

    /** Undoes {@link #putIfHashIsNew}, if that put the row. Nothing that was put later may be left. */
    void removeIfNewest(long hash, int row) {
        int slot = slotOf(hash);
        if (rowOf(slots[slot]) == row) {
            slots[slot] = 0;
            size--;
        }
    }

    /** Searches by id pass over these rows, whose ids are not there to compare. */
    void hideRowsFrom(int row) {
        firstHiddenRow = row;
    }

    void makeRoomFor(int moreIds) {
        while (size + moreIds > capacity(slotBits)) {
            grow();
        }
    }

    /** Makes the row its id's, and returns the one that was, or {@link #NO_ROW}. */
    int put(long hash, int row, byte[] bytes, int[] offsets) {
        int slot = slotOf(hash, bytes, offsets[row], bytes, offsets);
        int previous = rowOf(slots[slot]);
        slots[slot] = hash | (row + 1);
        if (previous == NO_ROW && ++size > capacity(slotBits)) {
            grow();
        }
        return previous;
    }

    long memoryBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private int slotOf(long hash) {
        int slot = HashRange.top(hash, slotBits);
        while (slots[slot] != 0 && (slots[slot] & IdHash.MASK) != hash) {
            slot = nextSlot(slot);
        }
        return slot;
    }

    private int slotOf(long hash, byte[] id, int idOffset, byte[] bytes, int[] offsets) {
        int slot = HashRange.top(hash, slotBits);
        for (long entry = slots[slot]; entry != 0; entry = slots[slot]) {
            if ((entry & IdHash.MASK) == hash
                    && rowOf(entry) < firstHiddenRow
                    && isSameId(id, idOffset, bytes, offsets[rowOf(entry)])) {
                break;
            }
            slot = nextSlot(slot);
        }
        return slot;
    }

    static boolean isSameId(byte[] one, int oneAt, byte[] other, int otherAt) {
        int length = ClickIds.packedLength(one, oneAt);
        return one[oneAt] == other[otherAt]
                && Arrays.equals(one, oneAt, oneAt + length, other, otherAt, otherAt + length);
    }

    private void grow() {
        long[] old = slots;
        int used = 1 << slotBits;
        slots = new long[1 << ++slotBits];
        for (int i = 0; i < used; i++) {
            if (old[i] != 0) {
                int slot = HashRange.top(old[i], slotBits);
                while (slots[slot] != 0) {
                    slot = nextSlot(slot);
                }
                slots[slot] = old[i];
            }
        }
    }

    private int nextSlot(int slot) {
        return (slot + 1) & ((1 << slotBits) - 1);
    }

    private static int bitsFor(int ids) {
        int bits = MIN_SLOT_BITS;
        while (capacity(bits) < ids) {
            bits++;
        }
        return bits;
    }

    private static int capacity(int slotBits) {
        return 5 << (slotBits - 3);
    }

    private static int rowOf(long entry) {
        return (int) (entry & ~IdHash.MASK) - 1;
    }
}
