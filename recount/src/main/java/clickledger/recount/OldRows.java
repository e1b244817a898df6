package clickledger.recount;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a recount gets the rows that are older than the segments that it reads whole. */
public sealed interface OldRows {
    /** For an archive that has every file that a row points to, as the exports of release 0.2.0 have. */
    OldRows IN_WHOLE_FILES = new Carried(null, null);

    /** It looks them up in the archive, with indexes that it keeps in a folder. Recounts of one shard can share that. */
    record Indexed(Path folder, IndexLenders lenders) implements OldRows {
        public Indexed(Path folder) {
            this(folder, IndexLenders.NONE);
        }
    }

    /** The recount that sealed the period has looked them up. A kind with no rows has no file. */
    record Carried(SegmentFiles.@Nullable File attempts, SegmentFiles.@Nullable File verdicts) implements OldRows {
        SegmentFiles.@Nullable File file(SegmentFiles.Kind kind) {
            return kind == SegmentFiles.Kind.ATTEMPTS ? attempts : verdicts;
        }
    }
}
