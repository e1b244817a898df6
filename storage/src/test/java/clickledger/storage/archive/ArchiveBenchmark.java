package clickledger.storage.archive;

import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.ShardId;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongConsumer;

/** Prints the CPU and the bytes that a row costs in the archive, on one thread and without a disk. */
final class ArchiveBenchmark {
    private static final int ROWS = 1 << 20;
    private static final String IDS = System.getProperty("ids", "uuid");
    private static final int LOOKUPS = 2000;

    private ArchiveBenchmark() {}

    public static void main(String[] args) {
        SplittableRandom random = new SplittableRandom(1);
        SampleSegment rows = traffic(random);
        byte[] packed = AttemptRows.pack(
                rows.attempts.stream().map(ArchivedRows.Row::attempt).toList());
        ParquetArchive format = new ParquetArchive();
        for (int round = 0; round < 8; round++) {
            MemoryFileStore store = new MemoryFileStore();
            long start = cpuNs();
            ArchivedSegment segment = format.write(store, ShardId.click(0), rows, null);
            long writeNs = cpuNs() - start;
            format.digest(store, segment);
            long checkNs = cpuNs() - start - writeNs;
            EntryDigest digest = EntryDigest.of(new AttemptRows(packed));
            long digestNs = cpuNs() - start - writeNs - checkNs;
            System.out.printf("digest %d ns (%x), check %d ns, ", digestNs / ROWS, digest.sum(), checkNs / ROWS);
            System.out.printf(
                    "write %d ns and %.1f bytes a row; an id %.1f us, a click %.1f us, a row of an unopened file %.0f us%n",
                    writeNs / ROWS,
                    segment.attempts().ref().sizeBytes() / (double) ROWS,
                    lookupUs(random, position -> format.open(store, segment).idAt(position)),
                    lookupUs(random, position -> format.open(store, segment).clickAt(position)),
                    lookupUs(random, position -> unopened(store, segment).attemptAt(position)));
        }
    }

    private static ArchivedRows.Reader unopened(MemoryFileStore store, ArchivedSegment segment) {
        return new ParquetArchive().open(store, segment);
    }

    private static double lookupUs(SplittableRandom random, LongConsumer read) {
        long start = cpuNs();
        random.longs(LOOKUPS, SampleSegment.FIRST_POSITION, SampleSegment.FIRST_POSITION + ROWS)
                .forEach(read);
        return (cpuNs() - start) / 1000.0 / LOOKUPS;
    }

    /** Random UUIDs, 3 million ads with Zipf skew, a viral ad with 40% of the clicks, and 5% up to 6 h late. */
    static SampleSegment traffic(SplittableRandom random) {
        SampleSegment rows = new SampleSegment();
        for (int i = 0; i < ROWS; i++) {
            long stampMs = 1_799_150_400_000L + i / 800 * 10L;
            long rank = random.nextInt(10) < 4 ? 1 : (long) Math.pow(3e6, random.nextDouble());
            long ad = rank == 1 ? 3_000_001 : rank;
            long ageMs = random.nextInt(random.nextInt(20) == 0 ? 21_600_000 : 2_000);
            String id = switch (IDS) {
                case "sequential" -> "click-" + (7_000_000_000L + i);
                case "long" ->
                    "https://ads.example.org/tracking/campaign/" + ad + "/placement/" + new UUID(random.nextLong(), i);
                default -> new UUID(random.nextLong(), random.nextLong()).toString();
            };
            String source = "pub-" + random.nextInt(1000);
            long cost = 10_000L * (1 + random.nextInt(200));
            rows.add(stampMs, new Attempt(id, 1 + ad % 400_000, ad, stampMs - ageMs, cost, source));
        }
        return rows;
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
