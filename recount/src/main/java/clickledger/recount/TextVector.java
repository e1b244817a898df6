package clickledger.recount;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBReadableVector;

/**
 * Reads the texts of a function's argument where DuckDB holds them, as its C API lays them out ({@code duckdb_string_t}). The
 * driver's own way is a native call for each, which was a third of a recount. Good only during the call of the function.
 */
final class TextVector {
    private static final int ENTRY_BYTES = 16;
    private static final int MOST_INLINED = 12;
    private static final VarHandle DATA = Database.memoryOf(DuckDBReadableVector.class, "data");

    @SuppressWarnings("restricted")
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final MemorySegment entries;
    private byte[] bytes = new byte[64];

    TextVector(DuckDBReadableVector vector) {
        entries = MemorySegment.ofBuffer((ByteBuffer) DATA.get(vector));
        if (vector.getType() != DuckDBColumnType.VARCHAR || entries.byteSize() != vector.rowCount() * ENTRY_BYTES) {
            throw new IllegalStateException("DuckDB's driver doesn't hold these values as texts of its C API");
        }
    }

    /** Leaves the UTF-8 of a row that is not null in {@link #bytes}, before eight zeros, and returns its length. */
    int read(int row) {
        long at = (long) row * ENTRY_BYTES;
        int length = entries.get(JAVA_INT_UNALIGNED, at);
        if (bytes.length < length + Long.BYTES) {
            bytes = new byte[2 * length + Long.BYTES];
        }
        long address = length <= MOST_INLINED
                ? entries.address() + at + Integer.BYTES
                : entries.get(JAVA_LONG_UNALIGNED, at + Long.BYTES);
        MemorySegment.copy(MEMORY, JAVA_BYTE, address, bytes, 0, length);
        Arrays.fill(bytes, length, length + Long.BYTES, (byte) 0);
        return length;
    }

    byte[] bytes() {
        return bytes;
    }
}
