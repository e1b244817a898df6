package clickledger.core.clicks.archive;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import org.jspecify.annotations.Nullable;

/** Writes and reads archive files. Safe for any thread. */
public interface ArchiveFormat {
    /**
     * Writes the segment's files durably, under the names that {@link ArchiveNames} gives.
     *
     * @param listed the segment's line in the manifest, if it has one: an earlier release's files are made as they were
     */
    ArchivedSegment write(FileStore store, ShardId shard, RawSegment segment, @Nullable ArchivedSegment listed);

    ArchivedRows.Reader open(FileStore store, ArchivedSegment segment);

    /**
     * Gives the rows of one file of a segment that no manifest describes.
     *
     * @throws clickledger.core.io.DamagedFileException if it doesn't have the hash that its name says
     */
    void scan(String name, byte[] content, RawSegment.Visitor visitor);

    /**
     * Decodes every value of the segment's files.
     *
     * @throws clickledger.core.io.DamagedFileException if a file is not as the segment describes it
     */
    RowsDigest digest(FileStore store, ArchivedSegment segment);

    /**
     * Works a segment's line out from its files, of which it has one or two. It decodes every value.
     *
     * @throws clickledger.core.io.DamagedFileException if a file lacks the hash that its name has
     */
    ArchivedSegment describe(FileStore store, long number, @Nullable FileRef attempts, @Nullable FileRef verdicts);
}
