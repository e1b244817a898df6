package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.storage.disk.DiskFileStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What a storing replica would pay to keep its fingerprint table current from copied locators, beside what it pays to build the
 * table when it warms. Arguments: an empty folder, and the millions of ids. Compile it against core and storage of 0.3.0.
 */
final class FingerprintUpkeep {
    private static final int SEGMENT_ROWS = 1_000_000;
    private static final int ENTRY_ROWS = 5000;
    private static final long BUDGET_BYTES = 6L << 30;
    private static final int LINES = FingerprintTable.DEFAULT_MAX_PART_LINES;

    /** No id is looked up, so no Parquet file is needed. */
    private static final class NoArchive implements ArchivedRows {
        @Override
        public boolean holds(long segment) {
            return true;
        }

        @Override
        public void keep(RawSegment segment) {}

        @Override
        public Reader open(long segment) {
            throw new UnsupportedOperationException();
        }
    }

    public static void main(String[] arguments) {
        int segments = Integer.parseInt(arguments[1]);
        try (DiskFileStore files = new DiskFileStore(Path.of(arguments[0]))) {
            byte[] state = fill(files, segments);
            for (int run = 0; run < 3; run++) {
                for (int count : new int[] {Math.min(300, segments), segments}) {
                    List<Segment> all = IndexState.decode(state, files, new NoArchive()).segments();
                    time("built when it warms", all.subList(0, count), count, files);
                    time("kept current", all.subList(0, count), 0, files);
                }
            }
            files.list().forEach(files::delete);
        }
    }

    /** Builds a table of the first {@code atOnce} segments, and takes in the others one by one. */
    private static void time(String what, List<Segment> segments, int atOnce, DiskFileStore files) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        FingerprintTable table = new FingerprintTable(live(segments, atOnce), files, () -> BUDGET_BYTES, LINES);
        for (int count = atOnce + 1; count <= segments.size(); count++) {
            table.update(live(segments, count));
        }
        double seconds = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1e9;
        System.out.printf(
                "%d million ids, %s: %.1f s of CPU, %.0f ns an id, %d MB%n",
                segments.size(), what, seconds, 1000 * seconds / segments.size(), table.memoryBytes() >> 20);
        table.close();
    }

    private static FingerprintTable.Live live(List<Segment> segments, int count) {
        return new FingerprintTable.Live(0, segments.subList(0, count), stampOf(count));
    }

    private static long stampOf(int segment) {
        return 100_000L * segment;
    }

    /** It writes the locators without the index's own table, which would only take time. */
    private static byte[] fill(DiskFileStore files, int count) {
        Segments segments = new Segments(files, new NoArchive(), IndexState.EMPTY, () -> 256 << 20);
        IdHash hash = new IdHash(1);
        var columns = new clickledger.core.model.AttemptColumns();
        byte[] state = null;
        for (long id = 0; id < (long) count * SEGMENT_ROWS; ) {
            long stampMs = stampOf((int) (id / SEGMENT_ROWS));
            AttemptRows rows = new AttemptRows(AttemptRows.pack(LongStream.range(id, id += ENTRY_ROWS)
                    .mapToObj(each -> new Attempt("c" + each, 1, 1, stampMs, 1, null))
                    .toList()));
            while (columns.fill(rows)) {
                segments.open().appendAttempts(columns, hash, stampMs);
            }
            if (id % SEGMENT_ROWS == 0) {
                segments.roll();
                state = segments.state().write().state();
                segments.expire(stampMs);
            }
        }
        return state;
    }
}
