package clickledger.bench.rig.past;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdLinks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The archive of the days before the real ones. A day's files of one table are hard links of one file, so five years
 * take their names' room in the folders, and few inodes and blocks.
 */
final class StandIns {
    private final Past past;
    private final MemoryFileStore models = new MemoryFileStore();
    private final ArchivedSegment model;

    private interface Maker {
        void make(Path path, FileRef file, byte[] content) throws IOException;
    }

    StandIns(Past past) {
        this.past = past;
        Past oneSegment = new Past(past.spec(), 1, 1, 1);
        RealDays real = new RealDays(oneSegment, models);
        model = real.write().days().getFirst().read(models).getFirst();
    }

    List<ArchiveState.Day> writeManifests(FileStore files) {
        List<ArchiveState.Day> days = new ArrayList<>();
        for (int day = 0; day < past.firstRealDay(); day++) {
            days.add(ArchiveState.Day.write(files, past.period(day), segmentsOf(day), List.of()));
        }
        return days;
    }

    /** The first {@code coldDays} are links to what {@link #linkCopies} makes. */
    void linkHot(Path hot, Path cold, int coldDays) throws IOException {
        for (int day = 0; day < past.firstRealDay(); day++) {
            Maker first = day < coldDays
                    ? (path, file, _) ->
                            Files.createSymbolicLink(path, hot.relativize(cold.resolve(ColdLinks.coldName(file))))
                    : (path, _, content) -> Files.write(path, content);
            link(day, file -> hot.resolve(file.name()), first);
        }
    }

    /** Makes the first days' files in a cold folder or a backup. */
    void linkCopies(int days, Function<FileRef, Path> pathOf) throws IOException {
        for (int day = 0; day < Math.min(days, past.firstRealDay()); day++) {
            link(day, pathOf, (path, _, content) -> Files.write(path, content));
        }
    }

    private void link(int day, Function<FileRef, Path> pathOf, Maker maker) throws IOException {
        List<ArchivedSegment> segments = segmentsOf(day);
        for (int table = 0; table < model.files().size(); table++) {
            FileRef first = segments.getFirst().files().get(table).ref();
            Path original = pathOf.apply(first);
            maker.make(
                    original, first, models.bytes(model.files().get(table).ref().name()));
            for (ArchivedSegment segment : segments.subList(1, segments.size())) {
                Files.createLink(pathOf.apply(segment.files().get(table).ref()), original);
            }
        }
    }

    private List<ArchivedSegment> segmentsOf(int day) {
        return LongStream.range(past.firstSegment(day), past.firstSegment(day + 1))
                .mapToObj(number -> new ArchivedSegment(
                        number,
                        past.firstPosition(number),
                        past.stampMs(number),
                        past.stampMs(number),
                        file("attempts", number, Objects.requireNonNull(model.attempts()), Past.CLAIMED_ATTEMPTS),
                        file("verdicts", number, Objects.requireNonNull(model.verdicts()), 1),
                        model.digest()))
                .toList();
    }

    private ArchiveFile file(String table, long segment, ArchiveFile like, int rows) {
        String name = ArchiveNames.of(table, ShardId.click(0), segment, like.sha256());
        FileRef ref = new FileRef(name, like.ref().sizeBytes(), like.ref().crc32c());
        return new ArchiveFile(ref, like.sha256(), rows, past.stampMs(segment), past.stampMs(segment));
    }
}
