package clickledger.recount;

import static clickledger.recount.Model.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class PeriodRecountTest {
    private static final long START_MS = 21_000 * DAY_MS;
    private static final PeriodBorders BORDERS = new PeriodBorders(START_MS, START_MS + DAY_MS, 0);

    private Path folder;

    @BeforeEach
    void useAnAwkwardFolder(@TempDir Path temporary) throws IOException {
        folder = Files.createDirectory(temporary.resolve("it's [a] cost_micros=1 ${x}"));
    }

    @Test
    void readsOnlyTheOldDaysThatAVoidPointsTo() {
        List<LogRow> log = new ArrayList<>();
        for (int day = -70; day <= 0; day++) {
            log.add(click("c" + day, START_MS + day * DAY_MS + 1000));
        }
        log.add(new LogRow.Verdict(START_MS + 2000, "c-40", "v", true, START_MS - 40 * DAY_MS + 1000));
        try (PeriodRecount recount = recount(TestArchive.write(log, folder, () -> 1))) {
            assertThat(recount.priorPeriods().voided()).isEqualTo(1);
            assertThat(recount.priorPeriods().costMicros()).isEqualTo(BigInteger.valueOf(-5));
            assertThat(recount.filesRead().keySet())
                    .map(name -> name.replace(".parquet", ""))
                    .containsExactly(
                            "attempts-29", "attempts-30", "attempts-31", "attempts-69", "attempts-70", "verdicts-71");
        }
    }

    @Test
    void followsAChainOfDuplicatesBackToItsClick() {
        List<LogRow> log = new ArrayList<>(
                List.of(new LogRow.Attempt(START_MS - 9 * DAY_MS, "c", 1, 1, START_MS - 9 * DAY_MS, 6)));
        for (int day = -8; day <= 0; day++) {
            log.add(click("c", START_MS + day * DAY_MS));
        }
        try (PeriodRecount recount = recount(TestArchive.write(log, folder, () -> 1))) {
            assertThat(recount.counts()).isEqualTo(new Counts(0, 1, 1, 0));
        }
    }

    @Test
    void findsRepeatsInEveryRangeOfIds() {
        List<LogRow> log = IntStream.range(0, 420)
                .mapToObj(i -> click("c" + i % 400, START_MS))
                .toList();
        List<SegmentFiles> manifest = TestArchive.write(log, folder, () -> 100);
        Limits tiny = new Limits(1, 256 << 20, 1 << 20, 300);
        try (PeriodRecount recount = start(folder::resolve, tiny)) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.counts().duplicates()).isEqualTo(20);
        }
    }

    /** A stuck sender's rows all fall into one range, however many ranges there are. */
    @Test
    void needsNoDiskWhenOneIdIsRetriedWithoutEnd() {
        int rows = Integer.getInteger("recount.retries", 2_000_000);
        List<SegmentFiles> manifest = List.of(generate(0, rows, "repeat('x', 36)", "5"));
        try (PeriodRecount recount = start(folder::resolve, new Limits(2, 128 << 20, 0))) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.counts().duplicates()).isEqualTo(rows - 1);
        }
    }

    /** As from a file whose column of ids is a constant. Its rows take turns between two clicks, so each is a link of a long chain. */
    @Test
    void aBackfillOfOneIdIsNotComparedRowWithRow() {
        int rows = 300_000;
        List<SegmentFiles> manifest = List.of(
                generate(0, rows, "'c'", "5", "${now} - range - range % 2 * 5 * " + DAY_MS, ", 'outage' AS backfill"));
        try (PeriodRecount recount = start(folder::resolve, new Limits(2, 128 << 20, 1 << 30))) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.counts().duplicates()).isEqualTo(rows - 2);
        }
    }

    /** There are 30 billion pairs of a void and a row. */
    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES)
    void norVoidWithRow() {
        int rows = 300_000;
        List<SegmentFiles> manifest = List.of(
                generate(0, rows, "repeat('x', 36)", "5", "${now} - 1 - range", ", 'outage' AS backfill"),
                voidsAt(rows, 100_000, "${now} - 2 - range % 10"));
        try (PeriodRecount recount = start(folder::resolve, new Limits(2, 256 << 20, 1 << 30))) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.priorPeriods().voided()).isOne();
        }
    }

    @Test
    void aBackfillOfManyIdsNeedsNoDisk() {
        int rows = Integer.getInteger("recount.backfilled", 500_000);
        List<SegmentFiles> manifest = List.of(
                generate(0, rows, "md5(range::VARCHAR)", "5", "${now} - 3 * " + DAY_MS, ", 'outage' AS backfill"));
        try (PeriodRecount recount = start(folder::resolve, new Limits(2, 128 << 20, 0))) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.priorPeriods().clicks()).isEqualTo(rows);
        }
    }

    /** Each retry has a time of its own, and the void gives that of a retry. */
    @Test
    void norWhenThatIdIsVoided() {
        int rows = 3_000_000;
        List<SegmentFiles> manifest =
                List.of(generate(0, rows, "repeat('x', 36)", "5", "${now} - range"), voidAt(rows, "${now} - 7"));
        try (PeriodRecount recount = start(folder::resolve, new Limits(2, 128 << 20, 0))) {
            // The retries alone must fit.
            recount.advance(_ -> manifest, manifest.getLast().firstStampMs());
            assertThat(recount.counts().duplicates()).isEqualTo(rows - 1);
        }
        try (PeriodRecount recount = start(folder::resolve, new Limits(2, 128 << 20, 0))) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.partitions().values()).singleElement().matches(totals -> totals.voided() == 1);
        }
    }

    /** The void is as far from the last retry's time as it may be, or a millisecond further. */
    @Test
    void suchAVoidStillSeesEveryRetrysTime() {
        int rows = 1 << 20;
        SegmentFiles retries = generate(0, rows, "repeat('x', 36)", "5", "${now} - range");
        long horizonMs = DAY_MS + 300_000;
        for (int further = 0; further <= 1; further++) {
            List<SegmentFiles> manifest =
                    List.of(retries, voidAt(rows, "${now} - " + (rows - 1 + horizonMs + further)));
            try (PeriodRecount recount = start(folder::resolve, new Limits(2, 128 << 20, 0))) {
                recount.advance(_ -> manifest, Long.MAX_VALUE);
                assertThat(recount.partitions().values().iterator().next().voided())
                        .isEqualTo(1 - further);
            }
        }
    }

    private SegmentFiles voidAt(long position, String time) {
        return voidsAt(position, 1, time);
    }

    private SegmentFiles voidsAt(long position, int count, String time) {
        Path file = folder.resolve("verdicts-1.parquet");
        long stampMs = START_MS + position / 1000;
        try (Database database = new Database(TestArchive.LIMITS, folder.resolve("spill"))) {
            database.set("file", Database.literal(file));
            database.set("now", START_MS);
            database.execute("""
                    COPY (SELECT %d + range AS position, %d::BIGINT AS stamp_ms, repeat('x', 36) AS click_id, 'v' || range AS verdict_id,
                        'void' AS action, (%s)::BIGINT AS event_time_ms, NULL::BIGINT AS advertiser_id, 2::BIGINT AS rules_version
                        FROM range(%d))
                    TO ${file}""".formatted(position, stampMs, time, count));
        }
        SegmentFiles.File verdicts = new SegmentFiles.File(file.getFileName().toString(), Hashing.of(file));
        return new SegmentFiles(1, position, position + count, stampMs, stampMs, null, verdicts);
    }

    @Test
    void needsNoDiskHoweverManyIdsRepeat() {
        int ids = Integer.getInteger("recount.repeats", 300_000);
        String id = "md5((range % " + ids + ")::VARCHAR)";
        List<SegmentFiles> manifest = List.of(generate(0, ids, id, "5"), generate(1, ids, id, "6"));
        long memoryBytes = (long) Integer.getInteger("recount.mib", 128) << 20;
        try (PeriodRecount recount = start(folder::resolve, new Limits(2, memoryBytes, 0))) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.counts()).isEqualTo(new Counts(0, ids, ids, 0));
            assertThat(recount.partitions().values())
                    .singleElement()
                    .matches(totals -> totals.costMicros().longValueExact() == 5L * ids);
            assertThat(recount.moveFindings(folder.resolve("findings"))).isFalse();
        }
    }

    /** Each statement in turn meets a file that can't be read, late in its scan, and for that statement only. */
    @Test
    void neverTakesAFailedReadForTheEndOfTheRows() throws IOException {
        int rows = 20_000;
        List<SegmentFiles> manifest = IntStream.range(0, 4)
                .mapToObj(number -> generate(number, rows, "'c' || range % " + 3 * rows, "5"))
                .toList();
        byte[] bytes = Files.readAllBytes(folder.resolve("attempts-3.parquet"));
        Arrays.fill(bytes, 4, bytes.length * 3 / 4, (byte) 0xff);
        Path unreadable = Files.write(folder.resolve("unreadable.parquet"), bytes);
        AtomicInteger reads = new AtomicInteger();
        AtomicInteger failing = new AtomicInteger();
        Function<String, Path> locate =
                name -> name.equals("attempts-3.parquet") && reads.incrementAndGet() == failing.get()
                        ? unreadable
                        : folder.resolve(name);
        try (PeriodRecount recount = start(locate, TestArchive.LIMITS)) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.counts().duplicates()).isEqualTo(rows);
        }
        for (int read = reads.get(); read > 0; read--) {
            reads.set(0);
            failing.set(read);
            try (PeriodRecount recount = start(locate, TestArchive.LIMITS)) {
                assertThatThrownBy(() -> recount.advance(_ -> manifest, Long.MAX_VALUE), "read %d", read);
                assertThatThrownBy(() -> recount.advance(_ -> manifest, Long.MAX_VALUE))
                        .hasMessageContaining("an earlier step of this recount failed");
            }
        }
    }

    @Test
    void noticesAnIdOfAnotherShard() {
        // The CRC-32C of "123456789" is 0xE3069283, so its partition is 131: in the second of four shards.
        List<SegmentFiles> manifest = TestArchive.write(List.of(click("123456789", START_MS)), folder, () -> 1);
        for (int shard = 0; shard < 4; shard++) {
            try (PeriodRecount recount =
                    new PeriodRecount(BORDERS, new ShardShare(shard, 4), folder::resolve, TestArchive.LIMITS, folder)) {
                Throwable failure = catchThrowable(() -> recount.advance(_ -> manifest, Long.MAX_VALUE));
                if (shard == 1) {
                    assertThat(failure).isNull();
                } else {
                    assertThat(failure)
                            .hasMessage("attempts-0.parquet has 1 rows whose click_id belongs to another shard");
                }
            }
        }
    }

    /** The click is retried as often, and no step may sort the rows of either or compare them with each other. */
    @Test
    void needsNoDiskWhenOneVoidIsRepeatedWithoutEnd() {
        int rows = Integer.getInteger("recount.voids", 1_000_000);
        List<SegmentFiles> manifest = new ArrayList<>(List.of(generate(0, rows, "'c'", "5")));
        long firstMs = manifest.getFirst().lastStampMs();
        Path file = folder.resolve("verdicts-1.parquet");
        try (Database database = new Database(TestArchive.LIMITS, folder.resolve("spill"))) {
            database.set("file", Database.literal(file));
            database.set("now", firstMs);
            database.set("rows", rows);
            database.execute("""
                    COPY (SELECT range + ${rows} AS position, ${now} + range // 100 AS stamp_ms, 'c' AS click_id,
                        repeat('v', 36) AS verdict_id, 'void' AS action, ${now} + 1 AS event_time_ms, 2::BIGINT AS rules_version
                        FROM range(${rows}))
                    TO ${file}""");
        }
        SegmentFiles.File verdicts = new SegmentFiles.File("verdicts-1.parquet", Hashing.of(file));
        manifest.add(new SegmentFiles(1, rows, 2L * rows, firstMs, firstMs + (rows - 1) / 100, null, verdicts));
        try (PeriodRecount recount = new PeriodRecount(
                BORDERS, TestArchive.ONLY_SHARD, folder::resolve, new Limits(2, 128 << 20, 0), folder)) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.partitions().values()).extracting(Totals::voided).containsExactly(1L);
        }
    }

    /** The two clicks share a stamp. Once the retry of one has left the horizon, only the other has an attempt within it. */
    @Test
    void findsTheOneRepeatThatABackfillsTieLetsThrough() {
        long tiedMs = START_MS + 1000 - DAY_MS - 300_000;
        LogRow.Attempt old = new LogRow.Attempt(tiedMs, "c", 1, 1, tiedMs - 5 * DAY_MS, 7, "outage");
        List<LogRow> log = List.of(
                click("c", tiedMs),
                old,
                new LogRow.Attempt(START_MS, "c", 1, 1, old.eventTimeMs(), 7, "outage"),
                new LogRow.Verdict(START_MS, "c", "v", true, null),
                new LogRow.Verdict(START_MS + 2000, "c", "v", true, null),
                new LogRow.Attempt(START_MS + 3000, "c", 1, 1, START_MS - 9 * DAY_MS, 9, "outage"),
                new LogRow.Verdict(START_MS + 4000, "c", "v", true, null));
        List<SegmentFiles> manifest = TestArchive.write(log, folder, () -> 10);
        try (PeriodRecount recount = start(folder::resolve, TestArchive.LIMITS)) {
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.priorPeriods().voided()).isOne();
            assertThat(recount.priorPeriods().costMicros()).isEqualTo(9 - 7);
        }
    }

    /** A repeat in the middle is the first that is not rejected. Without it, a void for no click would take the key. */
    @Test
    void findsTheOneRepeatOfAVoidThatTakesEffect() {
        long heldMs = START_MS + 2000 - 62 * DAY_MS - 1;
        long firstMs = START_MS - 30 * 3_600_000;
        List<LogRow> log = new ArrayList<>(List.of(
                new LogRow.Verdict(heldMs, "held", "v", true, 5L),
                click("tied", firstMs),
                click("held", START_MS),
                click("tied", START_MS)));
        long middleMs = (firstMs + START_MS) / 2;
        for (long stampMs = START_MS + 1000; stampMs <= START_MS + 4000; stampMs += 1000) {
            log.add(new LogRow.Verdict(stampMs, "held", "v", true, null));
            log.add(new LogRow.Verdict(stampMs, "tied", "v", true, middleMs));
            if (stampMs == START_MS + 2000) {
                log.add(new LogRow.Attempt(stampMs, "tied", 1, 1, middleMs, 5));
            } else if (stampMs == START_MS + 3000) {
                log.add(new LogRow.Verdict(stampMs, "held", "v", true, 7L));
                log.add(new LogRow.Verdict(stampMs, "tied", "v", true, 7L));
            }
        }
        try (PeriodRecount recount = recount(TestArchive.write(log, folder, () -> 100))) {
            assertThat(recount.partitions().values()).extracting(Totals::voided).containsExactly(2L);
        }
    }

    @Test
    void refusesAVerdictOfRulesThatItDoesNotKnow() {
        LogRow newer = new LogRow.Verdict(START_MS, "c", "v", true, null, null, Rules.VERSION + 1);
        assertThatThrownBy(() -> recount(TestArchive.write(List.of(newer), folder, () -> 1)))
                .hasMessageContaining("need a newer release");
    }

    @Test
    void namesAChangedFile() throws IOException {
        List<SegmentFiles> manifest = threeClicks();
        byte[] bytes = Files.readAllBytes(folder.resolve("attempts-1.parquet"));
        bytes[20] ^= 1;
        Files.write(folder.resolve("attempts-1.parquet"), bytes);
        assertBroken(manifest, "attempts-1.parquet has changed");
    }

    @Test
    void namesAMissingFile() throws IOException {
        List<SegmentFiles> manifest = threeClicks();
        Files.delete(folder.resolve("attempts-2.parquet"));
        assertBroken(manifest, "attempts-2.parquet is missing");
    }

    @Test
    void noticesASegmentThatTheManifestLeavesOut() {
        List<SegmentFiles> manifest = threeClicks();
        manifest.remove(1);
        assertBroken(manifest, "attempts-2.parquet starts at position 2");
    }

    @Test
    void noticesAFileThatHoldsOtherPositions() {
        List<SegmentFiles> manifest = threeClicks();
        manifest.set(
                1,
                new SegmentFiles(
                        1, 1, 2, START_MS, START_MS, manifest.getFirst().attempts(), null));
        assertBroken(
                manifest, "attempts-0.parquet belongs to a segment that doesn't hold exactly the positions 1 to 1");
    }

    private List<SegmentFiles> threeClicks() {
        return TestArchive.write(
                List.of(click("a", START_MS), click("b", START_MS), click("c", START_MS)), folder, () -> 1);
    }

    private void assertBroken(List<SegmentFiles> manifest, String message) {
        assertThatThrownBy(() -> recount(manifest))
                .isInstanceOf(BrokenArchiveException.class)
                .hasMessageStartingWith(message);
    }

    private PeriodRecount recount(List<SegmentFiles> manifest) {
        PeriodRecount recount = start(folder::resolve, TestArchive.LIMITS);
        recount.advance(_ -> manifest, Long.MAX_VALUE);
        return recount;
    }

    private static LogRow click(String clickId, long stampMs) {
        return new LogRow.Attempt(stampMs, clickId, 1, 1, stampMs, 5);
    }

    private PeriodRecount start(Function<String, Path> locate, Limits limits) {
        return new PeriodRecount(BORDERS, TestArchive.ONLY_SHARD, locate, limits, folder);
    }

    /** One of several segments of equal size. The id and the cost are SQL, in which {@code range} is the position. */
    private SegmentFiles generate(int number, long rows, String id, String cost) {
        return generate(number, rows, id, cost, "${now}");
    }

    private SegmentFiles generate(int number, long rows, String id, String cost, String time) {
        return generate(number, rows, id, cost, time, "");
    }

    private SegmentFiles generate(int number, long rows, String id, String cost, String time, String moreColumns) {
        Path file = folder.resolve("attempts-" + number + ".parquet");
        try (Database database = new Database(TestArchive.LIMITS, folder.resolve("spill"))) {
            database.set("file", Database.literal(file));
            database.set("now", START_MS);
            database.execute("""
                    COPY (SELECT range AS position, ${now} + range // 1000 AS stamp_ms, %s AS click_id, 1::BIGINT AS ad_id,
                        1::BIGINT AS advertiser_id, %s AS event_time_ms, %s::BIGINT AS cost_micros, NULL::VARCHAR AS source %s FROM range(%d, %d))
                    TO ${file}""".formatted(id, time, cost, moreColumns, number * rows, (number + 1) * rows));
        }
        SegmentFiles.File attempts = new SegmentFiles.File(file.getFileName().toString(), Hashing.of(file));
        return new SegmentFiles(
                number,
                number * rows,
                (number + 1) * rows,
                START_MS + number * rows / 1000,
                START_MS + ((number + 1) * rows - 1) / 1000,
                attempts,
                null);
    }
}
