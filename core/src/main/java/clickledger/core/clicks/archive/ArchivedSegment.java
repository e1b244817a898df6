package clickledger.core.clicks.archive;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of a click shard's manifest. Between them, its files hold every position from {@code firstPosition} up to
 * {@link #endPosition} exactly once. A file is absent if it would have no rows.
 *
 * @param lastStampMs the stamp of the last row, inclusive
 */
public record ArchivedSegment(
        long number,
        long firstPosition,
        long firstStampMs,
        long lastStampMs,
        @Nullable ArchiveFile attempts,
        @Nullable ArchiveFile verdicts) {

    public List<ArchiveFile> files() {
        return Stream.of(attempts, verdicts).filter(Objects::nonNull).toList();
    }

    /** The next segment's first position. */
    public long endPosition() {
        return firstPosition + files().stream().mapToLong(ArchiveFile::rows).sum();
    }
}
