package clickledger.storage.ids;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ids of one hash range, in the segments before {@code end}. Those before {@code spillEnd} are spilled. */
final class TablePart {
    final HashRange range;
    final CuckooTable table;
    long end;

    @Nullable
    CuckooTable spilled;

    long spillEnd;

    TablePart(HashRange range, CuckooTable table, long end) {
        this.range = range;
        this.table = table;
        this.end = end;
    }

    static long memoryBytes(List<TablePart> parts) {
        return parts.stream().mapToLong(part -> part.table.memoryBytes()).sum();
    }

    long ids() {
        return table.size() + (spilled == null ? 0L : spilled.size());
    }
}
