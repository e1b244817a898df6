package clickledger.recount;

import clickledger.recount.SegmentFiles.Kind;
import java.util.Objects;

/** An archive file that a slice takes into account, and what its rows are to that slice. */
record NotedFile(SegmentFiles segment, Kind kind, Role role, Note note) {
    enum Role {
        /** They matter only if another row has their id. */
        EARLIER,
        /** Attempts of the slice, which need a closer look if their id has another row, or if they are backfilled. */
        NEW,
        /** Verdicts that may take effect in the slice, or end their wait there. */
        ACTING
    }

    SegmentFiles.File file() {
        return Objects.requireNonNull(segment.file(kind));
    }
}
