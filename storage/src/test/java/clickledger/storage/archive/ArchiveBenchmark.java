package clickledger.storage.archive;

import clickledger.blocks.Digests;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.DiskFileStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Prints the CPU and the bytes that a row costs in the archive, on one thread. The arguments are a folder, and the shape
 * of the ids: uuid, timed, sequential or long. A third, wide, spreads the ads' and advertisers' ids over 63 bits.
 */
final class ArchiveBenchmark {
    private static final int ROWS = 1 << 20;
    private static final int ROUNDS = 11;
    private static final int LOOKUPS = 20_000;

    /** The rows, packed as a segment's buffer holds them. */
    private record Packed(byte[] bytes) implements RawSegment {
        @Override
        public SegmentInfo info() {
            return new SegmentInfo(0, 0, ROWS, 0, stampMs(0), stampMs(ROWS - 1));
        }

        @Override
        public void scan(Visitor visitor) {
            AttemptRows cursor = new AttemptRows(bytes);
            for (int row = 0, run = cursor.nextRun(ROWS); run > 0; row += run, run = cursor.nextRun(ROWS)) {
                visitor.attempts(row, stampMs(row), new AttemptRows(bytes, cursor.blockStart(), cursor.blockEnd()));
            }
        }
    }

    private ArchiveBenchmark() {}

    public static void main(String[] args) {
        SplittableRandom random = new SplittableRandom(1);
        List<Attempt> rows = IntStream.range(0, ROWS)
                .mapToObj(row -> attempt(row, args[1], args.length > 2 ? 0x9E3779B97F4A7C15L : 1, random))
                .toList();
        Packed packed = new Packed(AttemptRows.pack(rows));
        long stamps = IntStream.range(0, ROWS)
                .mapToLong(row -> Digests.ofValue(Digests.code("stamp_ms"), stampMs(row)) * Digests.weight(row))
                .sum();
        ParquetArchive format = new ParquetArchive();
        try (DiskFileStore store = new DiskFileStore(Path.of(args[0]))) {
            ArchivedSegment segment = format.write(store, ShardId.click(0), packed, null);
            EntryDigest entry = EntryDigest.of(new AttemptRows(packed.bytes()));
            long digest = stamps + entry.sum() + 2 * entry.indexedSum();
            double write = medianNs(1, _ -> require(format.write(store, ShardId.click(0), packed, null), segment));
            double check =
                    medianNs(1, _ -> require(format.digest(store, segment).attempts(), digest));
            double entries = medianNs(1, _ -> require(EntryDigest.of(new AttemptRows(packed.bytes())), entry));
            double id = medianNs(
                    LOOKUPS,
                    row -> require(
                            format.open(store, segment).idAt(row), rows.get(row).clickId()));
            double click = medianNs(
                    LOOKUPS,
                    row -> require(
                            format.open(store, segment).clickAt(row).adId(),
                            rows.get(row).adId()));
            System.out.printf(
                    "a row: %.2f bytes, write %.0f ns, check %.0f ns, entry's digest %.0f ns; reading an id %.1f us, a click %.1f us%n",
                    segment.attempts().ref().sizeBytes() / (double) ROWS,
                    write / ROWS,
                    check / ROWS,
                    entries / ROWS,
                    id / 1000,
                    click / 1000);
            store.delete(segment.attempts().ref().name());
        }
    }

    /** The thread's CPU for one call, which is given a random row. */
    private static double medianNs(int calls, IntConsumer work) {
        double[] rounds = new double[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            new SplittableRandom(round).ints(calls, 0, ROWS).forEach(work);
            rounds[round] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / (double) calls;
        }
        Arrays.sort(rounds);
        return rounds[ROUNDS / 2];
    }

    private static void require(Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new IllegalStateException(actual + " is not " + expected);
        }
    }

    private static long stampMs(int row) {
        return 1_799_150_400_000L + row / 768 * 10L;
    }

    /** 3 million ads with Zipf skew, a viral ad with 40% of the clicks, and 5% up to 6 h late. */
    private static Attempt attempt(int row, String ids, long spread, SplittableRandom random) {
        long rank = random.nextInt(10) < 4 ? 1 : (long) Math.pow(3e6, random.nextDouble());
        long ad = rank == 1 ? 3_000_001 : rank;
        long ageMs = random.nextInt(random.nextInt(20) == 0 ? 21_600_000 : 2_000);
        long variant = random.nextLong() >>> 2 | Long.MIN_VALUE;
        String id = switch (ids) {
            case "sequential" -> "click-" + (7_000_000_000L + row);
            case "timed" ->
                new UUID((stampMs(row) - ageMs) << 16 | 0x7000 | random.nextInt(0x1000), variant).toString();
            case "long" ->
                "x".repeat(64)
                        + random.longs(4).mapToObj(HexFormat.of()::toHexDigits).reduce("", String::concat);
            default -> new UUID((random.nextLong() & ~0xF000L) | 0x4000, variant).toString();
        };
        long cost = 10_000L * (1 + random.nextInt(200));
        return new Attempt(
                id,
                (1 + ad % 400_000) * spread & Long.MAX_VALUE,
                ad * spread & Long.MAX_VALUE,
                stampMs(row) - ageMs,
                cost,
                "pub-" + random.nextInt(1000));
    }
}
