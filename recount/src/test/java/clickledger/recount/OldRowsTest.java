package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.recount.SegmentFiles.Kind;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What looking up old rows reads and carries. {@link RecountPropertyTest} checks that they are enough. */
@Tag("slow")
class OldRowsTest {
    private static final long START_MS = 21_000 * DAY_MS;
    private static final PeriodBorders BORDERS = new PeriodBorders(START_MS, START_MS + DAY_MS, 0);
    private static final long OLD_MS = START_MS - 40 * DAY_MS + DAY_MS / 2;

    private Path folder;

    private final List<LogRow> log = new ArrayList<>();
    private final Set<String> opened = new HashSet<>();
    private List<SegmentFiles> manifest;

    private record Outcome(long voided, Counts counts, long carriedAttempts, long carriedVerdicts) {}

    @BeforeEach
    void useAnAwkwardFolder(@TempDir Path temporary) throws IOException {
        folder = Files.createDirectory(temporary.resolve("it's [a] -- ${HOSTNAME} ${rows}"));
    }

    @Test
    void aVoidOnAnOldClickOpensOnlyThatClicksFile() {
        for (int i = 0; i < 60; i++) {
            click("c" + i, OLD_MS + i * 3_600_000L - DAY_MS);
            log.add(new LogRow.Verdict(OLD_MS + i * 3_600_000L, "c" + i, "v", false, null));
        }
        // A second off, so that it must also know that no other click is nearer.
        log.add(new LogRow.Verdict(START_MS, "c24", "w", true, OLD_MS + 1000));
        archive(10);
        Outcome first = recount();
        opened.clear();

        assertThat(recount()).isEqualTo(first).isEqualTo(new Outcome(1, Counts.ZERO, 1, 1));
        assertThat(opened).hasSize(3);
    }

    @Test
    void carriesOnlyTheEndsOfEachDayOfAChainAndStillFindsItsClick() {
        log.add(new LogRow.Attempt(START_MS - 6 * DAY_MS, "probe", 1, 1, START_MS - 6 * DAY_MS, 6));
        for (long stampMs = START_MS - 6 * DAY_MS + 1; stampMs < START_MS + DAY_MS; stampMs += DAY_MS / 10) {
            click("probe", stampMs);
        }
        archive(5);
        Outcome expected = new Outcome(0, new Counts(0, 10, 10, 0), 10, 0);

        assertThat(recount()).isEqualTo(expected);
        Scratch.delete(folder.resolve("index"));
        assertThat(recount(TestArchive.LIMITS.withReserve(Long.MAX_VALUE / 2))).isEqualTo(expected);
        assertThat(folder.resolve("index")).doesNotExist();
    }

    /** A day of so few rows keeps 14 bits of each hash. */
    @Test
    void isNotMisledByAnIdWhoseHashStartsAlike() {
        List<String> twins = new ArrayList<>();
        try (Database database = new Database(TestArchive.LIMITS, folder.resolve("spill"))) {
            database.query(
                    "SELECT 'c' || range AS id FROM range(9000000) WHERE hash(id) >> 44 = hash('probe') >> 44 LIMIT 1",
                    row -> twins.add(row.getString(1)));
        }
        long dayMs = START_MS - 3 * DAY_MS;
        click(twins.getFirst(), dayMs);
        log.add(new LogRow.Attempt(dayMs + 1, "probe", 1, 1, dayMs, 6));
        click(twins.getFirst(), dayMs + 2);
        for (int day = -2; day <= 0; day++) {
            click("probe", START_MS + day * DAY_MS);
        }
        archive(1);

        assertThat(recount()).isEqualTo(new Outcome(0, new Counts(0, 1, 1, 0), 2, 0));
    }

    @Test
    void readsRowsFromEveryPageAndGroupOrScansIfThatIsCheaper() {
        int clicks = 140_000;
        for (int i = 0; i < clicks; i++) {
            click("c" + i, OLD_MS + i);
        }
        for (int i = 0; i < clicks; i += 255) {
            log.add(new LogRow.Verdict(START_MS, "c" + i, "v", true, OLD_MS + i));
        }
        for (int i = 0; i < 12_000; i++) {
            click("d" + i, OLD_MS + 9 * DAY_MS);
            log.add(new LogRow.Verdict(START_MS, "d" + i, "v", true, OLD_MS + 9 * DAY_MS));
        }
        archive(clicks + 12_000);

        assertThat(recount()).isEqualTo(new Outcome(12_550, Counts.ZERO, 12_550, 0));
    }

    /** A rule may void millions of old clicks at once. */
    @Test
    void needsNoSpillHoweverManyOldClicksAreVoided() {
        int voids = Integer.getInteger("recount.oldVoids", 3000);
        for (int i = 0; i < voids; i++) {
            String clickId = "%036d".formatted(i);
            long stampMs = OLD_MS + i % 3 * DAY_MS;
            click(clickId, stampMs);
            log.add(new LogRow.Verdict(START_MS - 9 * DAY_MS, clickId, "earlier", false, null));
            log.add(new LogRow.Verdict(START_MS, clickId, "v", true, stampMs));
        }
        archive(Math.min(voids, 100_000));
        // So few are divided only if the plan is for less memory than there is.
        Limits limits = new Limits(2, 128 << 20, 0, Math.min(96 << 20, 3000L * voids));

        assertThat(recount(limits)).isEqualTo(new Outcome(voids, Counts.ZERO, voids, voids));
    }

