package clickledger.storage.ids;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.storage.disk.DiskFileStore;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times what a leader's index does for a backfill, and checks every answer. The history has real locators, which stay in the folder
 * for the next run. Its rows are computed and not read, so a duplicate lacks the cost of its Parquet page.
 */
final class BackfillBenchmark {
    private static final int SEGMENT_ROWS = 1_000_000;
    private static final int SEGMENTS = (int) (Long.getLong("ids", 500_000_000) / SEGMENT_ROWS);
    private static final long ROWS = Long.getLong("rows", 2_000_000);
    private static final long SECONDS = Long.getLong("seconds", 30);
    private static final int REQUEST_ROWS = 1000;

    /** All of it is near the backfill's rows. */
    private static final long HISTORY_MS = 2 * BillingCalendar.DAY_MS;

    private static final long START_MS = 1_800_000_000_000L;
    private static final long NOW_MS = START_MS + 5 * BillingCalendar.DAY_MS;
    private static final IdHash HASH = new IdHash(1);

    private BackfillBenchmark() {}

    public static void main(String[] arguments) {
        try (DiskFileStore files = new DiskFileStore(Path.of(arguments[0]))) {
            ArchivedRows archive = new ComputedArchive();
            List<Segment> segments = IntStream.range(0, SEGMENTS)
                    .parallel()
                    .mapToObj(number -> segment(files, archive, number))
                    .toList();
            long stored = (long) SEGMENTS * SEGMENT_ROWS;
            var settings = new SegmentedIdIndex.Settings(
                    SEGMENT_ROWS, 1L << 30, Long.getLong("bufferMb", 280) << 20, HASH, TableShape.PART_LINES);
            IndexState state = new IndexState(new IndexState.Borders(0, SEGMENTS), stored, segments);
            try (SegmentedIdIndex index = new SegmentedIdIndex(settings, files, archive, state)) {
                index.expire(NOW_MS);
                SplittableRandom random = new SplittableRandom(1);
                long[] next = {stored, stored / 2};
                time("the first request", index, REQUEST_ROWS, false, () -> next[0]++);
                time("new rows", index, ROWS, false, () -> next[0]++);
                time("repeats, in order", index, ROWS / 4, true, () -> next[1]++);
                time("repeats, shuffled", index, ROWS / 4, true, () -> random.nextLong(stored));
            }
        }
    }

    private static void time(String label, IdIndex index, long most, boolean areRepeats, LongSupplier numbers) {
        long cpuNs = 0;
        long rows = 0;
        long startNs = System.nanoTime();
        for (; rows < most && System.nanoTime() - startNs < SECONDS * 1e9; rows += REQUEST_ROWS) {
            byte[] packed = AttemptRows.pack(LongStream.generate(numbers)
                    .limit(REQUEST_ROWS)
                    .mapToObj(number -> new Attempt(idOf(number), 1, 1, timeOf(number), 1, null).backfilledAs("outage"))
                    .toList());
            cpuNs -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            IdIndex.Probe probe = index.probe(new AttemptRows(packed));
            probe.reads().forEach(Runnable::run);
            Repeats repeats = index.lookUp(new AttemptRows(packed), List.of(probe), NOW_MS)
                    .repeats();
            if (repeats.duplicates().length != (areRepeats ? REQUEST_ROWS : 0)) {
                throw new AssertionError("a wrong answer among the " + label);
            }
            // The computed archive has no rows of the backfill's own segments, so repeats are left out.
            if (!areRepeats) {
                index.appendAttempts(new AttemptRows(packed), NOW_MS, repeats, (_, _) -> {});
            }
            if (index.openIsFullWith(0, 0, 1)) {
                var _ = index.roll();
                index.checkpointSaved(index.checkpoint().get());
            }
            cpuNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }
        System.out.printf(
                "%s: %,d rows in %.1f s, %.1f µs of CPU a row%n",
                label, rows, (System.nanoTime() - startNs) / 1e9, cpuNs / 1e3 / rows);
    }

    private static Segment segment(FileStore files, ArchivedRows archive, int number) {
        long first = (long) number * SEGMENT_ROWS;
        String name = Formats.locatorName(number);
        FileRef locator;
        if (files.exists(name)) {
            locator = files.measure(name);
        } else {
            long[] marks = LongStream.range(first, first + SEGMENT_ROWS)
                    .map(row -> HASH.of(ClickIds.pack(idOf(row)), 0) | RowMarks.CLICK)
                    .toArray();
            locator = LocatorFile.write(files, number, new RowMarks(marks, SEGMENT_ROWS), new long[0]);
        }
        SegmentInfo info =
                new SegmentInfo(number, first, SEGMENT_ROWS, 0, timeOf(first), timeOf(first + SEGMENT_ROWS - 1));
        return new Segment(files, archive, info, SEGMENT_ROWS, locator);
    }

    private static String idOf(long number) {
        SplittableRandom random = new SplittableRandom(number);
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    /** New rows are from the middle of the history. */
    private static long timeOf(long number) {
        long stored = (long) SEGMENTS * SEGMENT_ROWS;
        return START_MS + (number < stored ? number * HISTORY_MS / stored : HISTORY_MS / 2);
    }

    /** A row's position is the number of its id. */
    private static final class ComputedArchive implements ArchivedRows {
        @Override
        public boolean holds(long segment) {
            return true;
        }

        @Override
        public void keep(RawSegment segment) {}

        @Override
        public Reader open(long segment) {
            return (Reader) Proxy.newProxyInstance(
                    Reader.class.getClassLoader(),
                    new Class<?>[] {Reader.class},
                    (_, method, position) -> switch (method.getName()) {
                        case "idAt" -> idOf((long) position[0]);
                        case "eventTimeAt" -> timeOf((long) position[0]);
                        default -> throw new UnsupportedOperationException(method.getName());
                    });
        }
    }
}
