package clickledger.recount;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.Verdict;
import clickledger.core.replica.ShardId;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.disk.DiskFileStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** Writes a log with the product's own writer, for the tests that read single pages. */
final class StoredArchive {
    private StoredArchive() {}

    static List<SegmentFiles> write(List<Row> log, Path folder, IntSupplier segmentRows) {
        List<SegmentFiles> segments = new ArrayList<>();
        try (DiskFileStore store = new DiskFileStore(folder)) {
            for (int first = 0, end; first < log.size(); first = end) {
                end = Math.min(log.size(), first + segmentRows.getAsInt());
                ArchivedSegment written = new ParquetArchive()
                        .write(
                                store,
                                ShardId.click(0),
                                new Rows(segments.size(), first, log.subList(first, end)),
                                null);
                segments.add(new SegmentFiles(
                        written.number(),
                        first,
                        end,
                        written.firstStampMs(),
                        written.lastStampMs(),
                        file(written.attempts()),
                        file(written.verdicts())));
            }
        }
        return segments;
    }

    private static SegmentFiles.File file(ArchiveFile written) {
        return written == null ? null : new SegmentFiles.File(written.ref().name(), written.sha256());
    }

    private record Rows(long number, long firstPosition, List<Row> rows) implements RawSegment {
        @Override
        public SegmentInfo info() {
            int attempts =
                    (int) rows.stream().filter(Row.Attempt.class::isInstance).count();
            return new SegmentInfo(
                    number,
                    firstPosition,
                    attempts,
                    rows.size() - attempts,
                    rows.getFirst().stampMs(),
                    rows.getLast().stampMs());
        }

        @Override
        public void scan(Visitor visitor) {
            long position = firstPosition;
            for (Row row : rows) {
                switch (row) {
                    case Row.Attempt a -> {
                        AttemptRows packed = new AttemptRows(AttemptRows.pack(List.of(new Attempt(
                                a.clickId(), a.advertiserId(), a.adId(), a.eventTimeMs(), a.costMicros(), "pub"))));
                        packed.next();
                        visitor.attempt(position++, a.stampMs(), packed);
                    }
                    case Row.Verdict v ->
                        visitor.verdict(
                                position++,
                                v.stampMs(),
                                new Verdict(
                                        v.verdictId(),
                                        v.clickId(),
                                        v.isVoid() ? Verdict.Action.VOID : Verdict.Action.RETRACT,
                                        null,
                                        v.eventTimeMs(),
                                        "test",
                                        v.advertiserId(),
                                        null,
                                        v.version()));
                }
            }
        }
    }
}
