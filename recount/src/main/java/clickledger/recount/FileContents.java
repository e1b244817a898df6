package clickledger.recount;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/**
 * What an archive file holds, by reading all of it.
 *
 * @param positionsHash stands for the set of its positions
 * @param strays how many rows have an id of another shard
 */
public record FileContents(
        long rows, long positionsHash, long firstStampMs, long lastStampMs, long digest, long strays) {
    private static final long PRIME = 2_147_483_647;

    /** A position's share of {@link #positionsHash}. */
    static long hashOf(long position) {
        long residue = position % PRIME;
        return residue * residue % PRIME * residue % PRIME;
    }

    /** By the files' places in {@code table}, which is SQL for their rows of one kind. */
    public static Map<Integer, FileContents> read(
            Database database, SegmentFiles.Kind kind, String table, ShardShare shard) {
        database.set("rows", table);
        database.set("digest", RowDigests.define(database, kind.label() + "_digest", shard));
        Map<Integer, FileContents> files = new HashMap<>();
        database.query(
                Database.script("file-contents"),
                row -> files.put(
                        row.getInt(1),
                        new FileContents(
                                row.getLong(2),
                                row.getLong(3),
                                row.getLong(4),
                                row.getLong(5),
                                ((BigInteger) row.getObject(6)).longValue(),
                                row.getLong(7))));
        return files;
    }
}
