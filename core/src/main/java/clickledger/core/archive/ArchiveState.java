package clickledger.core.archive;

import clickledger.core.ids.SegmentInfo;
import java.util.List;

/**
 * The archive's part of a checkpoint.
 *
 * @param unlisted the segments that are rolled but not yet listed
 */
public record ArchiveState(List<ArchivedSegment> listed, List<SegmentInfo> unlisted) {
    public static final ArchiveState EMPTY = new ArchiveState(List.of(), List.of());
}
