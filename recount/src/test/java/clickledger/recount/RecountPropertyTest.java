package clickledger.recount;

import static clickledger.recount.Model.DAY_MS;
import static clickledger.recount.Model.HORIZON_MS;
import static clickledger.recount.Model.LEAD_MS;
import static clickledger.recount.Model.REACH_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.recount.Model.Sums;
import clickledger.recount.PeriodRecount.Window;
import clickledger.recount.SegmentFiles.Kind;
import clickledger.storage.archive.ParquetArchive;
import clickledger.testkit.SenderTexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the SQL with the model, on logs whose gaps lie on the borders of the rules and a millisecond beside. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class RecountPropertyTest {
    private static final ZoneId NEW_YORK = ZoneId.of("America/New_York");
    private static final List<LocalDate> PERIODS =
            List.of(LocalDate.parse("2027-11-07"), LocalDate.parse("2027-03-14"), LocalDate.parse("2027-11-08"));
    private static final long[] GRACES_MS = {22_500_000, 0, 60_000, 30 * 3_600_000};
    private static final long[] GAPS_MS = {
        0,
        0,
        1000,
        3_600_000,
        DAY_MS / 2,
        DAY_MS,
        DAY_MS,
        HORIZON_MS,
        HORIZON_MS,
        3 * DAY_MS,
        REACH_MS - DAY_MS,
        REACH_MS,
        REACH_MS + 2 * DAY_MS
    };
    private static final long[] AGES_MS = {0, 0, 0, 1000, 3_600_000, DAY_MS / 2, DAY_MS, -LEAD_MS};
    private static final long[] ERRORS_MS = {0, 0, 0, 1000, -1000, HORIZON_MS, -HORIZON_MS};
    private static final long[] BACKFILL_AGES_MS = {0, DAY_MS, HORIZON_MS, 2 * HORIZON_MS, 3 * DAY_MS, 14 * DAY_MS};
    private static final long[] BACKFILL_GAPS_MS = {0, 2 * DAY_MS, 5 * DAY_MS, 14 * DAY_MS, 14 * DAY_MS + HORIZON_MS};

    /** From this seed on, half of the attempts are backfilled. */
    private static final int FIRST_BACKFILL_SEED = 1_680_000;

    private static final long[] ADVERTISERS = {1, 2, Long.MAX_VALUE};

    @TempDir
    Path folder;

    private Random random;
    private boolean backfills;

    private static IntStream backfillSeeds() {
        return IntStream.range(
                FIRST_BACKFILL_SEED, FIRST_BACKFILL_SEED + Integer.getInteger("recount.backfillSeeds", 3));
    }

    static IntStream seeds() {
        return IntStream.concat(IntStream.range(0, Integer.getInteger("recount.seeds", 12)), backfillSeeds());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithTheModel(int seed) throws IOException {
        assertAgreesWithTheModel(seed, Plan.USUAL);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, FIRST_BACKFILL_SEED})
    void soDoesThePlainPlan(int seed) throws IOException {
        assertAgreesWithTheModel(seed, Plan.PLAIN);
    }

    private void assertAgreesWithTheModel(int seed, Plan plan) throws IOException {
        LocalDate period = period(seed);
        PeriodBorders borders = borders(seed);
        // With many ids every border is met. With few, a file is read only if the right row asks for it.
        boolean many = seed % 2 == 0 || seed % 7 == 0;
        List<LogRow> log = log(seed, many ? 3000 : 8);
        List<SegmentFiles> manifest = TestArchive.write(log, folder, () -> 1 + random.nextInt(many ? 1500 : 1));
        Model model = new Model(log, NEW_YORK, borders.graceMs());

        // With no disk it takes several passes, and finds the corrections again for each query.
        long spillBytes = seed % 3 == 0 ? 0 : 256 << 20;
        assertThat(!many || model.ties() > 0).as("the log has ties").isTrue();

        Limits limits =
                new Limits(1, 256 << 20, spillBytes, many ? 1_500_000 - seed % 3 * 500_000 : 50_000).withPlan(plan);
        try (PeriodRecount recount =
                new PeriodRecount(borders, TestArchive.ONLY_SHARD, folder::resolve, limits, folder)) {
            if (random.nextBoolean()) {
                recount.advance(_ -> manifest, anchor(borders));
            }
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertFindings(recount, model, period);
            assertBills(recount, model.windows(period), borders);
            ManualSql.assertFollows(
                    model, period, borders, folder, recount.filesRead().keySet());
        }
        ClickRows.assertFollow(
                model.changes(period),
                new ClickChanges(borders, limits, folder, 1000),
                List.of(new GrownArchives.Shard(TestArchive.ONLY_SHARD, manifest)),
                folder);
    }

    /** A child is born, and gives birth in turn, at the very stamps of rows. Each simpler rule must give another result. */
    @ParameterizedTest
    @MethodSource("seedsOfLookups")
    void shardsThatHandIdsOverAddUpToOne(int seed) throws IOException {
        LocalDate period = period(seed);
        PeriodBorders borders = borders(seed);
        List<LogRow> log = log(seed, 1500);
        Model model = new Model(log, NEW_YORK, borders.graceMs());
        long[] stampsMs = log.stream()
                .mapToLong(LogRow::stampMs)
                .filter(stampMs -> stampMs >= borders.startMs() && stampMs < borders.cutMs())
                .distinct()
                .toArray();
        GrownArchives grown =
                new GrownArchives(log, folder, stampsMs[stampsMs.length / 3], stampsMs[2 * stampsMs.length / 3]);

        GrownArchives.Outcome right = grown.recount(borders, shard -> shard);

        assertThat(right.counts()).isEqualTo(model.counts(period));
        assertThat(right.windows()).isEqualTo(model.windows(period));
        ManualSql.assertFollows(model, period, borders, folder, right.files());
        ClickRows.assertFollow(
                model.changes(period), new ClickChanges(borders, TestArchive.LIMITS, folder), grown.shards(), folder);
        if (seed == 0) {
            assertThat(grown.recount(borders, GrownArchives.Shard::countingInheritedRows)
                            .windows())
                    .isNotEqualTo(right.windows());
            assertThat(grown.recount(borders, GrownArchives.Shard::withoutInheritedRows)
                            .windows())
                    .isNotEqualTo(right.windows());
            assertThat(grown.recount(borders, GrownArchives.Shard::reportingAllUnmatched)
                            .counts()
                            .unmatchedVerdicts())
                    .isGreaterThan(right.counts().unmatchedVerdicts());
            assertThatThrownBy(() -> grown.recount(borders, GrownArchives.Shard::fencedAtItsLastRow))
                    .hasMessageContaining("on both sides of the hand-over");
        }
    }

    /** The three shards' tables have room for all rows, for all but a few, or for so few that sources are picked from a sample. */
    @ParameterizedTest
    @MethodSource("seedsOfLookups")
    void aNamedSourceIsWholeAndTheRestAddsUp(int seed) throws IOException {
        LocalDate period = period(seed);
        PeriodBorders borders = borders(seed);
        List<LogRow> log = log(seed, 900);
        int maxRows = List.of(SourceTable.MAX_ROWS, 20, 8, 2).get(seed % 4);
        ServiceDays days = days(period);
        List<Path> tables = new ArrayList<>();
        for (List<LogRow> rows : log.stream()
                .collect(
                        Collectors.groupingBy(row -> Math.floorMod(row.clickId().hashCode(), 3)))
                .values()) {
            Path shard = Files.createDirectory(folder.resolve("shard-" + tables.size()));
            List<SegmentFiles> manifest = StoredArchive.write(rows, shard, () -> 1 + random.nextInt(600));
            try (PeriodRecount recount = new PeriodRecount(
                            borders,
                            TestArchive.ONLY_SHARD,
                            shard::resolve,
                            TestArchive.LIMITS,
                            shard,
                            new OldRows.Indexed(shard.resolve("index")));
                    SourceSums sums = new SourceSums(
                            recount,
                            days,
                            TestArchive.LIMITS,
                            shard,
                            tables.isEmpty() ? SourceTable.MAX_ROWS : maxRows)) {
                sums.follow();
                recount.advance(_ -> manifest, anchor(borders));
                recount.advance(_ -> manifest, Long.MAX_VALUE);
                tables.add(Files.copy(sums.write().orElseThrow().path(), shard.resolve("table")));

                assertThat(sums.agreesWith(Optional.of(tables.getLast()))).isTrue();
                assertThat(sums.agreesWith(Optional.of(tables.getFirst()).filter(_ -> tables.size() > 1)))
                        .isFalse();
            }
        }
        try (Scratch scratch = new Scratch(folder)) {
            SourceMerge merge = new SourceMerge(scratch);
            for (Path table : tables) {
                merge.add(table);
            }
            List<SourceTable.Row> merged = new ArrayList<>();
            Set<String> partial = new HashSet<>();
            merge.finish(maxRows, (row, isPartial) -> {
                merged.add(row);
                if (isPartial) {
                    partial.add(row.source());
                }
            });

            SourceRows.assertSumUp(
                    merged, partial, new Model(log, NEW_YORK, borders.graceMs()).changesBySource(period));
            assertThat(merged).hasSizeLessThanOrEqualTo(maxRows + 1);
            assertThat(merged.getLast().source() == null).as("it has a rest").isEqualTo(seed % 4 != 0);
        }
    }

    static IntStream seedsOfLookups() {
        return IntStream.concat(IntStream.range(0, Integer.getInteger("recount.seeds", 4)), backfillSeeds());
    }

    /** Each id gets only the old rows that its own rows ask for. Then those alone must do for an auditor. */
    @ParameterizedTest
    @MethodSource("seedsOfLookups")
    void looksUpTheOldRowsThatAnExportNeeds(int seed) throws IOException {
        LocalDate period = period(seed);
        PeriodBorders borders = borders(seed);
        boolean many = seed % 8 < 2;
        List<LogRow> log = log(seed, many ? Integer.getInteger("recount.ids", 1500) : 8);
        List<SegmentFiles> manifest = StoredArchive.write(log, folder, () -> 1 + random.nextInt(many ? 600 : 1));
        Model model = new Model(log, NEW_YORK, borders.graceMs());
        // With no room for indexes it scans the old days.
        Limits limits =
                new Limits(1, 256 << 20, 256 << 20, 3_000_000).withReserve(seed % 4 == 1 ? Long.MAX_VALUE / 2 : 0);
        Map<Kind, SegmentFiles.File> carried = new EnumMap<>(Kind.class);
        Set<String> exported = new HashSet<>();
        try (PeriodRecount recount = new PeriodRecount(
                borders,
                TestArchive.ONLY_SHARD,
                folder::resolve,
                limits,
                folder,
                new OldRows.Indexed(folder.resolve("index")))) {
            if (random.nextBoolean()) {
                recount.advance(_ -> manifest, anchor(borders));
            }
            recount.advance(_ -> manifest, Long.MAX_VALUE);

            assertFindings(recount, model, period);
            assertBills(recount, model.windows(period), borders);
            exported.addAll(recount.filesRead().keySet());
            for (CarriedRows.File file : recount.writeCarriedRows()) {
                String name = file.kind().label() + "-carried.parquet";
                Files.copy(file.path(), folder.resolve(name));
                carried.put(file.kind(), new SegmentFiles.File(name, file.sha256()));
            }
        }
        List<SegmentFiles> recent = manifest.stream()
                .filter(segment -> segment.lastStampMs() >= borders.wholeFromMs())
                .toList();
        assertThat(exported)
                .isSubsetOf(recent.stream()
                        .flatMap(segment -> segment.files().stream().map(SegmentFiles.File::name))
                        .toList());
        try (PeriodRecount audit = new PeriodRecount(
                borders,
                TestArchive.ONLY_SHARD,
                folder::resolve,
                limits,
                folder,
                new OldRows.Carried(carried.get(Kind.ATTEMPTS), carried.get(Kind.VERDICTS)))) {
            audit.advance(_ -> recent, Long.MAX_VALUE);

            assertFindings(audit, model, period);
            assertBills(audit, model.windows(period), borders);
        }
        carried.values().forEach(file -> exported.add(file.name()));
        ManualSql.assertFollows(model, period, borders, folder, exported);
    }

    /** In slices of a few segments, with half of the stories bent towards those that it judges without the SQL. */
    @ParameterizedTest
    @MethodSource("seedsOfLookups")
    void theQuickRecountAgreesWithTheModelAndCarriesWhatAnExportNeeds(int seed) throws IOException {
        LocalDate period = period(seed);
        PeriodBorders borders = borders(seed);
        List<LogRow> log = withNearlyPlainIds(log(seed, 1500), borders);
        List<SegmentFiles> manifest = StoredArchive.write(log, folder, () -> 1 + random.nextInt(600));
        Model model = new Model(log, NEW_YORK, borders.graceMs());
        Map<Kind, SegmentFiles.File> carried = new EnumMap<>(Kind.class);
        Set<String> exported = new HashSet<>();
        try (PeriodRecount recount = quickRecount(seed, TestArchive.ONLY_SHARD);
                SourceSums sums =
                        new SourceSums(recount, days(period), TestArchive.LIMITS, folder, SourceTable.MAX_ROWS)) {
            sums.follow();
            recount.advance(_ -> manifest, anchor(borders));
            recount.advance(_ -> manifest, Long.MAX_VALUE);
            assertThat(recount.isQuick()).isTrue();
            assertFindings(recount, model, period);
            assertBills(recount, model.windows(period), borders);
            assertThat(sums.agreesWith(sums.write().map(SourceTable::path))).isTrue();
            exported.addAll(recount.filesRead().keySet());
            for (CarriedRows.File file : recount.writeCarriedRows()) {
                String name = file.kind().label() + "-carried.parquet";
                Files.copy(file.path(), folder.resolve(name));
                carried.put(file.kind(), new SegmentFiles.File(name, file.sha256()));
            }
        }
        List<SegmentFiles> recent = manifest.stream()
                .filter(segment -> exported.contains(segment.files().getFirst().name()))
                .toList();
        try (PeriodRecount audit = new PeriodRecount(
                borders,
                TestArchive.ONLY_SHARD,
                folder::resolve,
                TestArchive.LIMITS,
                folder,
                new OldRows.Carried(carried.get(Kind.ATTEMPTS), carried.get(Kind.VERDICTS)))) {
            audit.advance(_ -> recent, Long.MAX_VALUE);
            assertFindings(audit, model, period);
            assertBills(audit, model.windows(period), borders);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, FIRST_BACKFILL_SEED})
    void quickRecountsOfShardsThatHandIdsOverAddUpToOne(int seed) {
        PeriodBorders borders = borders(seed);
        List<LogRow> log = withNearlyPlainIds(log(seed, 500), borders);
        Model model = new Model(log, NEW_YORK, borders.graceMs());
        long[] stampsMs = log.stream()
                .mapToLong(LogRow::stampMs)
                .filter(stampMs -> stampMs >= borders.startMs() && stampMs < borders.cutMs())
                .distinct()
                .toArray();
        GrownArchives grown = new GrownArchives(
                log,
                folder,
                (before, _, rows) -> StoredArchive.write(before, rows, folder, () -> 1000, new ParquetArchive()::write),
                stampsMs[stampsMs.length / 3],
                stampsMs[2 * stampsMs.length / 3]);

        GrownArchives.Outcome outcome = grown.recount(shard -> shard, share -> quickRecount(seed, share));

        assertThat(outcome.counts()).isEqualTo(model.counts(period(seed)));
        assertThat(outcome.windows()).isEqualTo(model.windows(period(seed)));
    }

    /** Some have no room for the sums by source. None may fall back on the SQL. */
    private PeriodRecount quickRecount(int seed, ShardShare share) {
        PeriodRecount recount = new PeriodRecount(
                borders(seed),
                share,
                folder::resolve,
                TestArchive.LIMITS,
                folder,
                new OldRows.Indexed(folder.resolve("index")));
        recount.use(new Notes(
                folder.resolve("notes"),
                days(period(seed)),
                new Notes.Room(4000, 64 << 20, seed % 4 == 3 ? 2 : 1000),
                failure -> {
                    throw failure;
                }));
        return recount;
    }

    /** Each is a click with retries and a void, and most differ from a plain one in one thing at most. */
    private List<LogRow> withNearlyPlainIds(List<LogRow> others, PeriodBorders borders) {
        List<LogRow> log = new ArrayList<>(others);
        for (int id = 0; id < 3000; id++) {
            String clickId = "plain-" + id;
            long clickMs = anchor(borders) - (random.nextBoolean() ? 0 : near(new long[] {1000, DAY_MS, HORIZON_MS}));
            long eventTimeMs = clickMs - near(AGES_MS);
            long voidMs = clickMs + near(GAPS_MS);
            log.add(new LogRow.Attempt(clickMs, clickId, 1, 1, eventTimeMs, 5));
            if (random.nextBoolean()) {
                long retryMs = clickMs + near(GAPS_MS) * (rarely() ? -1 : 1);
                log.add(new LogRow.Attempt(
                        retryMs,
                        clickId,
                        rarely() ? 2 : 1,
                        rarely() ? 2 : 1,
                        random.nextBoolean() ? retryMs : eventTimeMs,
                        rarely() ? 6 : 5,
                        backfills && rarely() ? "outage" : null));
            }
            if (random.nextBoolean()) {
                Long namedMs = random.nextBoolean() ? null : eventTimeMs + (rarely() ? near(ERRORS_MS) : 0);
                Long advertiserId = random.nextBoolean() ? null : rarely() ? 2L : 1L;
                log.add(new LogRow.Verdict(voidMs, clickId, "v", !rarely(), namedMs, advertiserId, Rules.VERSION));
                if (random.nextInt(4) == 0) {
                    log.add(new LogRow.Verdict(voidMs - near(GAPS_MS), clickId, "v", random.nextBoolean(), null));
                }
            }
        }
        log.sort(Comparator.comparingLong(LogRow::stampMs));
        return log;
    }

    private boolean rarely() {
        return random.nextInt(12) == 0;
    }

    private static ServiceDays days(LocalDate period) {
        return new ServiceDays(
                period,
                IntStream.range(0, ServiceDays.COUNT)
                        .mapToObj(back -> startMs(period.minusDays(back)))
                        .toList());
    }

    private static void assertFindings(PeriodRecount recount, Model model, LocalDate period) {
        assertThat(recount.counts()).isEqualTo(model.counts(period));
        assertThat(recount.voidsDigest()).isEqualTo(model.voidsDigest(period));
        assertThat(recount.duplicatesDigest())
                .isEqualTo(model.duplicates(period).stream()
                        .mapToLong(position -> Model.weight(position, 0, 0))
                        .sum());
    }

    private static LocalDate period(int seed) {
        return PERIODS.get(seed % PERIODS.size());
    }

    private static PeriodBorders borders(int seed) {
        return new PeriodBorders(
                startMs(period(seed)), startMs(period(seed).plusDays(1)), GRACES_MS[seed % GRACES_MS.length]);
    }

    private List<LogRow> log(int seed, int ids) {
        random = new Random(seed * 7919L);
        backfills = seed >= FIRST_BACKFILL_SEED;
        List<LogRow> log = new ArrayList<>();
        for (int id = 0; id < ids; id++) {
            log.addAll(story(SenderTexts.id(id), borders(seed)));
        }
        log.sort(Comparator.comparingLong(LogRow::stampMs));
        return log;
    }

    private static void assertBills(PeriodRecount recount, Map<Window, Sums> expected, PeriodBorders borders) {
        PeriodRecount.Scope everything =
                new PeriodRecount.Scope(IntStream.range(0, 512).boxed().toList(), 1, List.of(0, 1));
        Map<Integer, Totals> buckets = new HashMap<>();
        recount.buckets(everything, 4, buckets::put);
        SequencedMap<Window, Totals> windows = new LinkedHashMap<>();
        int page = expected.size() / 2 + 1;
        recount.windows(everything, new Window(0, 0, 0), page, windows::put);
        if (windows.size() == page) {
            recount.windows(
                    everything,
                    windows.lastEntry().getKey(),
                    Integer.MAX_VALUE,
                    (window, totals) -> assertThat(windows.put(window, totals)).isNull());
        }
        windows.values().removeIf(Totals.ZERO::equals);
        Map<Window, Sums> actual = new HashMap<>();
        windows.forEach((window, totals) -> actual.put(
                window,
                new Sums(totals.clicks(), totals.voided(), totals.costMicros().longValueExact())));
        assertThat(actual).isEqualTo(expected);

        Totals all = windows.values().stream().reduce(Totals.ZERO, Totals::plus);
        assertThat(buckets.values().stream().reduce(Totals.ZERO, Totals::plus)).isEqualTo(all);
        assertThat(recount.partitions().values().stream().reduce(Totals.ZERO, Totals::plus))
                .isEqualTo(all);
        windows.keySet().removeIf(window -> window.startMs() >= borders.startMs());
        assertThat(recount.priorPeriods()).isEqualTo(windows.values().stream().reduce(Totals.ZERO, Totals::plus));
    }

    /** The rows of one id, moved in time so that a late one of them lies on a border of the period. */
    private List<LogRow> story(String clickId, PeriodBorders borders) {
        long[] stampsMs = new long[1 + random.nextInt(8)];
        // Some start with two clicks that are close enough for a void to fall between them.
        boolean reused = random.nextInt(8) == 0;
        for (int i = 1; i < stampsMs.length; i++) {
            long sinceMs = stampsMs[random.nextInt(3) == 0 ? random.nextInt(i) : i - 1];
            stampsMs[i] = Math.max(
                    stampsMs[i - 1],
                    sinceMs
                            + (reused && i == 1
                                    ? HORIZON_MS + 2
                                    : near(backfills && random.nextInt(3) == 0 ? BACKFILL_GAPS_MS : GAPS_MS)));
        }
        long shiftMs = anchor(borders) - stampsMs[Math.max(0, stampsMs.length - 1 - random.nextInt(2))];
        List<LogRow> rows = new ArrayList<>();
        List<Long> eventTimesMs = new ArrayList<>();
        long upgradeMs =
                shiftMs + (random.nextInt(3) == 0 ? stampsMs[random.nextInt(stampsMs.length)] + random.nextInt(2) : 0);
        for (long relativeMs : stampsMs) {
            long stampMs = relativeMs + shiftMs;
            Long knownMs = eventTimesMs.isEmpty() ? null : eventTimesMs.get(random.nextInt(eventTimesMs.size()));
            if (!(reused && rows.size() < 2) && random.nextInt(rows.isEmpty() ? 4 : 2) == 0) {
                LogRow verdict = verdict(stampMs, clickId, rows, eventTimesMs, stampMs < upgradeMs ? 1 : Rules.VERSION);
                rows.addAll(Collections.nCopies(random.nextInt(8) == 0 ? 3 : 1, verdict));
            } else {
                boolean backfilled = backfills && stampMs >= upgradeMs && random.nextBoolean();
                long eventTimeMs = !backfilled
                        ? (knownMs != null && random.nextInt(4) == 0 ? knownMs : stampMs - near(AGES_MS))
                        : knownMs != null && random.nextBoolean()
                                ? knownMs + near(ERRORS_MS)
                                : stampMs - near(BACKFILL_AGES_MS);
                eventTimesMs.add(eventTimeMs);
                rows.add(new LogRow.Attempt(
                        stampMs,
                        clickId,
                        random.nextInt(4) == 0 ? ADVERTISERS[random.nextInt(ADVERTISERS.length)] : 1,
                        random.nextInt(8) == 0 ? Long.MAX_VALUE : 1,
                        eventTimeMs,
                        random.nextInt(8) == 0 ? 1_000_000_000_000L : 250_000,
                        backfilled ? "outage" : null));
            }
        }
        return rows;
    }

    /** Often with the content of an earlier verdict, or with a time beside an attempt's or halfway between two. */
    private LogRow verdict(long stampMs, String clickId, List<LogRow> earlier, List<Long> eventTimesMs, int version) {
        LongSupplier knownMs =
                () -> eventTimesMs.isEmpty() ? stampMs : eventTimesMs.get(random.nextInt(eventTimesMs.size()));
        Long eventTimeMs = switch (random.nextInt(5)) {
            case 0 -> null;
            case 1 ->
                eventTimesMs.size() < 2
                        ? knownMs.getAsLong()
                        : (eventTimesMs.getLast() + eventTimesMs.get(eventTimesMs.size() - 2)) / 2;
            case 2 -> knownMs.getAsLong();
            default -> knownMs.getAsLong() + near(ERRORS_MS);
        };
        Long advertiserId = version > 1 && random.nextInt(4) == 0 ? ADVERTISERS[random.nextInt(2)] : null;
        if (!earlier.isEmpty() && earlier.get(random.nextInt(earlier.size())) instanceof LogRow.Verdict repeated) {
            eventTimeMs = repeated.eventTimeMs();
            advertiserId = random.nextInt(4) == 0 ? advertiserId : repeated.advertiserId();
        }
        // Two for each click id, from one family.
        String verdictId = SenderTexts.text(Math.floorMod(clickId.hashCode(), 1000) + 112 * random.nextInt(2));
        return new LogRow.Verdict(
                stampMs, clickId, verdictId, random.nextInt(3) > 0, eventTimeMs, advertiserId, version);
    }

    private long anchor(PeriodBorders borders) {
        return near(new long[] {
            borders.startMs() - DAY_MS,
            borders.firstStampMs(),
            borders.startMs(),
            borders.previousCutMs(),
            random.nextLong(borders.startMs(), borders.cutMs()),
            random.nextLong(borders.startMs(), borders.cutMs()),
            borders.endMs() - DAY_MS,
            borders.endMs(),
            borders.cutMs()
        });
    }

    private long near(long[] choices) {
        return choices[random.nextInt(choices.length)] + (random.nextBoolean() ? 0 : random.nextInt(3) - 1);
    }

    private static long startMs(LocalDate period) {
        return period.atStartOfDay(NEW_YORK).toInstant().toEpochMilli();
    }
}
