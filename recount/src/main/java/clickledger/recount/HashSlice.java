package clickledger.recount;

import java.util.List;
import java.util.stream.LongStream;

/** A range of ids, by their 63-bit hashes, both ends included. */
record HashSlice(long first, long last) {
    static List<HashSlice> split(long count) {
        long width = Long.MAX_VALUE / Math.max(1, count);
        return LongStream.range(0, count)
                .mapToObj(i -> new HashSlice(i * width, i == count - 1 ? Long.MAX_VALUE : (i + 1) * width - 1))
                .toList();
    }

    /** Makes it <code>${in_range}</code> for the statements that follow. */
    void select(Database database) {
        boolean all = first == 0 && last == Long.MAX_VALUE;
        database.set("in_range", all ? "true" : "id_hash BETWEEN " + first + " AND " + last);
    }
}
