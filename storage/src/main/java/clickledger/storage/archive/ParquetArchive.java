package clickledger.storage.archive;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveFormat;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.io.Sha256;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The archive as Parquet files, which docs/internals/archive.md describes. */
public final class ParquetArchive implements ArchiveFormat {
    private final ReadCache cache = new ReadCache();

    @Override
    public ArchivedSegment write(FileStore store, ShardId shard, RawSegment segment, @Nullable ArchivedSegment listed) {
        Set<ParquetLayout> layouts = segment.info().backfilled() != null
                ? EnumSet.of(ParquetLayout.FORMAT_5)
                : listed == null
                        ? EnumSet.of(ParquetLayout.FORMAT_4)
                        : EnumSet.range(ParquetLayout.FORMAT_4, ParquetLayout.FORMAT_1);
        return write(store, shard, segment, listed, layouts);
    }

    /** In the first of the layouts that gives the listed bytes. */
    ArchivedSegment write(
            FileStore store,
            ShardId shard,
            RawSegment segment,
            @Nullable ArchivedSegment listed,
            Set<ParquetLayout> layouts) {
        for (ParquetLayout layout : layouts) {
            try (PendingFile attempts = new PendingFile(layout, AttemptTable.NAME, AttemptTable.SCHEMA);
                    PendingFile verdicts = new PendingFile(layout, VerdictTable.NAME, VerdictTable.SCHEMA)) {
                segment.scan(new Splitter(new AttemptTable.Writer(attempts.writer()), verdicts.writer()));
                SegmentInfo info = segment.info();
                if (attempts.writer().rows() != info.attempts()
                        || verdicts.writer().rows() != info.verdicts()) {
                    throw new IllegalStateException("the rows of " + info + " don't match its counts");
                }
                if (listed == null || (attempts.is(listed.attempts()) && verdicts.is(listed.verdicts()))) {
                    return new ArchivedSegment(
                            info.number(),
                            info.firstPosition(),
                            info.firstStampMs(),
                            info.lastStampMs(),
                            attempts.store(store, shard, info.number()),
                            verdicts.store(store, shard, info.number()));
                }
            }
        }
        // Another compressor made the listed bytes. These serve for reading until a copy of those comes.
        return write(store, shard, segment, null);
    }

    @Override
    public ArchivedRows.Reader open(FileStore store, ArchivedSegment segment) {
        return new SegmentReader(store, segment, cache);
    }

    @Override
    public void scan(String name, byte[] content, RawSegment.Visitor visitor) {
        FileStore store = new MemoryFileStore();
        StoredFile stored;
        try (FileStore.Sink sink = store.create(name)) {
            sink.write(content);
            stored = new StoredFile(store, sink.finish());
        }
        String sha256 = Sha256.hex(List.of(content));
        stored.check(ArchiveNames.hasHash(name, sha256), "it has another SHA-256 than its name says");
        int rows = Math.toIntExact(PageIndex.footerOf(stored).getNum_rows());
        ArchiveFile file = new ArchiveFile(stored.ref, sha256, rows, Long.MIN_VALUE, Long.MAX_VALUE);
        boolean hasAttempts = name.startsWith(AttemptTable.NAME);
        // A scan takes positions and stamps from the rows.
        open(store, new ArchivedSegment(0, 0, 0, 0, hasAttempts ? file : null, hasAttempts ? null : file))
                .scan(visitor);
    }

    @Override
    public RowsDigest digest(FileStore store, ArchivedSegment segment) {
        return new RowsDigest(
                FileDigest.of(store, segment.attempts(), AttemptTable.SCHEMA, cache),
                FileDigest.of(store, segment.verdicts(), VerdictTable.SCHEMA, cache));
    }

    @Override
    public ArchivedSegment describe(
            FileStore store, long number, @Nullable FileRef attempts, @Nullable FileRef verdicts) {
        FileDigest.Found ofAttempts =
                attempts == null ? null : FileDigest.describe(store, attempts, AttemptTable.SCHEMA, cache);
        FileDigest.Found ofVerdicts =
                verdicts == null ? null : FileDigest.describe(store, verdicts, VerdictTable.SCHEMA, cache);
        List<FileDigest.Found> both =
                Stream.of(ofAttempts, ofVerdicts).filter(Objects::nonNull).toList();
        return new ArchivedSegment(
                number,
                both.stream().mapToLong(FileDigest.Found::firstPosition).min().orElseThrow(),
                both.stream().mapToLong(FileDigest.Found::firstStampMs).min().orElseThrow(),
                both.stream().mapToLong(FileDigest.Found::lastStampMs).max().orElseThrow(),
                ofAttempts == null ? null : ofAttempts.file(),
                ofVerdicts == null ? null : ofVerdicts.file(),
                new RowsDigest(
                        ofAttempts == null ? 0 : ofAttempts.digest(), ofVerdicts == null ? 0 : ofVerdicts.digest()));
    }

    private record Splitter(AttemptTable.Writer attempts, ParquetWriter verdicts) implements RawSegment.Visitor {
        @Override
        public void attempt(long position, long stampMs, AttemptRows row) {
            attempts.writeRun(position, stampMs, row, 1);
        }

        @Override
        public void attempts(long firstPosition, long stampMs, AttemptRows rows) {
            attempts.writeAll(firstPosition, stampMs, rows);
        }

        @Override
        public void verdict(long position, long stampMs, FraudVerdict verdict) {
            VerdictTable.write(verdicts, position, stampMs, verdict);
        }
    }
}
