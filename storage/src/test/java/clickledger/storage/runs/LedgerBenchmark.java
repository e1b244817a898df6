package clickledger.storage.runs;

import clickledger.blocks.ByteWriter;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.CountReads.ReadCounts;
import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.Step;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.PeriodReads;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.SpendReads;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.storage.disk.DiskFileStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Times one ledger replica on one thread and a real disk: {@code LedgerBenchmark DIRECTORY write}, or {@code DIRECTORY
 * read ROWS_PER_PUBLISH} for reads over a day of history, or {@code DIRECTORY spend PUBLISHES} for a day's spend,
 * or {@code DIRECTORY reports TRAFFIC DAYS ROWS_A_DAY} for running totals, months and ads by day.
 * Its traffic is one shard's third of Lanternfield's.
 */
public final class LedgerBenchmark {
    private static final long START_MS = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();
    private static final long HOUR_MS = 3_600_000;
    private static final int ADS = 1_000_000;
    private static final int ADVERTISERS = 133_333;
    private static final int WIDE_ADS = 250_000;
    private static final long WIDE = 400_001;
    private static final long VIRAL = 400_002;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TestShard shard;
    private long batches;
    private long nowMs = START_MS;
    private long shardCpuNs;
    private int shifts;
    private int pages;
    private boolean keepsTime;

    private enum Traffic {
        SKEWED,
        FLAT,
        HUGE_IDS,
        ONE_WIDE_ADVERTISER,

        /** The viral ad's home shard of three, without salting. */
        UNSALTED_VIRAL_AD
    }

    private LedgerBenchmark(FileStore files) {
        shard = new TestShard(
                TestShard.spec("UTC", START_MS + TestShard.GRACE_MS, 1, true), LedgerLimits.DEFAULT, files);
    }

    public static void main(String[] args) throws Exception {
        FileStore files = new DiskFileStore(Files.createDirectories(Path.of(args[0])));
        if (args[1].equals("write")) {
            for (Traffic traffic : Traffic.values()) {
                new LedgerBenchmark(files).write(traffic, 32, 900_000, 1000);
            }
        } else if (args[1].equals("reports")) {
            new LedgerBenchmark(files)
                    .reports(Traffic.valueOf(args[2]), Integer.parseInt(args[3]), Integer.parseInt(args[4]));
        } else if (args[1].equals("spend")) {
            new LedgerBenchmark(files).spend(Integer.parseInt(args[2]));
        } else {
            LedgerBenchmark day = new LedgerBenchmark(files);
            day.write(Traffic.ONE_WIDE_ADVERTISER, 8640, Integer.parseInt(args[2]), 10_000);
            day.read();
            day.seal();
        }
        files.list().forEach(files::delete);
    }

    private void write(Traffic traffic, int publishes, int rows, long intervalMs) {
        for (int publish = 0; publish < publishes; publish++) {
            nowMs += intervalMs;
            send(traffic, rows / 2, false);
            send(traffic, rows / 2, true);
        }
        CountReads.Status status = shard.status();
        long total = (long) publishes * rows;
        System.out.printf(
                "%-20s %,d rows: %d ns a row, %.2f entries a row, %.1f bytes an entry, %d runs, checksum %x%n",
                traffic,
                total,
                shardCpuNs / total,
                (double) status.entries() / total,
                (double) status.storedBytes() / status.entries(),
                status.runs(),
                shard.checkpoint.files().hashCode());
    }

    /** The shard runs on the manual clock, so it publishes exactly when a batch moves the time. */
    private void send(Traffic traffic, int count, boolean publish) {
        ByteWriter rows = new ByteWriter(count * 16);
        int uncut = Math.max(shard.spec().firstPeriod(), shard.spec().calendar().firstUncutPeriod(nowMs));
        for (int i = 0; i < count; i++) {
            appendRow(rows, traffic, uncut);
        }
        long throughMs = shard.spec().createdAtMs() + batches / 2 + (publish ? 1 : 0);
        if (keepsTime) {
            throughMs = Math.max(shard.status().watermarkMs() + (publish ? 1 : 0), publish ? nowMs : 0);
        }
        DeltaBatch batch = new DeltaBatch(++batches, throughMs, 0, rows.toArray());
        long beforeNs = cpuNs();
        shard.deliver(0, batch);
        shard.loop().run(0);
        shardCpuNs += cpuNs() - beforeNs;
        shard.log.replaceAll(_ -> null);
    }

