package clickledger.storage.runs;

import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.store.Row;
import java.nio.ByteBuffer;

/** Sorted slots of fixed width, searched where they lie. Each has the first key and the place of a stretch of a file. */
final class KeyIndex {
    static final KeyIndex EMPTY = new KeyIndex(new byte[0]);

    private static final int HOUR = 8;
    private static final int AD = 12;
    private static final int MINUTE = 20;
    private static final int POSITION = 24;
    private static final int LENGTH = 32;
    private static final int SLOT_BYTES = 36;

    private final ByteBuffer slots;

    KeyIndex(byte[] bytes) {
        slots = ByteBuffer.wrap(bytes);
    }

    static void append(ByteWriter index, Row first, long position, int length) {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
        slot.putLong(first.advertiserId).putInt(first.hour).putLong(first.adId).putInt(first.minute);
        index.write(slot.putLong(position).putInt(length).array(), 0, SLOT_BYTES);
    }

    int size() {
        return slots.capacity() / SLOT_BYTES;
    }

    long position(int slot) {
        return slots.getLong(slot * SLOT_BYTES + POSITION);
    }

    int length(int slot) {
        return slots.getInt(slot * SLOT_BYTES + LENGTH);
    }

    /** The last slot after {@code from} that starts below the key, or else {@code from}. Keys repeat across slots. */
    int lastBelow(int from, Row key) {
        int low = from;
        int high = size() - 1;
        if (low >= high || !startsBelow(low + 1, key)) {
            return from;
        }
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (startsBelow(middle, key)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    boolean startsBelow(int slot, Row key) {
        int at = slot * SLOT_BYTES;
        return key.compareKey(
                        slots.getLong(at), slots.getInt(at + HOUR), slots.getLong(at + AD), slots.getInt(at + MINUTE))
                > 0;
    }
}
