package clickledger.storage.archive;

import static clickledger.storage.archive.ParquetLayout.GROUP_ROWS;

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

    private static final int READ_AHEAD_BYTES = 1 << 16;

    private FileDigest() {}

    static long of(FileStore store, @Nullable ArchiveFile file, List<Column> schema, ReadCache cache) {
        if (file == null) {
            return 0;
        }
        StoredFile stored = new StoredFile(store, file.ref(), READ_AHEAD_BYTES);
        stored.check(sha256(stored).equals(file.sha256()), "it has another SHA-256 than its writer says");
        ParquetReader reader = new ParquetReader(stored, file, schema, cache);
        Sum sum = new Sum(Math.min(file.rows(), GROUP_ROWS));
        for (int first = 0; first < file.rows(); first += GROUP_ROWS) {
            for (int column = 0; column < schema.size(); column++) {
                sum.begin(schema.get(column));
                reader.forEachCode(column, first, Math.min(file.rows(), first + GROUP_ROWS), sum);
            }
        }
        LongSummaryStatistics eventTimesMs = sum.eventTimesMs;
        stored.check(
                eventTimesMs.getMin() == file.minEventTimeMs() && eventTimesMs.getMax() == file.maxEventTimeMs(),
                "it has other event times than its writer says");
        return sum.digest;
    }

    private static String sha256(StoredFile file) {
        MessageDigest digest = Sha256.newDigest();
        for (long at = 0; at < file.ref().sizeBytes(); at += READ_BYTES) {
            int length = (int) Math.min(READ_BYTES, file.ref().sizeBytes() - at);
            digest.update(file.read(at, length), 0, length);
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Takes a row group a column at a time, the positions first. */
    private static final class Sum implements DataPage.Codes {
        final LongSummaryStatistics eventTimesMs = new LongSummaryStatistics();
        long digest;

        private final long[] weights;
        private long columnCode;
        private boolean isPosition;
        private boolean isEventTime;

        Sum(int groupRows) {
            weights = new long[groupRows];
        }

        void begin(Column column) {
            columnCode = RowsDigest.code(column.name());
            isPosition = column.name().equals("position");
            isEventTime = column.name().equals("event_time_ms");
        }

        @Override
        public void accept(int row, long code) {
            int inGroup = row & (GROUP_ROWS - 1);
            if (isPosition) {
                weights[inGroup] = RowsDigest.weight(code);
            } else {
                digest += RowsDigest.ofValue(columnCode, code) * weights[inGroup];
            }
            if (isEventTime) {
                eventTimesMs.accept(code);
            }
        }
    }
}
