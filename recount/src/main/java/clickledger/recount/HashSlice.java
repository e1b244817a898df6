package clickledger.recount;

import java.util.List;
import java.util.stream.LongStream;

/** A range of ids, by their 63-bit hashes, both ends included. */
record HashSlice(long first, long last) {
    static final HashSlice ALL = new HashSlice(0, Long.MAX_VALUE);

    List<HashSlice> split(long count) {
        long width = (last - first) / Math.max(1, count);
        return LongStream.range(0, count)
                .mapToObj(i -> new HashSlice(first + i * width, i == count - 1 ? last : first + (i + 1) * width - 1))
                .toList();
    }

    boolean holds(long hash) {
        return hash >= first && hash <= last;
    }

    /** Its part of all ids. */
    double share() {
        return (double) (last - first) / (double) Long.MAX_VALUE;
    }

    /** If so few ids don't fit, a single one is the cause, and dividing further is no use. */
    boolean isNarrow() {
        return share() < 1e-3;
    }

    /** SQL that tells whether a hash is in it. */
    String test(String hash) {
        return equals(ALL) ? "true" : hash + " BETWEEN " + first + " AND " + last;
    }

    /** Makes it <code>${in_range}</code> for the statements that follow. */
    void select(Database database) {
        database.set("in_range", test("id_hash"));
    }
}
