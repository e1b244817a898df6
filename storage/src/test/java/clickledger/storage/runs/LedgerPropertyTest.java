package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.model.ClusterSpec;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Days of random batches, repeats, gaps, adjustments and closes, across a change of daylight saving time, with every
 * read compared with {@link LedgerModel}. Even seeds crash and restart after every step.
 */
@Tag("slow")
class LedgerPropertyTest {
    private static final String[] ZONES = {"America/New_York", "UTC", "Asia/Kathmandu"};
    private static final int SOURCES = 3;
    private static final int STEPS = 150;

    private final LedgerModel model = new LedgerModel();
    private final List<RandomSource> sources = new ArrayList<>();
    private final List<LedgerEntry> fed = new ArrayList<>();
    private final TreeSet<Long> shownWatermarks = new TreeSet<>();
    private Random random;
    private TestShard shard;
    private PeriodChecks periods;
    private long nowMs;
    private long watermarkMs;
    private int openPeriod;
    private String feedCursor;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void agreesWithTheModel(long seed) {
        random = new Random(seed);
        nowMs = Instant.parse(seed % 4 < 2 ? "2027-11-06T12:00:00Z" : "2027-03-13T12:00:00Z")
                .toEpochMilli();
        ClusterSpec spec = TestShard.spec(ZONES[(int) (seed % ZONES.length)], nowMs, SOURCES, random.nextBoolean());
        shard = new TestShard(spec, LedgerLimits.TINY);
        periods = new PeriodChecks(shard, model);
        openPeriod = spec.firstPeriod();
        for (int source = 0; source < SOURCES; source++) {
            sources.add(new RandomSource(spec, random));
        }
        Random paging = new Random(seed);
        List<SpendChecks> days = IntStream.range(openPeriod - 1, openPeriod + 4)
                .mapToObj(day -> new SpendChecks(shard, model, day))
                .toList();
        for (int step = 0; step < STEPS; step++) {
            nowMs +=
                    random.nextInt(6) == 0 ? random.nextInt(8 * 3_600_000) : random.nextInt(3) * random.nextInt(90_000);
            deliver(random.nextInt(SOURCES), seed % 2 == 0);
            if (watermarkMs >= spec.calendar().cutMs(openPeriod) && random.nextBoolean()) {
                seal(seed % 2 == 0);
            }
            checkReads();
            if (step % 10 == 9) {
                checkReports(new Random(seed * STEPS + step));
            }
            readFeed(1 + random.nextInt(200));
            days.forEach(day -> day.follow(paging.nextInt(paging.nextInt(10) == 0 ? 500 : 8), 1 + paging.nextInt(9)));
        }
        assertThat(days).allMatch(day -> day.follow(100_000, 3));
        assertThat(openPeriod).as("periods were closed").isGreaterThan(spec.firstPeriod() + 1);
        checkFeed();
        checkFeedSince();
        checkLookUps();
        checkFollowerWritesTheSameFiles();
    }

    private void deliver(int source, boolean crash) {
        List<DeltaBatch> batches = sources.get(source).batches;
        int applied = batches.size();
        if (applied > 0 && random.nextInt(5) == 0) {
            DeltaBatch afterGap =
                    new DeltaBatch(applied + 2L, nowMs + 1, 0, batches.getLast().rows());
            assertThat(shard.deliver(source, afterGap)).isEqualTo(applied);
            observePublish();
        }
        model.pending.addAll(sources.get(source).nextBatch(nowMs));
        shard.loop().holdBackground(crash && random.nextBoolean());
        int first = Math.max(0, applied - random.nextInt(3));
        assertThat(shard.deliver(source, batches.subList(first, applied + 1).toArray(DeltaBatch[]::new)))
                .isEqualTo(applied + 1);
        if (crash) {
            shard.restart();
        }
        shard.loop().run(random.nextInt(3) * 1500L);
        observePublish();
    }

    private void observePublish() {
        CountReads.Status status = shard.status();
        assertThat(status.watermarkMs()).isBetween(watermarkMs, stamps().getMin());
        watermarkMs = status.watermarkMs();
        shownWatermarks.add(watermarkMs);
        if (status.publishes() > model.watermarks.size()) {
            model.publish(watermarkMs, stamps().getMax());
        }
        assertThat(status.entries()).isEqualTo(model.entries.size());
    }

