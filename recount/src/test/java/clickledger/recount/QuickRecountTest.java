package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.storage.archive.EveryLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to its notes, its files or its room, a quick recount gives what the SQL gives, or fails. */
@Tag("slow")
class QuickRecountTest {
    private static final long START_MS = 21_000 * DAY_MS;
    private static final PeriodBorders BORDERS = new PeriodBorders(START_MS, START_MS + DAY_MS, 3_600_000);
    private static final ServiceDays DAYS = new ServiceDays(
            LocalDate.ofEpochDay(21_000),
            LongStream.range(0, ServiceDays.COUNT)
                    .mapToObj(back -> START_MS - back * DAY_MS)
                    .toList());
    private static final Notes.Room AMPLE = new Notes.Room(1 << 20, 64 << 20, 1000);

    private record Outcome(
            Map<Integer, Totals> partitions, Totals prior, Counts counts, long duplicates, long voids, long rows) {}

    enum Damage {
        HEAD,
        PRINTS,
        ROWS,
        TORN,
        LOST,
        OF_ANOTHER_FILE
    }

    @TempDir
    Path folder;

    private final List<RuntimeException> failures = new ArrayList<>();
    private Limits limits = new Limits(2, 256 << 20, 256 << 20);
    private List<SegmentFiles> manifest;
    private boolean stayedQuick;

