package clickledger.core.archive;

import clickledger.core.ids.ArchivedRows;
import clickledger.core.ids.RawSegment;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import java.util.List;

/** Writes and reads archive files. Safe for any thread; it blocks, so keep it off the loop. */
public interface ArchiveFormat {
    /** Writes the segment's files durably, under the names that {@link ArchiveNames} gives. */
    ArchivedSegment write(FileStore store, ShardId shard, RawSegment segment);

    /** The attempts at these rising positions. It reads only the pages that hold them. */
    List<ArchivedRows.Row> attemptsAt(FileStore store, ArchivedSegment segment, long[] positions);

    /** Visits all attempts in order, then all verdicts in order. */
    void scan(FileStore store, ArchivedSegment segment, RawSegment.Visitor visitor);

    ArchivedRows.Search search(FileStore store, ArchivedSegment segment);
}
