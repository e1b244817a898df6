package clickledger.storage.archive;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.io.FileStore;
import clickledger.core.io.Sha256;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Reads a whole archive file for the digest of its rows, and checks what its writer has said of it. */
final class FileDigest {
    private static final int READ_BYTES = 1 << 18;

    /** No page is shorter, except the last. */
    private static final int ROWS_AT_ONCE = 256;

    private FileDigest() {}

    static long of(FileStore store, @Nullable ArchiveFile file, List<Column> schema, ReadCache cache) {
        if (file == null) {
            return 0;
        }
        StoredFile stored = new StoredFile(store, file.ref());
        stored.check(sha256(stored).equals(file.sha256()), "it has another SHA-256 than its writer says");
        ParquetReader reader = new ParquetReader(store, file, schema, cache);
        long[] positions = new long[ROWS_AT_ONCE];
        long[] values = new long[ROWS_AT_ONCE];
        boolean[] nulls = new boolean[ROWS_AT_ONCE];
        LongSummaryStatistics eventTimesMs = new LongSummaryStatistics();
        long digest = 0;
        for (int first = 0; first < file.rows(); first += ROWS_AT_ONCE) {
            int rows = Math.min(ROWS_AT_ONCE, file.rows() - first);
            reader.read(AttemptTable.POSITION, first, rows, positions, nulls);
            for (int column = AttemptTable.POSITION + 1; column < schema.size(); column++) {
                String name = schema.get(column).name();
                long code = RowsDigest.code(name);
                boolean isEventTime = name.equals("event_time_ms");
                reader.read(column, first, rows, values, nulls);
                for (int i = 0; i < rows; i++) {
                    if (!nulls[i]) {
                        digest += RowsDigest.ofValue(code, values[i]) * RowsDigest.weight(positions[i]);
                        if (isEventTime) {
                            eventTimesMs.accept(values[i]);
                        }
                    }
                }
            }
        }
        stored.check(
                eventTimesMs.getMin() == file.minEventTimeMs() && eventTimesMs.getMax() == file.maxEventTimeMs(),
                "it has other event times than its writer says");
        return digest;
    }

    private static String sha256(StoredFile file) {
        MessageDigest digest = Sha256.newDigest();
        for (long at = 0; at < file.ref().sizeBytes(); at += READ_BYTES) {
            int length = (int) Math.min(READ_BYTES, file.ref().sizeBytes() - at);
            digest.update(file.read(at, length), 0, length);
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