    @Test
    void readsEveryReleasesLayoutWithSeveralRowGroupsAndTheirDictionaries() {
        manifest = StoredArchive.write(List.of(), traffic(660_000, 0), folder, () -> 140_000, EveryLayout::write);

        assertThat(quickly(new Notes.Room(300_000, 64 << 20, 1000))).isEqualTo(bySql());
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aDamagedNoteIsMadeAgain(Damage damage) throws IOException {
        archive(traffic(20_000, 0));
        Outcome right = quickly(AMPLE);
        Path note = noteOf(manifest.get(manifest.size() - 3));
        byte[] sound = Files.readAllBytes(note);
        byte[] bytes = sound.clone();
        switch (damage) {
            case HEAD -> bytes[100] ^= 1;
            case PRINTS -> bytes[3000] ^= 1;
            case ROWS -> bytes[bytes.length - 4] ^= 1;
            case TORN, LOST -> bytes = new byte[damage == Damage.TORN ? bytes.length : 0];
            case OF_ANOTHER_FILE -> bytes = Files.readAllBytes(noteOf(manifest.get(manifest.size() - 2)));
        }
        Files.write(note, bytes);

        assertThat(quickly(AMPLE)).isEqualTo(right).isEqualTo(bySql());
        assertThat(stayedQuick).isTrue();
        assertThat(note).hasBinaryContent(sound);
    }

    /** Only a few of that file's rows are read, so nothing but their ids can tell. */
    @Test
    void anEarlierNoteThatLeadsToOtherRowsIsMadeAgain() throws IOException {
        archive(traffic(20_000, 0));
        Outcome right = quickly(AMPLE);
        Path note = noteOf(lastOfTheDayBefore());
        byte[] bytes = Files.readAllBytes(note);
        for (int row = 1; row <= Note.open(note).orElseThrow().size(); row++) {
            bytes[bytes.length - Integer.BYTES * row] ^= 1;
        }
        Files.write(note, bytes);

        assertThat(quickly(AMPLE)).isEqualTo(right);
        assertThat(failures).singleElement().isInstanceOf(Note.WrongException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFileThatIsDamagedAfterItsNoteWasMadeIsNamed(boolean isOfThePeriod) throws IOException {
        archive(traffic(20_000, 0));
        quickly(AMPLE);
        String name = (isOfThePeriod ? manifest.get(manifest.size() - 3) : lastOfTheDayBefore())
                .attempts()
                .name();
        byte[] bytes = Files.readAllBytes(folder.resolve(name));
        bytes[bytes.length / 2] ^= 1;
        Files.move(
                Files.write(folder.resolve("damaged"), bytes),
                folder.resolve(name),
                StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> quickly(AMPLE))
                .isInstanceOf(BrokenArchiveException.class)
                .hasMessageStartingWith(name + " has changed");
    }

    @Test
    void aFileWithOtherRowsThanTheLogHadGivesNoResult() {
        archive(traffic(20_000, 0));
        SegmentFiles last = manifest.get(manifest.size() - 3);
        SegmentFiles.File file = last.attempts();
        manifest = new ArrayList<>(manifest);
        manifest.set(
                manifest.size() - 3,
                new SegmentFiles(
                        last.number(),
                        last.firstPosition(),
                        last.endPosition(),
                        last.firstStampMs(),
                        last.lastStampMs(),
                        new SegmentFiles.File(file.name(), file.sha256(), file.rowsDigest() + 1),
                        last.verdicts()));

        assertThatThrownBy(() -> quickly(AMPLE)).hasMessageContaining("doesn't hold the rows that the log had");
    }

    @Test
    void aSegmentThatTheManifestLeavesOutGivesNoResultEvenBetweenSlices() {
        archive(traffic(20_000, 0));
        manifest = new ArrayList<>(manifest);
        manifest.remove(manifest.size() - 3);

        assertThatThrownBy(() -> quickly(new Notes.Room(1, 64 << 20, 1000)))
                .hasMessageContaining("but the archive before it ends");
    }

    @Test
    void aSliceWithTooManyRepeatsIsDivided() {
        archive(traffic(20_000, 0));

        assertThat(quickly(new Notes.Room(1 << 20, 1000 * GatheredRows.BYTES_A_ROW, 1000)))
                .isEqualTo(bySql());
        assertThat(failures).isEmpty();
    }

    @Test
    void anIdWithMoreRowsThanFitLeavesTheRestToTheSql() {
        archive(traffic(20_000, 6000));

        assertThat(quickly(new Notes.Room(1 << 20, 1000 * GatheredRows.BYTES_A_ROW, 1000)))
                .isEqualTo(bySql());
        assertThat(failures).singleElement().isInstanceOf(NotedSlice.TooLargeException.class);
        assertThat(stayedQuick).isFalse();
    }

    @Test
    void soDoesADiskWithNoRoomForNotes() {
        archive(traffic(20_000, 0));
        limits = limits.withReserve(Long.MAX_VALUE / 2);

        assertThat(quickly(AMPLE)).isEqualTo(bySql());
        assertThat(stayedQuick).isFalse();
    }

    @Test
    void keepsOnlyTheNotesOfTheFilesThatItReadsWhole() throws IOException {
        archive(traffic(20_000, 0));
        Path stale = Files.createFile(
                Files.createDirectories(folder.resolve("notes")).resolve("stale.note"));

        quickly(AMPLE);

        assertThat(stale).doesNotExist();
        assertThat(noteOf(manifest.getFirst())).doesNotExist();
        assertThat(noteOf(lastOfTheDayBefore())).exists();
    }

    private void archive(List<LogRow> log) {
        manifest = StoredArchive.write(log, folder, () -> 1000);
    }

    private SegmentFiles lastOfTheDayBefore() {
        return manifest.stream()
                .filter(segment -> segment.lastStampMs() < BORDERS.firstStampMs())
                .toList()
                .getLast();
    }

    private Path noteOf(SegmentFiles segment) {
        return folder.resolve("notes").resolve(segment.attempts().sha256() + ".note");
    }

    private Outcome quickly(Notes.Room room) {
        try (PeriodRecount recount = start()) {
            recount.use(new Notes(folder.resolve("notes"), DAYS, room, failures::add));
            Outcome outcome = finish(recount);
            stayedQuick = recount.isQuick();
            return outcome;
        }
    }

    private Outcome bySql() {
        try (PeriodRecount recount = start()) {
            return finish(recount);
        }
    }

    private PeriodRecount start() {
        return new PeriodRecount(
                BORDERS,
                TestArchive.ONLY_SHARD,
                folder::resolve,
                limits,
                folder,
                new OldRows.Indexed(folder.resolve("index")));
    }

    private Outcome finish(PeriodRecount recount) {
        recount.advance(_ -> manifest, Long.MAX_VALUE);
        assertThat(recount.counts().duplicates()).isPositive();
        Map<Integer, Totals> partitions = new TreeMap<>(recount.partitions());
        partitions.values().removeIf(Totals.ZERO::equals);
        return new Outcome(
                partitions,
                recount.priorPeriods(),
                recount.counts(),
                recount.duplicatesDigest(),
                recount.voidsDigest(),
                recount.rowsDigest(0));
    }

    /** Three days up to the cut, with retries and voids after up to half a day, and some attempts of one stuck sender. */
    private static List<LogRow> traffic(int clicks, int stuck) {
        SplittableRandom random = new SplittableRandom(clicks);
        long[] ads = random.longs(3000, 1, Long.MAX_VALUE).toArray();
        List<LogRow> log = new ArrayList<>();
        for (int i = 0; i < clicks + stuck; i++) {
            long stampMs = BORDERS.cutMs() - 1 - random.nextLong(3 * DAY_MS);
            String id = i < stuck
                    ? "stuck"
                    : i % 50_000 == 7 ? "short-" + i : new UUID(random.nextLong(), random.nextLong()).toString();
            long ad = ads[random.nextInt(ads.length)];
            long eventTimeMs = stampMs - random.nextLong(random.nextInt(50) == 0 ? 2 * DAY_MS : 2000);
            log.add(new LogRow.Attempt(stampMs, id, ad / 7 + 1, ad, eventTimeMs, random.nextLong(1_000_000_000_000L)));
            long laterMs = stampMs + 1 + random.nextLong(DAY_MS / 2);
            if (laterMs < BORDERS.cutMs() && random.nextInt(20) == 0) {
                LogRow.Attempt click = (LogRow.Attempt) log.getLast();
                log.add(
                        random.nextInt(4) == 0
                                ? new LogRow.Verdict(laterMs, id, "v" + i, true, eventTimeMs)
                                : new LogRow.Attempt(
                                        laterMs, id, click.advertiserId(), ad, eventTimeMs, click.costMicros()));
            }
        }
        log.sort(Comparator.comparingLong(LogRow::stampMs));
        return log;
    }
}