    private void appendRow(ByteWriter rows, Traffic traffic, int uncut) {
        long rank = traffic != Traffic.FLAT && traffic != Traffic.HUGE_IDS ? zipf(ADS) : 1 + random.nextInt(ADS);
        long advertiserId = advertiserOf(rank);
        long adId = adOf(rank);
        boolean late = random.nextInt(20) == 0;
        if (traffic == Traffic.HUGE_IDS) {
            advertiserId = (advertiserId * 0x9E3779B97F4A7C15L) >>> 1;
            adId = (adId * 0x9E3779B97F4A7C15L) >>> 1;
        } else if (traffic == Traffic.ONE_WIDE_ADVERTISER && random.nextBoolean()) {
            advertiserId = WIDE;
            adId = adOf(1 + random.nextInt(WIDE_ADS));
        } else if (traffic == Traffic.ONE_WIDE_ADVERTISER && random.nextInt(20) == 0) {
            advertiserId = VIRAL;
            adId = 1;
            late = true;
        } else if (traffic == Traffic.UNSALTED_VIRAL_AD && random.nextInt(3) > 0) {
            advertiserId = VIRAL;
            adId = 1;
        }
        int minute = (int) ((nowMs - 1 - (late ? random.nextLong(6 * HOUR_MS) : 0)) / 60_000);
        int kind = late ? DeltaRows.LATE : DeltaRows.ON_TIME;
        DeltaRows.append(
                rows,
                advertiserId,
                adId,
                minute,
                Math.max(minute / 1440, uncut),
                kind,
                1,
                10_000 + random.nextInt(2_000_000));
    }

    private long zipf(int size) {
        return (long) Math.pow(size, random.nextDouble());
    }

    private static long adOf(long rank) {
        return 1 + rank * 1_299_709 % 3_000_000;
    }

    private static long advertiserOf(long rank) {
        return 1 + rank % ADVERTISERS * 3;
    }

    private void read() {
        TimeRange day = new TimeRange(START_MS, START_MS + 24 * HOUR_MS);
        TimeRange hour = new TimeRange(nowMs - HOUR_MS, nowMs);
        Page ten = Page.first(10);
        time("any ad, last hour", 20_000, () -> countsOf(1 + random.nextInt(ADS), hour));
        time("any ad, day", 20_000, () -> countsOf(1 + random.nextInt(ADS), day));
        time("ad by traffic, day", 5000, () -> countsOf(zipf(ADS), day));
        time(
                "advertiser by traffic, day",
                5000,
                () -> new ReadCounts(advertiserOf(zipf(ADS)), null, day, Step.MINUTE, null, unseenPage()));
        time("top ads by traffic, day", 5000, () -> new ReadTopAds(advertiserOf(zipf(ADS)), day, null, ten));
        time("viral ad, day", 1000, () -> new ReadCounts(VIRAL, 1L, day, Step.MINUTE, null, unseenPage()));
        time(
                "wide: one ad, day",
                2000,
                () -> new ReadCounts(WIDE, adOf(1 + random.nextInt(WIDE_ADS)), day, Step.MINUTE, null, unseenPage()));
        time("wide: counts, day", 1000, () -> new ReadCounts(WIDE, null, day, Step.MINUTE, null, unseenPage()));
        time("wide: top ads, day, first", 10, () -> afterRestart(new ReadTopAds(WIDE, day, null, ten)));
        time("wide: top ads, day, again", 200, () -> new ReadTopAds(WIDE, day, null, ten));
        time("wide: top ads, day, after a publish", 20, () -> afterPublish(new ReadTopAds(WIDE, day, null, ten)));
        time(
                "wide: top ads, shifted by hours",
                10,
                () -> new ReadTopAds(WIDE, new TimeRange(START_MS + HOUR_MS * ++shifts, nowMs), null, ten));
        time("wide: top ads, shifted by minutes", 10, () -> {
            long fromMs = START_MS + random.nextLong(HOUR_MS);
            return new ReadTopAds(WIDE, new TimeRange(fromMs, fromMs + 24 * HOUR_MS), null, ten);
        });
        time(
                "1,000 entries by traffic",
                1000,
                () -> new EntryReads.ReadEntries(advertiserOf(zipf(ADS)), null, day, null, Page.first(1000)));
        time("10,000 entries of the feed", 50, () -> new EntryReads.ReadFeed(Page.first(10_000)));
    }

    private void spend(int publishes) {
        write(Traffic.FLAT, publishes, 400_000, 23 * HOUR_MS / publishes);
        SpendReads.Place place = followSpend("snapshot, first", SpendReads.Place.START);
        for (int round = 0; round < 3; round++) {
            followSpend("snapshot, again", SpendReads.Place.START);
            send(Traffic.FLAT, 200_000, false);
            send(Traffic.FLAT, 200_000, true);
            place = followSpend("after a publish", place);
        }
    }

