package clickledger.storage.ids;

import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.disk.DiskFileStore;
import clickledger.storage.ids.BenchmarkTraffic.Mix;
import com.sun.management.OperatingSystemMXBean;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Fills an index on disk, checks every answer, restarts it and replays old ids. docs/internals/id-index.md has the
 * command. CPU is the whole process's, with writing and garbage collection, less what making the attempts took.
 */
final class IdIndexBenchmark {
    private static final long IDS = Long.getLong("ids", 200_000_000);
    private static final long HORIZON_IDS = Long.getLong("horizonIds", IDS);
    private static final long BUDGET_BYTES = Long.getLong("budgetMb", 4096) << 20;
    private static final int REPORTS = 4;
    private static final int REPLAY_BATCHES = 100;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final OperatingSystemMXBean PROCESS =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** The archive of a shard that has one replica. */
    private final class LoneArchive implements ArchivedRows {
        private final ParquetArchive format = new ParquetArchive();
        private final Map<Long, ArchivedSegment> written = new ConcurrentHashMap<>();

        @Override
        public boolean holds(long segment) {
            return written.containsKey(segment);
        }

        @Override
        public void keep(RawSegment segment) {
            written.put(segment.info().number(), format.write(files, ShardId.click(0), segment, null));
        }

        @Override
        public Reader open(long segment) {
            return format.open(files, written.get(segment));
        }
    }

    private final LoneArchive archive = new LoneArchive();
    private final DiskFileStore files;
    private final ExecutorService writer;
    private final BenchmarkTraffic traffic =
            new BenchmarkTraffic(BenchmarkTraffic.Shape.valueOf(System.getProperty("shape", "UUID")), HORIZON_IDS);
    private SegmentedIdIndex index;
    private Future<IdCheckpoint> writing = CompletableFuture.completedFuture(null);
    private long lookUpNs;
    private final AtomicLong checkpointNs = new AtomicLong();

    private final LongArrayList batchNs = new LongArrayList();
    private long trafficNs;
    private long startCpuNs;

    private IdIndexBenchmark(DiskFileStore files, ExecutorService writer) {
        this.files = files;
        this.writer = writer;
        index = open(null);
    }

    public static void main(String[] arguments) throws Exception {
        try (DiskFileStore files = new DiskFileStore(Path.of(arguments[0]));
                ExecutorService writer = Executors.newSingleThreadExecutor()) {
            new IdIndexBenchmark(files, writer).run();
            files.list().stream()
                    .filter(name -> name.startsWith(Formats.PREFIX) || name.endsWith(".parquet"))
                    .forEach(files::delete);
        }
    }

    private void run() throws Exception {
        startCpuNs = PROCESS.getProcessCpuTime();
        for (int report = 1; report <= REPORTS; report++) {
            while (traffic.ids() < IDS * report / REPORTS) {
                append(Mix.USUAL);
            }
            report(traffic.ids() / 1_000_000 + "M ids");
        }
        if (index.openRows() > 0) {
            roll();
        }
        IdCheckpoint checkpoint = writing.get();
        // The last segment's Parquet file is written after its checkpoint.
        writer.submit(() -> {}).get();
        System.out.printf("disk: locators %.2f B/click%n", bytes(checkpoint, ".locator") / (double) IDS);
        index.close();
        long startNs = System.nanoTime();
        index = open(checkpoint.state());
        System.out.printf("restart: %.1f s%n", (System.nanoTime() - startNs) / 1e9);
        startCpuNs = PROCESS.getProcessCpuTime();
        for (int batch = 0; batch < REPLAY_BATCHES; batch++) {
            append(Mix.OLD);
        }
        report("old ids only");
        for (int batch = 0; batch < REPLAY_BATCHES; batch++) {
            append(Mix.REPLAY);
        }
        report("a replayed log");
        index.close();
    }

    private SegmentedIdIndex open(byte[] state) {
        var settings = new SegmentedIdIndex.Settings(
                1_000_000, BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 8, new IdHash(1), TableShape.PART_LINES);
        SegmentedIdIndex opened = new SegmentedIdIndex(settings, files, archive, state);
        opened.table().finishBuild();
        return opened;
    }

    private void append(Mix mix) throws Exception {
        long trafficStartNs = THREADS.getCurrentThreadCpuTime();
        traffic.nextBatch(mix);
        trafficNs += THREADS.getCurrentThreadCpuTime() - trafficStartNs;
        long startNs = System.nanoTime();
        index.expire(traffic.stampMs());
        Repeats repeats = index.lookUp(traffic.rows(), traffic.stampMs()).repeats();
        lookUpNs += System.nanoTime() - startNs;
        if (!Arrays.equals(repeats.duplicates(), traffic.retries())) {
            throw new AssertionError("a wrong answer near id " + traffic.ids());
        }
        index.appendAttempts(traffic.rows(), traffic.stampMs(), repeats, (_, _) -> {});
        if (index.openIsFullWith(0, 0, 1)) {
            roll();
        }
        batchNs.add(System.nanoTime() - startNs);
    }

    private void roll() throws Exception {
        RawSegment rolled = index.roll();
        Callable<IdCheckpoint> checkpoint = index.checkpoint()::get;
        if (writing.isDone() && writing.get() != null) {
            index.checkpointSaved(writing.get());
        }
        writing = writer.submit(() -> {
            long startNs = THREADS.getCurrentThreadCpuTime();
            IdCheckpoint written = checkpoint.call();
            checkpointNs.addAndGet(THREADS.getCurrentThreadCpuTime() - startNs);
            return written;
        });
        writer.execute(() -> archive.keep(rolled));
    }

    private void report(String phase) {
        double attempts = (double) batchNs.size() * BenchmarkTraffic.BATCH_ROWS;
        double live = Math.min(traffic.ids(), HORIZON_IDS);
        batchNs.unstableSort(null);
        System.out.printf(
                "%s: %.0f ns CPU an attempt, of which %.0f to look up, %.0f to append and %.0f for locator and table;"
                        + " batch p99.9 %.1f ms, max %.0f ms;"
                        + " table %.2f B/id, all memory %d MB%n",
                phase,
                (PROCESS.getProcessCpuTime() - startCpuNs - trafficNs) / attempts,
                lookUpNs / attempts,
                (Arrays.stream(batchNs.toLongArray()).sum() - lookUpNs) / attempts,
                checkpointNs.getAndSet(0) / attempts,
                batchNs.getLong((int) (batchNs.size() * 0.999)) / 1e6,
                batchNs.getLong(batchNs.size() - 1) / 1e6,
                index.tableBytes() / live,
                index.memoryBytes() >> 20);
        batchNs.clear();
        trafficNs = 0;
        lookUpNs = 0;
        startCpuNs = PROCESS.getProcessCpuTime();
    }

    private static long bytes(IdCheckpoint checkpoint, String suffix) {
        return checkpoint.files().stream()
                .filter(file -> file.name().endsWith(suffix))
                .mapToLong(FileRef::sizeBytes)
                .sum();
    }
}