    private LongSummaryStatistics stamps() {
        return sources.stream()
                .mapToLong(source -> source.batches.isEmpty()
                        ? shard.spec().createdAtMs()
                        : source.batches.getLast().throughMs())
                .summaryStatistics();
    }

    private void seal(boolean crash) {
        periods.sums(openPeriod, 0);
        long adjustments = random.nextInt(2) * 2L;
        if (adjustments > 0) {
            int minute = (int) (shard.spec().calendar().startMs(openPeriod) / 60_000) + random.nextInt(1000);
            List<Adjustment> missed = List.of(
                    new Adjustment(17, 4211, minute, new Amounts(2, 1, BigInteger.TEN.pow(20)), "missed"),
                    new Adjustment(2, 1, minute, new Amounts(1, 0, BigInteger.valueOf(5000)), "missed too"));
            Sealing.Adjust adjust = new Sealing.Adjust(openPeriod, 1, 0, missed);
            assertThat(shard.call(adjust).adjustments()).isEqualTo(2);
            assertThat(shard.call(adjust).adjustments()).isEqualTo(2);
            watermarkMs = stamps().getMin();
            if (!model.pending.isEmpty()) {
                model.publish(watermarkMs, stamps().getMax());
            }
            model.adjust(openPeriod, missed, watermarkMs, stamps().getMax());
            assertThat(shard.call(new EntryReads.ReadPublish(model.watermarks.size()))
                            .adjustments())
                    .isEqualTo(missed);
            periods.sums(openPeriod, adjustments);
        }
        Sealing.ClosePeriod close = new Sealing.ClosePeriod(openPeriod++, adjustments);
        Sealing.ClosedPeriod closed = shard.call(close);
        if (crash) {
            shard.restart();
        }
        assertThat(shard.call(close)).isEqualTo(closed);
        periods.closed(closed);
    }

    private void checkReads() {
        long fromMs = nowMs - random.nextLong(random.nextBoolean() ? 7_200_000 : 200_000_000);
        TimeRange range =
                random.nextBoolean() ? TimeRange.ALL : new TimeRange(fromMs, fromMs + random.nextLong(100_000_000));
        long advertiserId = random.nextBoolean() ? 17 : pick(RandomSource.ADVERTISERS);
        Long adId = random.nextBoolean() ? null : random.nextBoolean() ? 4211 : (Long) pick(RandomSource.ADS);
        Long asOfMs = random.nextBoolean() || model.watermarks.isEmpty()
                ? null
                : model.watermarks.get(random.nextInt(model.watermarks.size())) - random.nextInt(2);
        ReadChecks checks = new ReadChecks(shard, model, advertiserId, range, random.nextInt(8) == 0 ? 4 : 500);
        checks.counts(adId, List.of(CountReads.Step.values()).get(random.nextInt(3)), asOfMs);
        checks.topAds(asOfMs);
        checkEarlierWatermarks();
        checks.entries(adId, random.nextBoolean() ? null : openPeriod - random.nextInt(2));
    }

    private void checkReports(Random choices) {
        BillingChecks billing = new BillingChecks(shard, model);
        for (int period = Math.max(shard.spec().firstPeriod(), openPeriod - 1); period <= openPeriod + 1; period++) {
            billing.tally(period, 1 + choices.nextInt(3), () -> {});
            billing.laterChanges(17, choices.nextBoolean() ? null : 4211L, period - 1);
        }
        TimeRange range = new TimeRange(nowMs - choices.nextLong(200_000_000), nowMs - choices.nextLong(10_000_000));
        ReadChecks checks = new ReadChecks(shard, model, 17, range, 3 + choices.nextInt(50));
        CountReads.Step step = List.of(CountReads.Step.values()).get(1 + choices.nextInt(3));
        ZoneId zone = ZoneId.of(ZONES[choices.nextInt(ZONES.length)]);
        checks.counts(null, step, null, zone);
        checks.adSteps(step, watermarkMs - choices.nextInt(2) * choices.nextLong(50_000_000), zone);
    }

