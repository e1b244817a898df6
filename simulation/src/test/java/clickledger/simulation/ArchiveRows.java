package clickledger.simulation;

import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.Verdict;
import clickledger.storage.archive.ParquetArchive;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the simulated archive's Parquet files, each only once. */
final class ArchiveRows {
    /** The item is an attempt or a verdict. */
    record Row(long position, long stampMs, Object item) {}

    private final Map<ArchivedSegment, List<Row>> read = new HashMap<>();

    /** The segment's rows in log order. */
    List<Row> of(ArchivedSegment segment, FileStore files) {
        return read.computeIfAbsent(segment, _ -> {
            List<Row> rows = new ArrayList<>();
            new ParquetArchive().open(files, segment).scan(new RawSegment.Visitor() {
                @Override
                public void attempt(long position, long stampMs, AttemptRows row) {
                    rows.add(new Row(position, stampMs, row.toAttempt()));
                }

                @Override
                public void verdict(long position, long stampMs, Verdict verdict) {
                    rows.add(new Row(position, stampMs, verdict));
                }
            });
            rows.sort(Comparator.comparingLong(Row::position));
            return rows;
        });
    }
}
