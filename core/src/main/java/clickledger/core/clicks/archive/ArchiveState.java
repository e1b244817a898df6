package clickledger.core.clicks.archive;

import clickledger.core.io.FileRef;
import java.util.List;
import java.util.stream.Stream;

/**
 * The archive's part of a checkpoint.
 *
 * @param listed the segments that follow those of the days
 */
public record ArchiveState(List<Day> days, List<ArchivedSegment> listed) {
    public static final ArchiveState EMPTY = new ArchiveState(List.of(), List.of());

    /** The listed files; those of closed days through their parts. */
    public List<FileRef> files() {
        return Stream.concat(
                        days.stream().map(Day::part),
                        listed.stream()
                                .flatMap(segment -> segment.files().stream())
                                .map(ArchiveFile::ref))
                .toList();
    }

    /**
     * The segments that were stamped from the cut of the period before up to this period's, as one file.
     *
     * @param endSegment the number of the first segment after them
     */
    public record Day(int period, long endSegment, FileRef part) {}
}
