package clickledger.simulation;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.FileStore;
import clickledger.core.model.Ancestry;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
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
                public void verdict(long position, long stampMs, FraudVerdict verdict) {
                    rows.add(new Row(position, stampMs, verdict));
                }
            });
            rows.sort(Comparator.comparingLong(Row::position));
            return rows;
        });
    }

    /** The inherited rows that a child has dropped before these segments, as they were read from their storers. */
    List<Row> droppedBefore(List<ArchivedSegment> kept, Ancestry ancestry) {
        long end = kept.isEmpty() ? 0 : Math.min(kept.getFirst().firstPosition(), ancestry.firstPosition());
        return read.entrySet().stream()
                .filter(known -> known.getKey().endPosition() <= end
                        && ArchiveNames.isStoredBy(
                                ancestry.storerOfPosition(known.getKey().firstPosition()),
                                known.getKey().files().getFirst().ref().name()))
                .flatMap(known -> known.getValue().stream())
                .sorted(Comparator.comparingLong(Row::position))
                .toList();
    }
}
