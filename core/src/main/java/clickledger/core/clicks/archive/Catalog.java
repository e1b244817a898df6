package clickledger.core.clicks.archive;

import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated part of the archive: which segments are listed, and which wait. It is a function of the log,
 * but for how many of the listed segments this replica has moved to {@link Days} yet.
 */
final class Catalog {
    private final Days days;
    private final List<ArchivedSegment> listed;
    private final ArrayDeque<SegmentInfo> unlisted = new ArrayDeque<>();

    Catalog(ReplicaContext context, ArchiveState state) {
        days = new Days(context.files(), context.spec().calendar(), state.days());
        listed = new ArrayList<>(state.listed());
        for (int i = 0; i < listed.size(); i++) {
            // A line under a wrong number would have that segment's files deleted, as if they had lost to its own.
            if (listed.get(i).number() != days.endSegment() + i) {
                throw new IllegalStateException("the checkpoint lists segment "
                        + listed.get(i).number() + " in place of " + (days.endSegment() + i));
            }
        }
    }

    ArchiveState state() {
        return new ArchiveState(days.all(), List.copyOf(listed));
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
        return days.endSegment() + listed.size();
    }

    long rolledCount() {
        return listedCount() + unlisted.size();
    }

    /** Null if it is unlisted, or in a closed day. */
    @Nullable
    ArchivedSegment listed(long number) {
        long index = number - days.endSegment();
        return index >= 0 && index < listed.size() ? listed.get((int) index) : null;
    }

    /** One that is rolled and not listed. */
    SegmentInfo unlisted(long number) {
        return unlisted.stream()
                .filter(segment -> segment.number() == number)
                .findFirst()
                .orElseThrow();
    }

    /** The stamp of the first row that is rolled and unlisted, or {@code otherwiseMs}. */
    long firstUnlistedStampMs(long otherwiseMs) {
        return unlisted.isEmpty() ? otherwiseMs : unlisted.element().firstStampMs();
    }

    Days days() {
        return days;
    }

    /** The listed segments that are in no closed day. */
    List<ArchivedSegment> recent() {
        return Collections.unmodifiableList(listed);
    }

    void close(ArchiveState.Day day) {
        days.add(day);
        listed.removeIf(segment -> segment.number() < day.endSegment());
    }
}