    /** Also those that moved with no publish. */
    private void checkEarlierWatermarks() {
        for (long shownMs : shownWatermarks.reversed().stream().limit(8).toList()) {
            assertThat(shard.call(new CountReads.ReadCounts(
                                    17, 1L, new TimeRange(0, 0), CountReads.Step.DAY, shownMs, Page.first(1)))
                            .watermarkMs())
                    .isEqualTo(shownMs);
        }
    }

    /** Finds entries by their ids, and by the log positions that their publishes took. */
    private void checkLookUps() {
        for (int i = 0; i < 100; i++) {
            LedgerEntry entry = model.entries.get(random.nextInt(model.entries.size()));
            assertThat(shard.call(new EntryReads.ReadEntry(
                                    entry.advertiserId(), entry.adId(), entry.minute(), entry.revision()))
                            .entry())
                    .isEqualTo(entry);
            List<Publish.SourceRange> ranges = shard.call(new EntryReads.ReadPublish(entry.publish()))
                    .sources()
                    .values();
            for (int source = 0; source < ranges.size(); source++) {
                Publish.SourceRange range = ranges.get(source);
                if (range.fromPosition() < range.endPosition()) {
                    long position = random.nextBoolean() ? range.fromPosition() : range.endPosition() - 1;
                    assertThat(shard.call(new EntryReads.ReadEntriesAt(
                                            entry.advertiserId(), entry.adId(), entry.minute(), source, position, 0))
                                    .entries())
                            .contains(entry)
                            .allMatch(found -> found.publish() == entry.publish());
                }
            }
        }
        assertThat(shard.call(new EntryReads.ReadEntriesAt(17, 4211, 1, 0, Long.MAX_VALUE, 0))
                        .published())
                .isFalse();
    }

    private long pick(long[] ids) {
        return ids[random.nextInt(ids.length)];
    }

    private boolean readFeed(int limit) {
        EntryReads.Feed feed = shard.call(new EntryReads.ReadFeed(new Page(limit, feedCursor)));
        fed.addAll(feed.entries());
        feedCursor = feed.nextCursor();
        return feed.caughtUp();
    }

    private void checkFeed() {
        boolean caughtUp = false;
        while (!caughtUp) {
            caughtUp = readFeed(300);
        }
        assertThat(fed.stream().sorted(LedgerModel.KEY_ORDER).toList()).isEqualTo(model.where(_ -> true));
        Map<List<Long>, Long> revisions = new HashMap<>();
        for (LedgerEntry entry : fed) {
            assertThat(revisions.merge(
                            List.of(entry.advertiserId(), entry.adId(), entry.windowStartMs()), 1L, Long::sum))
                    .isEqualTo(entry.revision());
            Amounts total = entry.total();
            assertThat(Math.min(
                            Math.min(total.clicks(), total.voided()),
                            total.costMicros().signum()))
                    .isNotNegative();
        }
    }

    private void checkFeedSince() {
        long middleMs = model.entries.get(model.entries.size() / 2).recordedAtMs();
        for (long sinceMs : new long[] {0, middleMs, middleMs + 1, Long.MAX_VALUE}) {
            String start = shard.call(new EntryReads.FindFeedStart(sinceMs)).cursor();
            assertThat(shard.call(new EntryReads.ReadFeed(new Page(1_000_000, start))).entries().stream()
                            .sorted(LedgerModel.KEY_ORDER)
                            .toList())
                    .isEqualTo(model.where(entry -> entry.recordedAtMs() >= sinceMs));
        }
    }

    /** The follower gets the whole log before it does any background work. */
    private void checkFollowerWritesTheSameFiles() {
        TestShard follower = new TestShard(shard.spec(), LedgerLimits.TINY, new MemoryFileStore());
        follower.replica().leadershipChanged(false);
        shard.log.forEach(follower::append);
        follower.loop().run(0);
        for (TestShard replica : List.of(shard, follower)) {
            replica.restart();
            replica.loop().run(0);
        }
        assertThat(follower.status()).isEqualTo(shard.status());
        List<String> common = shard.files().list().stream()
                .filter(follower.files().list()::contains)
                .toList();
        assertThat(common).hasSizeGreaterThan(openPeriod - shard.spec().firstPeriod());
        for (String name : common) {
            assertThat(((MemoryFileStore) follower.files()).bytes(name))
                    .isEqualTo(((MemoryFileStore) shard.files()).bytes(name));
        }
    }
}
