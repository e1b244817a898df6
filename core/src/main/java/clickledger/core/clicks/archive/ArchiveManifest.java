package clickledger.core.clicks.archive;

import clickledger.core.io.Format;
import java.util.List;

/**
 * A part of one click shard's manifest, as one replica sees it.
 *
 * @param segments consecutive, in order
 * @param missing the numbers of those segments whose files the answering replica doesn't hold yet
 * @param archivedThroughMs every row stamped before it is in a listed file. It advances on an idle shard too
 * @param more whether another page follows
 */
@Format("archive.manifest")
public record ArchiveManifest(
        List<ArchivedSegment> segments, List<Long> missing, long archivedThroughMs, boolean more) {}
