package clickledger.core.clicks.archive;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.Ancestry;
import clickledger.core.model.Birth;
import clickledger.core.replica.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of one click shard's manifest, as one replica sees it.
 *
 * @param segments consecutive, in order
 * @param missing the numbers of those segments whose files the answering replica doesn't hold yet
 * @param archivedThroughMs every row stamped before it is in a listed file. It advances on an idle shard too
 * @param more whether another page follows
 * @param births all in the history up to {@code archivedThroughMs}, and perhaps later ones; null if there are none
 */
@Format("archive.manifest")
public record ArchiveManifest(
        List<ArchivedSegment> segments,
        List<Long> missing,
        long archivedThroughMs,
        boolean more,
        @Since(3) @Nullable List<Birth> births) {
    public Ancestry ancestryOf(ShardId shard) {
        return new Ancestry(shard, births == null ? List.of() : births);
    }
}
