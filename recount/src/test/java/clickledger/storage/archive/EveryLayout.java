package clickledger.storage.archive;

import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import java.util.Set;

/** Writes segments in each release's layout in turn. The oldest lose a verdict's advertiser and version, and none has a backfill. */
public final class EveryLayout {
    private EveryLayout() {}

    public static ArchivedSegment write(FileStore store, ShardId shard, RawSegment segment, ArchivedSegment listed) {
        ParquetLayout[] layouts = ParquetLayout.values();
        return new ParquetArchive()
                .write(
                        store,
                        shard,
                        segment,
                        listed,
                        Set.of(layouts[(int) (segment.info().number() % layouts.length)]));
    }
}
