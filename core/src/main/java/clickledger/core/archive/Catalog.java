package clickledger.core.archive;

import clickledger.core.ids.SegmentInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated part of the archive: which segments are listed, and which wait. It is a function of the log. */
final class Catalog {
    private final List<ArchivedSegment> listed;
    private final ArrayDeque<SegmentInfo> unlisted;

    Catalog(ArchiveState state) {
        listed = new ArrayList<>(state.listed());
        unlisted = new ArrayDeque<>(state.unlisted());
    }

    ArchiveState state() {
        return new ArchiveState(List.copyOf(listed), List.copyOf(unlisted));
    }

    void rolled(SegmentInfo segment) {
        if (segment.number() != rolledCount()) {
            throw new IllegalStateException(segment + " was rolled, but " + rolledCount() + " is next");
        }
        unlisted.add(segment);
    }

    /** Lists the segment if it is the next one and describes the rows that were rolled; a repeat changes nothing. */
    boolean list(ArchivedSegment segment) {
        SegmentInfo next = unlisted.peek();
        if (next == null
                || next.number() != segment.number()
                || next.firstPosition() != segment.firstPosition()
                || next.endPosition() != segment.endPosition()) {
            return false;
        }
        unlisted.remove();
        listed.add(segment);
        return true;
    }

    long listedCount() {
        return listed.size();
    }

    long rolledCount() {
        return listedCount() + unlisted.size();
    }

    @Nullable
    ArchivedSegment listed(long number) {
        return number < listed.size() ? listed.get((int) number) : null;
    }

    /** The stamp of the first row that is rolled and unlisted, or {@code otherwiseMs}. */
    long firstUnlistedStampMs(long otherwiseMs) {
        return unlisted.isEmpty() ? otherwiseMs : unlisted.element().firstStampMs();
    }

    List<ArchivedSegment> overlapping(ReadManifest range, int limit) {
        return listed.stream()
                .skip(range.fromSegment())
                .dropWhile(segment -> segment.lastStampMs() < range.fromMs())
                .takeWhile(segment -> segment.firstStampMs() < range.toMs())
                .limit(limit)
                .toList();
    }
}
