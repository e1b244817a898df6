package clickledger.server.recount;

import static clickledger.core.model.BillingCalendar.DAY_MS;

import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting.Result;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.disk.DiskFileStore;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Writes one shard's archive for some days of steady traffic, and prints what recounting the last whole day costs.
 * Arguments: a folder, rows a day, days, threads, and memory in MiB.
 */
final class RecountBenchmark {
    private static final int PERIOD = 21_000;
    private static final long GRACE_MS = 22_500_000;
    static final long HEAD_START_MS = 1_800_000;
    private static final int SEGMENTS_A_DAY = 288;

    private RecountBenchmark() {}

    public static void main(String[] args) {
        long rowsADay = Long.parseLong(args[1]);
        int days = Integer.parseInt(args[2]);
        Limits limits = new Limits(Integer.parseInt(args[3]), Long.parseLong(args[4]) << 20, 32L << 30);
        long firstMs = (PERIOD + 1L - days) * DAY_MS;
        ClusterSpec spec = RecountServiceTest.spec(firstMs, GRACE_MS);
        long cutMs = spec.calendar().cutMs(PERIOD);
        try (Scratch scratch = new Scratch(Path.of(args[0]));
                DiskFileStore store = new DiskFileStore(scratch.resolve("archive"))) {
            List<ArchivedSegment> segments = LongStream.range(0, (cutMs - firstMs) * SEGMENTS_A_DAY / DAY_MS)
                    .parallel()
                    .mapToObj(number -> new Traffic(number, (int) (rowsADay / SEGMENTS_A_DAY), firstMs))
                    .map(rows -> new ParquetArchive().write(store, ShardId.click(0), rows, null))
                    .toList();
            for (long[] steps : List.of(new long[] {cutMs}, new long[] {cutMs - HEAD_START_MS, cutMs})) {
                Archives archives = new Archives(store.directory(), segments);
                try (ShardRecount recount = new ShardRecount(
                        spec, ShardId.click(0), PERIOD, null, archives, limits, scratch.resolve("work"))) {
                    for (long throughMs : steps) {
                        archives.throughMs = throughMs;
                        measure(recount, cutMs - throughMs, rowsADay);
                    }
                    Result result = recount.result();
                    System.out.printf(
                            "  %d duplicates, %d files%n",
                            result.duplicates(), result.archive().files());
                }
            }
        }
    }

    private static void measure(ShardRecount recount, long beforeCutMs, long rowsADay) {
        long startCpuNs = cpuNs();
        long startNs = System.nanoTime();
        recount.advance();
        System.out.printf(
                "up to %d min before the cut: %.1f s, %d ns of CPU for each row of the day%n",
                beforeCutMs / 60_000, (System.nanoTime() - startNs) / 1e9, (cpuNs() - startCpuNs) / rowsADay);
    }

    static long cpuNs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    static final class Archives implements LocalArchives {
        private final Path folder;
        private final List<ArchivedSegment> segments;
        long throughMs;

        Archives(Path folder, List<ArchivedSegment> segments) {
            this.folder = folder;
            this.segments = segments;
        }

        @Override
        public CompletableFuture<ArchiveManifest> manifest(ShardId shard, ReadManifest page) {
            return CompletableFuture.completedFuture(new ArchiveManifest(segments, List.of(), throughMs, false, null));
        }

        @Override
        public Path file(ShardId shard, String name) {
            return folder.resolve(name);
        }

        @Override
        public void reportDamage(ShardId shard, String name) {}
    }

    /** Zipf ads and a viral one, 5% up to 6 h late, 3% retries of which a tenth after hours, and 1% voids. */
    private record Traffic(long number, int rows, long firstMs) implements RawSegment {
        private static final int ROWS_A_VOID = 100;

        @Override
        public SegmentInfo info() {
            long first = number * rows;
            int verdicts = (int) (Math.ceilDiv(first + rows, ROWS_A_VOID) - Math.ceilDiv(first, ROWS_A_VOID));
            return new SegmentInfo(number, first, rows - verdicts, verdicts, stampMs(first), stampMs(first + rows - 1));
        }

        @Override
        public void scan(Visitor visitor) {
            SplittableRandom random = new SplittableRandom(~number);
            long rowsAnHour = rows * (long) SEGMENTS_A_DAY / 24;
            for (long position = number * rows; position < (number + 1) * rows; position++) {
                if (position % ROWS_A_VOID == 0) {
                    String clickId =
                            click(position - random.nextLong(12 * rowsAnHour)).clickId();
                    visitor.verdict(
                            position,
                            stampMs(position),
                            new FraudVerdict(
                                    "v" + position, clickId, FraudVerdict.Action.VOID, "click farm", null, "fraud"));
                } else {
                    int kind = random.nextInt(1000);
                    long back = kind < 30 ? 1 + random.nextLong(kind < 3 ? 6 * rowsAnHour : 1000) : 0;
                    AttemptRows row = new AttemptRows(AttemptRows.pack(List.of(click(position - back))));
                    row.next();
                    visitor.attempt(position, stampMs(position), row);
                }
            }
        }

        private Attempt click(long position) {
            SplittableRandom random = new SplittableRandom(position);
            long rank = random.nextInt(10) < 4 ? 1 : (long) Math.pow(3e6, random.nextDouble());
            long ad = 1 + rank * 1_000_003 % 3_000_000;
            return new Attempt(
                    new UUID(random.nextLong(), random.nextLong()).toString(),
                    1 + ad % 400_000,
                    ad,
                    stampMs(position) - random.nextInt(random.nextInt(20) == 0 ? 21_600_000 : 2000),
                    10_000L * (1 + random.nextInt(200)),
                    "pub-" + random.nextInt(1000));
        }

        private long stampMs(long position) {
            return firstMs + position * (DAY_MS / SEGMENTS_A_DAY) / rows;
        }
    }
}
