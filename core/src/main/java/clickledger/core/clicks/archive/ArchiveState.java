package clickledger.core.clicks.archive;

import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archive's part of a checkpoint.
 *
 * @param listed the segments that follow those of the days
 * @param carried the {@link RecountEvidence} that no day names yet; null if there are none
 */
public record ArchiveState(
        List<Day> days,
        List<ArchivedSegment> listed,
        @Since(1) @Nullable List<Carried> carried) {
    public static final ArchiveState EMPTY = new ArchiveState(List.of(), List.of());

    public ArchiveState(List<Day> days, List<ArchivedSegment> listed) {
        this(days, listed, null);
    }

    /** The listed files; those of closed days through their parts. */
    public List<FileRef> files() {
        return Stream.of(
                        days.stream().map(Day::part),
                        listed.stream()
                                .flatMap(segment -> segment.files().stream())
                                .map(ArchiveFile::ref),
                        carriedOrNone().stream().map(Carried::file).distinct())
                .flatMap(files -> files)
                .toList();
    }

    public ArchiveState withoutDaysThrough(int period) {
        return new ArchiveState(after(period, days), listed, carried);
    }

    /** The last of the days up to the period stays, since a reader knows by an earlier segment that it has missed none. */
    static List<Day> after(int period, List<Day> days) {
        int old = (int) days.stream().filter(day -> day.period() <= period).count();
        return List.copyOf(days.subList(Math.max(0, old - 1), days.size()));
    }

    List<Carried> carriedOrNone() {
        return carried == null ? List.of() : carried;
    }

    /** A file, and the segment that was open when it was logged. The part of that segment's day will name it. */
    public record Carried(long segment, FileRef file) {}

    /**
     * The segments that were stamped from the cut of the period before up to this period's, as one file.
     *
     * @param endSegment the number of the first segment after them
     */
    public record Day(int period, long endSegment, FileRef part) {
        @Format("archive.day")
        private record Lines(List<ArchivedSegment> segments) {}

        public static Day write(FileStore store, int period, List<ArchivedSegment> segments, List<FileRef> carried) {
            List<FileRef> files = Stream.concat(
                            segments.stream()
                                    .flatMap(segment -> segment.files().stream())
                                    .map(ArchiveFile::ref),
                            carried.stream())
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
