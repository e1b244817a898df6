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

    private final ByteWriter packed = new ByteWriter(0);
    private int[] starts = new int[4];
    private int[] ends = new int[4];
    private int[] slots = new int[16];
    private int count;

    /** The source's number, given to it now if it is new and there is room; otherwise {@link #ABSENT}. */
    int numberOf(byte[] bytes, int start, int end) {
        int hash = hash(bytes, start, end);
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int slot = (hash + probe) & (slots.length - 1);
            int number = slots[slot] - 1;
            if (number < 0) {
                return add(slot, bytes, start, end);
            }
            if (Arrays.equals(packed.array(), starts[number], ends[number], bytes, start, end)) {
                return number;
            }
        }
        return ABSENT;
    }

    /** The sources so far. Later additions don't disturb the view. */
    Packed packed() {
        return new Packed(packed.array(), packed.size());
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

    private int add(int slot, byte[] bytes, int start, int end) {
        if (count == MAX_SOURCES || packed.size() > MAX_BYTES) {
            return ABSENT;
        }
        packed.writeUnsigned(end - start);
        starts[count] = packed.size();
        packed.write(bytes, start, end - start);
        ends[count] = packed.size();
        slots[slot] = ++count;
        if (count == starts.length) {
            grow();
        }
        return count - 1;
    }

    private void grow() {
        starts = Arrays.copyOf(starts, 2 * count);
        ends = Arrays.copyOf(ends, 2 * count);
        slots = new int[2 * slots.length];
        for (int number = 0; number < count; number++) {
            int slot = hash(packed.array(), starts[number], ends[number]);
            while (slots[slot & (slots.length - 1)] != 0) {
                slot++;
            }
            slots[slot & (slots.length - 1)] = number + 1;
        }
    }

    private static int hash(byte[] bytes, int start, int end) {
        int hash = 0;
        for (int at = start; at < end; at++) {
            hash = hash * 131 + bytes[at];
        }
        return (hash * 0x9E3779B9) >>> 15;
    }
}
