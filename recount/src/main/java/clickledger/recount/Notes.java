package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;

import clickledger.recount.NotedFile.Role;
import clickledger.recount.SegmentFiles.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What makes a recount quick: a folder with a {@link Note} for each file that one shard's period reads whole. It is a cache. Each is made
 * from a file whose SHA-256 was checked, and named after that, so one that is lost or is of another archive costs only time.
 *
 * @param days for the sums by source
 * @param onFailure hears of each failure that the recount goes on from, by making the notes again or by the SQL alone
 */
public record Notes(Path folder, ServiceDays days, Room room, Consumer<RuntimeException> onFailure) {
    /**
     * What one slice may take.
     *
     * @param rows how many it should have. Each slice searches all notes, so larger ones cost less
     * @param gatheredBytes off the heap, where its lists take a fifth as much
     */
    public record Room(long rows, long gatheredBytes, long sourceSums) {
        /** One row in five may then be gathered, with half of the memory left to the database. */
        private static final int BYTES_A_ROW = 64;

        public static Room within(Limits limits) {
            long bytes = Math.min(limits.memoryBytes(), Runtime.getRuntime().maxMemory() / 2);
            return new Room(bytes / BYTES_A_ROW, bytes / 2, bytes / 4 / GrossSources.BYTES_A_SUM);
        }
    }

    private record Listed(SegmentFiles segment, Kind kind, Path note) {}

    private static final String SUFFIX = ".note";

    /** Makes the notes that it lacks. */
    NotedSlice open(SliceRules slice, ProvenArchive archive, Limits limits, long freeBytes) {
        long wholeFromMs = slice.borders().wholeFromMs();
        List<Listed> listed = list(archive, wholeFromMs, slice.toMs() - 1);
        deleteAllBut(list(archive, wholeFromMs, Long.MAX_VALUE));
        long missingRows = listed.stream()
                .filter(file -> file.kind() == Kind.ATTEMPTS && !Files.exists(file.note()))
                .mapToLong(file -> file.segment().rows())
                .sum();
        if (missingRows > 0 && freeBytes - limits.reserveBytes() < 2 * Note.BYTES_A_ROW * missingRows) {
            throw new IllegalStateException("the disk has no room for notes");
        }
        RecountWorkers workers = new RecountWorkers(limits.threads());
        NotedFile[] files = new NotedFile[listed.size()];
        workers.run(files.length, number -> {
            Listed file = listed.get(number);
            Optional<Note> kept = Note.open(file.note());
            Note note = kept.isPresent()
                    ? kept.get()
                    : Note.make(
                            archive.checked(
                                    Objects.requireNonNull(file.segment().file(file.kind()))),
                            file.note());
            files[number] = new NotedFile(file.segment(), file.kind(), roleOf(file, slice), note);
        });
        GrossSources sources = new GrossSources(days, room.sourceSums());
        return new NotedSlice(slice, List.of(files), archive, workers, room.gatheredBytes(), sources);
    }

    private List<Listed> list(ProvenArchive archive, long firstMs, long lastMs) {
        List<Listed> listed = new ArrayList<>();
        for (Kind kind : List.of(Kind.VERDICTS, Kind.ATTEMPTS)) {
            for (SegmentFiles segment : archive.overlapping(kind, firstMs, lastMs)) {
                listed.add(new Listed(
                        segment,
                        kind,
                        folder.resolve(
                                Objects.requireNonNull(segment.file(kind)).sha256() + SUFFIX)));
            }
        }
        return listed;
    }

    private static Role roleOf(Listed file, SliceRules slice) {
        boolean isNew = file.segment().overlaps(slice.fromMs(), slice.toMs() - 1);
        if (file.kind() == Kind.ATTEMPTS) {
            return isNew ? Role.NEW : Role.EARLIER;
        }
        // A period reports the verdicts whose day of waiting ends within it.
        long firstEndMs = Math.max(slice.fromMs(), slice.borders().startMs());
        long lastEndMs = Math.min(slice.toMs(), slice.borders().endMs()) - 1;
        return isNew || (firstEndMs <= lastEndMs && file.segment().overlaps(firstEndMs - DAY_MS, lastEndMs - DAY_MS))
                ? Role.ACTING
                : Role.EARLIER;
    }

    private void deleteAllBut(List<Listed> needed) {
        Set<Path> kept = needed.stream().map(Listed::note).collect(Collectors.toSet());
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            files.filter(file -> !kept.contains(file)).forEach(Scratch::delete);
        } catch (IOException e) {
            throw new UncheckedIOException("can't tidy " + folder, e);
        }
    }
}
