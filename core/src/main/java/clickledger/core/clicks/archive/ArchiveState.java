package clickledger.core.clicks.archive;

import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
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
    public record Day(int period, long endSegment, FileRef part) {
        @Format("archive.day")
        private record Lines(List<ArchivedSegment> segments) {}

        public static Day write(FileStore store, int period, List<ArchivedSegment> segments) {
            List<FileRef> files = segments.stream()
                    .flatMap(segment -> segment.files().stream())
                    .map(ArchiveFile::ref)
                    .toList();
            FileRef part =
                    CheckpointPart.write(store, ArchiveNames.ofDay(period), Wire.pack(new Lines(segments)), files);
            return new Day(period, segments.getLast().number() + 1, part);
        }

        public List<ArchivedSegment> read(FileStore store) {
            return Wire.unpack(CheckpointPart.read(store, part).state(), Lines.class)
                    .segments();
        }
    }
}
