package clickledger.recount;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.FileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.disk.DiskFileStore;
import clickledger.testkit.SenderTexts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** Writes a log with the product's own writer, with its digests, and with texts in the fields that bear on no bill. */
final class StoredArchive {
    interface Writer {
        ArchivedSegment write(FileStore store, ShardId shard, RawSegment segment, ArchivedSegment listed);
    }

    private StoredArchive() {}

    static List<SegmentFiles> write(List<LogRow> log, Path folder, IntSupplier segmentRows) {
        return write(List.of(), log, folder, segmentRows, new ParquetArchive()::write);
    }

    /** Goes on behind the segments that hold the log's start. */
    static List<SegmentFiles> write(
            List<SegmentFiles> before, List<LogRow> log, Path folder, IntSupplier segmentRows, Writer writer) {
        List<SegmentFiles> segments = new ArrayList<>(before);
        try (DiskFileStore store = new DiskFileStore(folder)) {
            for (int first = before.isEmpty() ? 0 : (int) before.getLast().endPosition(), end;
                    first < log.size();
                    first = end) {
                end = Math.min(log.size(), first + segmentRows.getAsInt());
                ArchivedSegment written = writer.write(
                        store, ShardId.click(0), new Rows(segments.size(), first, log.subList(first, end)), null);
                RowsDigest digest = new ParquetArchive().digest(store, written);
                segments.add(new SegmentFiles(
                        written.number(),
                        first,
                        end,
                        written.firstStampMs(),
                        written.lastStampMs(),
                        file(written.attempts(), digest.attempts()),
                        file(written.verdicts(), digest.verdicts())));
            }
        }
        return segments;
    }

    private static SegmentFiles.File file(ArchiveFile written, long rowsDigest) {
        return written == null ? null : new SegmentFiles.File(written.ref().name(), written.sha256(), rowsDigest);
    }

    /** Some are absent, and all come again, as sources and reasons do. */
    private static String text(long position, int field) {
        return (position + field) % 7 == 0 ? null : SenderTexts.text((int) (position + 500L * field) % 2000);
    }

    private record Rows(long number, long firstPosition, List<LogRow> rows) implements RawSegment {
        @Override
        public SegmentInfo info() {
            int attempts =
                    (int) rows.stream().filter(LogRow.Attempt.class::isInstance).count();
            return new SegmentInfo(
                    number,
                    firstPosition,
                    attempts,
                    rows.size() - attempts,
                    rows.getFirst().stampMs(),
                    rows.getLast().stampMs(),
                    rows.stream().anyMatch(row -> row instanceof LogRow.Attempt a && a.backfill() != null)
                            ? new SegmentInfo.Backfilled(0, Long.MAX_VALUE)
                            : null);
        }

        @Override
        public void scan(Visitor visitor) {
            long position = firstPosition;
            for (LogRow row : rows) {
                switch (row) {
                    case LogRow.Attempt a -> {
                        AttemptRows packed = new AttemptRows(AttemptRows.pack(List.of(new Attempt(
                                a.clickId(),
                                a.advertiserId(),
                                a.adId(),
                                a.eventTimeMs(),
                                a.costMicros(),
                                a.source(),
                                a.backfill()))));
                        packed.next();
                        visitor.attempt(position++, a.stampMs(), packed);
                    }
                    case LogRow.Verdict v ->
                        visitor.verdict(
                                position++,
                                v.stampMs(),
                                new FraudVerdict(
                                        v.verdictId(),
                                        v.clickId(),
                                        v.isVoid() ? FraudVerdict.Action.VOID : FraudVerdict.Action.RETRACT,
                                        text(position, 1),
                                        v.eventTimeMs(),
                                        SenderTexts.text((int) position % 2000),
                                        v.advertiserId(),
                                        text(position, 2),
                                        v.version()));
                }
            }
        }
    }
}