    @Test
    void aDamagedIndexCostsOnlyTime() throws IOException {
        Outcome expected = voidOneOldClick();
        Path index = indexes().getFirst();
        byte[] sound = Files.readAllBytes(index);
        Files.write(index, new byte[sound.length]);

        assertThat(recount()).isEqualTo(expected);
        assertThat(recount()).isEqualTo(expected);
        assertThat(index).hasBinaryContent(sound);
    }

    @Test
    void usesNoIndexOfAnotherArchive() {
        Outcome expected = voidOneOldClick();
        log.clear();
        click("restored", OLD_MS);
        log.add(new LogRow.Verdict(START_MS, "restored", "v", true, OLD_MS));
        archive(1);

        assertThat(recount()).isEqualTo(expected);
    }

    /** Only the bytes that a lookup reads matter, and none of those may change a row unnoticed. */
    @ParameterizedTest
    @EnumSource
    void noFlippedBitInAnOldFileChangesARow(Kind kind) throws IOException {
        click("c", OLD_MS);
        log.add(new LogRow.Verdict(OLD_MS, "c", "v", true, OLD_MS, 7L, Rules.VERSION));
        archive(2);
        Path file = folder.resolve(manifest.getFirst().file(kind).name());
        List<Object> row = firstRow(kind, file);
        byte[] sound = Files.readAllBytes(file);
        int noticed = 0;
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
                bytes.seek(0);
                bytes.write(sound);
                bytes.seek(bit / Byte.SIZE);
                bytes.write(sound[bit / Byte.SIZE] ^ 1 << bit % Byte.SIZE);
                try {
                    assertThat(firstRow(kind, file)).as("bit %d", bit).isEqualTo(row);
                } catch (BrokenArchiveException _) {
                    noticed++;
                }
            }
        }
        assertThat(noticed).isPositive();
    }

    @Test
    void namesAnOldFileThatIsMissing() throws IOException {
        voidOneOldClick();
        String name = manifest.getFirst().attempts().name();
        Files.delete(folder.resolve(name));

        assertThatThrownBy(this::recount)
                .isInstanceOf(BrokenArchiveException.class)
                .hasMessageStartingWith(name);
    }

    @Test
    void indexesTheDayThatTheNextPeriodNeedsAndDropsThoseOutOfReach() throws IOException {
        click("a", START_MS - DAY_MS);
        click("b", START_MS);
        archive(1);
        Path index = Files.createDirectory(folder.resolve("index"));
        for (String name : List.of("attempts-2027-02-24-0", "attempts-2027-02-25-0", "verdicts-2027-02-24-0")) {
            Files.createFile(index.resolve(name + ".index"));
        }
        try (PeriodRecount recount = finished(TestArchive.LIMITS)) {
            recount.indexForNextPeriod();
        }

        assertThat(indexes())
                .map(file -> file.getFileName().toString().substring(0, 19))
                .containsExactly("attempts-2027-02-25", "attempts-2027-06-30", "verdicts-2027-02-24");
    }

    private static List<Object> firstRow(Kind kind, Path file) {
        try (PageReader pages = new PageReader("old", file)) {
            return kind.judgedColumns().stream()
                    .map(column -> pages.value(column, 0))
                    .toList();
        }
    }

    private Outcome voidOneOldClick() {
        click("c", OLD_MS);
        log.add(new LogRow.Verdict(START_MS, "c", "v", true, OLD_MS));
        archive(1);
        Outcome outcome = recount();
        assertThat(outcome).isEqualTo(new Outcome(1, Counts.ZERO, 1, 0));
        return outcome;
    }

    private List<Path> indexes() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("index"))) {
            return files.sorted().toList();
        }
    }

    private void click(String clickId, long stampMs) {
        log.add(new LogRow.Attempt(stampMs, clickId, 1, 1, stampMs, 5));
    }

    private void archive(int segmentRows) {
        log.sort(Comparator.comparingLong(LogRow::stampMs));
        manifest = StoredArchive.write(log, folder, () -> segmentRows);
    }

    private Outcome recount() {
        return recount(TestArchive.LIMITS);
    }

    private Outcome recount(Limits limits) {
        try (PeriodRecount recount = finished(limits)) {
            Map<Kind, Long> carried = new EnumMap<>(Kind.class);
            recount.writeCarriedRows().forEach(file -> carried.put(file.kind(), file.rows()));
            return new Outcome(
                    recount.priorPeriods().voided(),
                    recount.counts(),
                    carried.getOrDefault(Kind.ATTEMPTS, 0L),
                    carried.getOrDefault(Kind.VERDICTS, 0L));
        }
    }

    private PeriodRecount finished(Limits limits) {
        PeriodRecount recount = new PeriodRecount(
                BORDERS,
                TestArchive.ONLY_SHARD,
                name -> {
                    opened.add(name);
                    return folder.resolve(name);
                },
                limits,
                folder,
                new OldRows.Indexed(folder.resolve("index")));
        recount.advance(_ -> manifest, Long.MAX_VALUE);
        return recount;
    }
}
