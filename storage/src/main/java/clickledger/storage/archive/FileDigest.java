package clickledger.storage.archive;

import static clickledger.storage.archive.ParquetLayout.GROUP_ROWS;
import static clickledger.storage.archive.ParquetLayout.PAGE_ROWS;

import clickledger.blocks.Digests;
import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole archive file for the digest of its rows, and checks what its writer has said of it. It goes through the
 * file in order: a row group a column at a time, the positions first.
 */
final class FileDigest {
    record Found(ArchiveFile file, long digest, long firstPosition, long firstStampMs, long lastStampMs) {}

    private final long[] weights;
    private final long[] codes = new long[PAGE_ROWS];
    private long digest;
    private long minEventTimeMs = Long.MAX_VALUE;
    private long maxEventTimeMs = Long.MIN_VALUE;

    private FileDigest(int rows) {
        weights = new long[Math.min(rows, GROUP_ROWS)];
    }

    static long of(FileStore store, @Nullable ArchiveFile file, List<ParquetColumn> schema, ReadCache cache) {
        if (file == null) {
            return 0;
        }
        HashedFile stored = new HashedFile(store, file.ref());
        FileDigest sum = read(stored, file, schema, cache);
        stored.check(stored.sha256().equals(file.sha256()), "it has another SHA-256 than its writer says");
        // Copies and repairs go by the CRC alone. Listed with that of wrong bytes, they would replace every right file.
        stored.check(stored.crc32c() == file.ref().crc32c(), "it has another CRC-32C than its writer says");
        stored.check(
                sum.minEventTimeMs == file.minEventTimeMs() && sum.maxEventTimeMs == file.maxEventTimeMs(),
                "it has other event times than its writer says");
        return sum.digest;
    }

    /** For a file that no manifest describes. The hash in its name vouches for it. */
    static Found describe(FileStore store, FileRef ref, List<ParquetColumn> schema, ReadCache cache) {
        HashedFile stored = new HashedFile(store, ref);
        long rows = PageIndex.footerOf(stored).getNum_rows();
        stored.check(rows > 0 && rows <= Integer.MAX_VALUE, "it has a strange number of rows");
        FileDigest sum = read(stored, new ArchiveFile(ref, "", (int) rows, 0, 0), schema, cache);
        ArchiveFile file = new ArchiveFile(ref, stored.sha256(), (int) rows, sum.minEventTimeMs, sum.maxEventTimeMs);
        stored.check(ArchiveNames.hasHash(ref.name(), file.sha256()), "it has another SHA-256 than its name says");
        // Both tables begin with these two columns.
        ParquetReader reader = new ParquetReader(store, file, schema, cache);
        return new Found(
                file,
                sum.digest,
                reader.integer(AttemptTable.POSITION, 0),
                reader.integer(AttemptTable.STAMP, 0),
                reader.integer(AttemptTable.STAMP, file.rows() - 1));
    }

    private static FileDigest read(HashedFile stored, ArchiveFile file, List<ParquetColumn> schema, ReadCache cache) {
        // Nothing vouches for the file yet, so its index must not reach the cache.
        PageIndex index = new PageIndex(stored, schema, file.rows());
        ParquetReader reader = new ParquetReader(stored, file, schema, cache, index);
        FileDigest sum = new FileDigest(file.rows());
        for (int first = 0; first < file.rows(); first += GROUP_ROWS) {
            for (int column = 0; index.has(column); column++) {
                int end = Math.min(file.rows(), first + GROUP_ROWS);
                for (int row = first; row < end; ) {
                    DataPage page = reader.page(column, row);
                    sum.add(schema.get(column), page, row, stored.parse(() -> page.readCodes(sum.codes)));
                    row = page.endRow();
                }
            }
        }
        return sum;
    }

    private void add(ParquetColumn column, DataPage page, int firstRow, int values) {
        int inGroup = firstRow % GROUP_ROWS;
        if (column.name().equals("position")) {
            for (int i = 0; i < values; i++) {
                weights[inGroup + i] = Digests.weight(codes[i]);
            }
        } else if (page.hasNulls()) {
            addAmongNulls(Digests.code(column.name()), page, firstRow);
        } else {
            digest += weighedSum(Digests.code(column.name()), codes, values, weights, inGroup);
        }
        if (column.name().equals(ParquetColumn.EVENT_TIME)) {
            noteEventTimes(values);
        }
    }

    private static long weighedSum(long column, long[] codes, int values, long[] weights, int firstWeight) {
        long sum = 0;
        for (int i = 0; i < values; i++) {
            sum += Digests.ofValue(column, codes[i]) * weights[firstWeight + i];
        }
        return sum;
    }

    private void addAmongNulls(long column, DataPage page, int firstRow) {
        for (int row = firstRow, value = 0; row < page.endRow(); row++) {
            if (!page.isNull(row)) {
                digest += Digests.ofValue(column, codes[value++]) * weights[row % GROUP_ROWS];
            }
        }
    }

    private void noteEventTimes(int values) {
        long min = minEventTimeMs;
        long max = maxEventTimeMs;
        for (int i = 0; i < values; i++) {
            min = Math.min(min, codes[i]);
            max = Math.max(max, codes[i]);
        }
        minEventTimeMs = min;
        maxEventTimeMs = max;
    }
}
