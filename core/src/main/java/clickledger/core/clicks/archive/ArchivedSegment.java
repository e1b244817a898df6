package clickledger.core.clicks.archive;

import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of a click shard's manifest. Between them, its files hold every position from {@code firstPosition} up to
 * {@link #endPosition} exactly once. A file is absent if it would have no rows.
 *
 * @param lastStampMs the stamp of the last row, inclusive
 * @param digest of the rows in the log, which the files were found to match; absent before that, and if 0.2.0 listed them
 */
@Format("archive.segment")
public record ArchivedSegment(
        long number,
        long firstPosition,
        long firstStampMs,
        long lastStampMs,
        @Nullable ArchiveFile attempts,
        @Nullable ArchiveFile verdicts,
        @Since(1) @Nullable RowsDigest digest) {

    /** As its writer describes it. */
    public ArchivedSegment(
            long number,
            long firstPosition,
            long firstStampMs,
            long lastStampMs,
            @Nullable ArchiveFile attempts,
            @Nullable ArchiveFile verdicts) {
        this(number, firstPosition, firstStampMs, lastStampMs, attempts, verdicts, null);
    }

    public List<ArchiveFile> files() {
        return Stream.of(attempts, verdicts).filter(Objects::nonNull).toList();
    }

    /** The next segment's first position. */
    public long endPosition() {
        return firstPosition + files().stream().mapToLong(ArchiveFile::rows).sum();
    }

    public ArchivedSegment withDigest(RowsDigest matched) {
        return new ArchivedSegment(number, firstPosition, firstStampMs, lastStampMs, attempts, verdicts, matched);
    }

    ArchivedSegment withoutDigest() {
        return new ArchivedSegment(number, firstPosition, firstStampMs, lastStampMs, attempts, verdicts);
    }

    boolean describes(SegmentInfo rolled) {
        // A manifest says nothing of backfills.
        return info().equals(new SegmentInfo(
                rolled.number(),
                rolled.firstPosition(),
                rolled.attempts(),
                rolled.verdicts(),
                rolled.firstStampMs(),
                rolled.lastStampMs()));
    }

    SegmentInfo info() {
        return new SegmentInfo(number, firstPosition, rows(attempts), rows(verdicts), firstStampMs, lastStampMs);
    }

    private static int rows(@Nullable ArchiveFile file) {
        return file == null ? 0 : file.rows();
    }
}
