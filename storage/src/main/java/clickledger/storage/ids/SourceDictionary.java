package clickledger.storage.ids;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import java.util.Arrays;

/**
 * Numbers a segment's first distinct sources, since a few publishers send most clicks. Its packed form is each source's
 * length and bytes, in order.
 */
final class SourceDictionary {
    static final int ABSENT = -1;

    private static final int MAX_SOURCES = 16_000;
    private static final int MAX_BYTES = 256 * 1024;

    /** Bounds the work for sources that were chosen to collide: they are stored in their rows instead. */
    private static final int MAX_PROBES = 8;

    private static final int NUMBER_BITS = 14;
    private static final long NUMBER_MASK = (1 << NUMBER_BITS) - 1;
    private static final int LENGTH_BITS = 10;
    private static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;
    private static final int KEY_BYTES = 13;

    private final ByteWriter packed = new ByteWriter(0);
    private int[] starts = new int[4];

    /**
     * Two longs a slot: a source's first 13 bytes, its length, and its number plus one. So a short source is found with
     * one cache miss.
     */
    private long[] slots = new long[16];

    private int count;

    /** The source's number, given to it now if it is new and there is room; otherwise {@link #ABSENT}. */
    int numberOf(byte[] bytes, int start, int end) {
        if (end - start > MAX_LENGTH) {
            return ABSENT;
        }
        long head = Words.get(bytes, start, end);
        long tail = Words.get(bytes, start + Long.BYTES, Math.min(end, start + KEY_BYTES));
        long key = (tail << LENGTH_BITS | (end - start)) << NUMBER_BITS;
        int slot = firstSlot(bytes, start, end);
        for (int probe = 0; probe < MAX_PROBES; probe++, slot = nextSlot(slot)) {
            int number = (int) (slots[slot + 1] & NUMBER_MASK) - 1;
            if (number < 0) {
                return add(slot, head, key, bytes, start, end);
            }
            if (slots[slot] == head
                    && (slots[slot + 1] & ~NUMBER_MASK) == key
                    && (end - start <= KEY_BYTES || isSource(number, bytes, start, end))) {
                return number;
            }
        }
        return ABSENT;
    }

    /** A dictionary's packed form, in the first {@code length} bytes. */
    record Packed(byte[] bytes, int length) {
        byte[][] unpack() {
            byte[][] sources = new byte[Math.min(length, MAX_SOURCES)][];
            ByteReader reader = new ByteReader(bytes, 0, length);
            for (int number = 0; reader.hasMore(); number++) {
                int size = (int) reader.readUnsigned();
                sources[number] = Arrays.copyOfRange(bytes, reader.position(), reader.position() + size);
                reader.seek(reader.position() + size);
            }
            return sources;
        }
    }

    private boolean isSource(int number, byte[] bytes, int start, int end) {
        return Arrays.equals(packed.array(), starts[number], starts[number] + end - start, bytes, start, end);
    }

    private int add(int slot, long head, long key, byte[] bytes, int start, int end) {
        if (count == MAX_SOURCES || packed.size() > MAX_BYTES) {
            return ABSENT;
        }
        packed.writeUnsigned(end - start);
        starts[count++] = packed.size();
        packed.write(bytes, start, end - start);
        slots[slot] = head;
        slots[slot + 1] = key | count;
        if (count == starts.length) {
            grow();
        }
        return count - 1;
    }

    private void grow() {
        starts = Arrays.copyOf(starts, 2 * count);
        long[] old = slots;
        slots = new long[2 * old.length];
        for (int from = 0; from < old.length; from += 2) {
            if (old[from + 1] != 0) {
                int start = starts[(int) (old[from + 1] & NUMBER_MASK) - 1];
                int slot =
                        firstSlot(packed.array(), start, start + ((int) (old[from + 1] >>> NUMBER_BITS) & MAX_LENGTH));
                while (slots[slot + 1] != 0) {
                    slot = nextSlot(slot);
                }
                System.arraycopy(old, from, slots, slot, 2);
            }
        }
    }

    private int firstSlot(byte[] bytes, int start, int end) {
        long hash = 0;
        for (int at = start; at < end; at += Long.BYTES) {
            hash = (Long.rotateLeft(hash, 29) ^ Words.get(bytes, at, end)) * 0x9E3779B97F4A7C15L;
        }
        return HashRange.top(hash, Integer.numberOfTrailingZeros(slots.length)) & ~1;
    }

    private int nextSlot(int slot) {
        return (slot + 2) & (slots.length - 1);
    }
}
