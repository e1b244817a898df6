package clickledger.storage.ids;

import clickledger.blocks.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The empty arrays of a {@link SegmentBuffer}. Clearing those of a million rows takes about 10 ms, so they are made off the loop where that can be.
 *
 * @param table for a replica that looks up ids
 */
record SegmentRoom(
        ByteWriter bytes,
        int[] offsets,
        long[] marks,
        @Nullable LatestRows table) {
    static SegmentRoom of(int rows, int bytes, boolean withTable) {
        return new SegmentRoom(
                new ByteWriter(bytes), new int[rows], new long[rows], withTable ? new LatestRows(rows) : null);
    }

    /** Whether it has a little more room than so many rows and bytes take. */
    boolean suits(int rows, int rowBytes) {
        return isLittleMore(marks.length, rows) && isLittleMore(bytes.array().length, rowBytes);
    }

    private static boolean isLittleMore(int room, int used) {
        return room >= used + used / 32 && room <= used + used / 5;
    }
}