    /** All days but the last are closed. */
    private void reports(Traffic traffic, int days, int rowsADay) {
        keepsTime = true;
        write(traffic, 288 * days, rowsADay / 288, 300_000);
        int last = shard.spec().firstPeriod() + days - 1;
        timeWork(
                "running total, day before open",
                3,
                () -> shard.tally(last, 10, () -> {}).billed());
        for (int period = shard.spec().firstPeriod(); period < last; period++) {
            shard.call(new Sealing.ClosePeriod(period, 0));
        }
        timeWork("running total", 3, () -> shard.tally(last, 10, () -> {}).billed());
        BillingCalendar nepal = shard.spec().calendar().inZone(ZoneId.of("Asia/Kathmandu"), 0, nowMs);
        for (long advertiserId : new long[] {advertiserOf(5000), advertiserOf(1), WIDE}) {
            System.out.println("advertiser " + advertiserId);
            timeWork(
                    "  counts by month",
                    21,
                    () -> shard.call(new ReadCounts(
                                    advertiserId, null, TimeRange.ALL, Step.MONTH, null, unseenPage(), nepal))
                            .windows()
                            .size());
            for (BillingCalendar zone : Arrays.asList(null, nepal)) {
                timeWork(
                        "  a page of ads by day" + (zone == null ? "" : ", +05:45"),
                        21,
                        () -> shard.call(new CountReads.ReadAdSteps(
                                        advertiserId, TimeRange.ALL, Step.DAY, null, Page.first(10_000), zone))
                                .ads()
                                .size());
            }
            time("  changes after the seal", 21, () -> {
                send(traffic, 0, true);
                return new PeriodReads.ReadLaterChanges(advertiserId, null, last - 1);
            });
        }
        shard.deliver(0, new DeltaBatch(++batches, shard.spec().calendar().cutMs(last), 0, new byte[0]));
        timeWork(
                "the close, to compare",
                1,
                () -> shard.call(new Sealing.ClosePeriod(last, 0)).total());
        timeWork(
                "running total, both closed",
                3,
                () -> shard.tally(last, 10, () -> {}).billed());
    }

    private static void timeWork(String name, int repeats, Supplier<Object> work) {
        long[] tookNs = new long[repeats];
        Object result = null;
        for (int i = 0; i < repeats; i++) {
            long beforeNs = cpuNs();
            result = work.get();
            tookNs[i] = cpuNs() - beforeNs;
        }
        report(name, tookNs, "; " + result);
    }

    private SpendReads.Place followSpend(String name, SpendReads.Place from) {
        long beforeNs = cpuNs();
        SpendReads.Place place = from;
        long ads = 0;
        SpendReads.Spend page;
        do {
            page = shard.call(new SpendReads.ReadSpend(shard.spec().calendar().periodOf(START_MS), place, 3334));
            place = page.next(place);
            ads += page.ads().size();
        } while (!page.caughtUp());
        System.out.printf("%-20s %,d ads in %,d CPU ms%n", name, ads, (cpuNs() - beforeNs) / 1_000_000);
        return place;
    }

    private Request<?> countsOf(long rank, TimeRange range) {
        return new ReadCounts(advertiserOf(rank), adOf(rank), range, Step.MINUTE, null, unseenPage());
    }

    /** A limit that no recent request had, so that the answer is summed again. */
    private Page unseenPage() {
        return Page.first(1440 + pages++ % 5000);
    }

    private Request<?> afterRestart(Request<?> request) {
        shard.call(new SaveCheckpoint());
        shard.loop().run(0);
        shard.restart();
        return request;
    }

    private Request<?> afterPublish(Request<?> request) {
        send(Traffic.ONE_WIDE_ADVERTISER, 10_000, false);
        send(Traffic.ONE_WIDE_ADVERTISER, 10_000, true);
        return request;
    }

    private void seal() {
        int period = shard.spec().firstPeriod();
        shard.deliver(0, new DeltaBatch(++batches, shard.spec().calendar().cutMs(period), 0, new byte[0]));
        time("sum the partitions", 1, () -> new Sealing.SumPartitions(period));
        time("close and write invoices", 1, () -> new Sealing.ClosePeriod(period, 0));
        time(
                "an invoice",
                5000,
                () -> new InvoiceReads.ReadInvoice(period, 1, advertiserOf(zipf(1000)), Page.first(1000)));
        time("10,000 invoices", 50, () -> new InvoiceReads.ListInvoices(period, 1, Page.first(10_000)));
        time("export 500,000 entries", 10, () -> new Sealing.ExportEntries(period, Page.first(500_000)));
    }

    private void time(String name, int repeats, Supplier<Request<?>> requests) {
        long[] tookNs = new long[repeats];
        for (int i = 0; i < repeats; i++) {
            Request<?> request = requests.get();
            long beforeNs = cpuNs();
            shard.await(shard.replica().handle(request));
            tookNs[i] = cpuNs() - beforeNs;
        }
        report(name, tookNs, "");
    }

    private static void report(String name, long[] tookNs, String result) {
        int repeats = tookNs.length;
        Arrays.sort(tookNs);
        System.out.printf(
                "%-36s CPU ms: median %9.3f, p99 %9.3f%s%n",
                name, tookNs[repeats / 2] / 1e6, tookNs[repeats * 99 / 100] / 1e6, result);
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
