package clickledger.storage.archive;

import clickledger.core.archive.ArchiveFile;
import clickledger.core.archive.ArchiveFormat;
import clickledger.core.archive.ArchivedSegment;
import clickledger.core.ids.ArchivedRows;
import clickledger.core.ids.RawSegment;
import clickledger.core.ids.SegmentInfo;
import clickledger.core.ids.VerdictRow;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.Verdict;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The archive as Parquet files, which docs/internals/archive.md describes. */
public final class ParquetArchive implements ArchiveFormat {
    @Override
    public ArchivedSegment write(FileStore store, ShardId shard, RawSegment segment) {
        try (PendingFile attempts = new PendingFile(AttemptTable.NAME, AttemptTable.SCHEMA);
                PendingFile verdicts = new PendingFile(VerdictTable.NAME, VerdictTable.SCHEMA)) {
            segment.scan(new Splitter(attempts, verdicts));
            SegmentInfo info = segment.info();
            if (attempts.writer().rows() != info.attempts() || verdicts.writer().rows() != info.verdicts()) {
                throw new IllegalStateException("the rows of " + info + " don't match its counts");
            }
            return new ArchivedSegment(
                    info.number(),
                    info.firstPosition(),
                    info.firstStampMs(),
                    info.lastStampMs(),
                    attempts.store(store, shard, info.number()),
                    verdicts.store(store, shard, info.number()));
        }
    }

    @Override
    public List<ArchivedRows.Row> attemptsAt(FileStore store, ArchivedSegment segment, long[] positions) {
        if (positions.length == 0) {
            return List.of();
        }
        ArchiveFile file = Objects.requireNonNull(segment.attempts(), "the segment has no attempts");
        ParquetReader reader = new ParquetReader(store, file, AttemptTable.SCHEMA);
        List<ArchivedRows.Row> rows = new ArrayList<>(positions.length);
        for (long position : positions) {
            rows.add(AttemptTable.read(reader, rowOf(position, segment, file.rows(), reader)));
        }
        return rows;
    }

    @Override
    public void scan(FileStore store, ArchivedSegment segment, RawSegment.Visitor visitor) {
        ArchiveFile attempts = segment.attempts();
        if (attempts != null) {
            ParquetReader reader = new ParquetReader(store, attempts, AttemptTable.SCHEMA);
            for (int i = 0; i < attempts.rows(); i++) {
                ArchivedRows.Row row = AttemptTable.read(reader, i);
                AttemptRows packed = new AttemptRows(AttemptRows.pack(List.of(row.attempt())));
                packed.next();
                visitor.attempt(row.position(), row.stampMs(), packed);
            }
        }
        ArchiveFile verdicts = segment.verdicts();
        if (verdicts != null) {
            ParquetReader reader = new ParquetReader(store, verdicts, VerdictTable.SCHEMA);
            for (int i = 0; i < verdicts.rows(); i++) {
                VerdictRow row = VerdictTable.read(reader, i);
                visitor.verdict(row.position(), row.stampMs(), row.verdict());
            }
        }
    }

    @Override
    public ArchivedRows.Search search(FileStore store, ArchivedSegment segment) {
        return new ParquetSearch(store, segment);
    }

    /** Verdicts take positions too. The first guess assumes that they are spread evenly; then it bisects. */
    private static int rowOf(long position, ArchivedSegment segment, int rows, ParquetReader reader) {
        long span = segment.endPosition() - segment.firstPosition();
        int guess = Math.clamp((position - segment.firstPosition()) * rows / span, 0, rows - 1);
        for (int low = 0, high = rows - 1; low <= high; guess = (low + high) >>> 1) {
            Page page = reader.page(AttemptTable.POSITION, guess);
            if (position < page.integer(page.firstRow())) {
                high = page.firstRow() - 1;
            } else if (position > page.integer(page.lastRow())) {
                low = page.lastRow() + 1;
            } else if (page.find(position) >= 0) {
                return page.find(position);
            } else {
                break;
            }
        }
        throw new IllegalArgumentException("segment " + segment.number() + " has no attempt at " + position);
    }

    private static final class Splitter implements RawSegment.Visitor {
        private final PendingFile attempts;
        private final PendingFile verdicts;
        private final byte[] idText = new byte[ClickIds.MAX_LENGTH];

        Splitter(PendingFile attempts, PendingFile verdicts) {
            this.attempts = attempts;
            this.verdicts = verdicts;
        }

        @Override
        public void attempt(long position, long stampMs, AttemptRows row) {
            AttemptTable.write(attempts.writer(), position, stampMs, row, idText);
            attempts.sawEventTime(row.eventTimeMs());
        }

        @Override
        public void verdict(long position, long stampMs, Verdict verdict) {
            VerdictTable.write(verdicts.writer(), position, stampMs, verdict);
            Long eventTimeMs = verdict.eventTimeMs();
            if (eventTimeMs != null) {
                verdicts.sawEventTime(eventTimeMs);
            }
        }
    }
}
