package clickledger.core.clicks.salting;

import clickledger.core.ledger.DeltaRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.SplittableRandom;

/** Times one shard's batches on one thread: {@code OpenBatchBenchmark SALTING VIRAL_SHARE zipf|flat CHANGES_A_BATCH leader|follower}. */
public final class OpenBatchBenchmark {
    private static final int PERIOD = 20_823;
    private static final int CHANGES = 1 << 22;
    private static final int ADS = 3_000_000;

    private static final int ENTRY_CHANGES = 8192;
    private static final int LINE_LONGS = 8;

    /** A shard's other work between two entries leaves nothing of the batch in the nearest caches. */
    private static final long[] OTHER_WORK = new long[(2 << 20) / Long.BYTES];

    private static long evictingNs;

    private OpenBatchBenchmark() {}

    public static void main(String[] args) {
        SplittableRandom random = new SplittableRandom(1);
        double viral = Double.parseDouble(args[1]);
        int changesABatch = Integer.parseInt(args[3]);
        int[] ads = new int[CHANGES];
        int[] lateMinutes = new int[CHANGES];
        for (int i = 0; i < CHANGES; i++) {
            int ordinary = args[2].equals("flat") ? 1 + random.nextInt(ADS) : (int) Math.pow(ADS, random.nextDouble());
            ads[i] = random.nextDouble() < viral ? ADS + 1 : ordinary;
            lateMinutes[i] = random.nextInt(20) == 0 ? 2 + random.nextInt(358) : 0;
        }
        BillingCalendar calendar = BillingCalendar.of(ZoneOffset.UTC, 0, 0);
        ClusterSpec spec = new ClusterSpec(
                "b", 0, true, calendar, "USD", 2, 3, 3, ClusterSpec.Salting.valueOf(args[0]), 1, 1_000_000);
        HeavyHitters sketch = new HeavyHitters(HeavyHitters.State.empty());
        Batches batch = new Batches(spec, sketch, _ -> {});
        batch.lead(args[4].equals("leader"));
        long bestNs = Long.MAX_VALUE;
        int passes = 12;
        for (int pass = 0; pass < passes; pass++) {
            evictingNs = 0;
            long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int first = 0; first < CHANGES; first += changesABatch) {
                fill(batch, ads, lateMinutes, first, Math.min(CHANGES, first + changesABatch));
                batch.close(1, 0, 0);
                batch.dropThrough(1);
                sketch.decay();
            }
            bestNs = Math.min(
                    bestNs, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs - evictingNs);
        }
        System.out.printf(
                "%.1f ns and %.3f rows a change%n",
                (double) bestNs / CHANGES, (double) batch.takeCounts().rows() / passes / CHANGES);
    }

    private static void evictCaches() {
        long startNs = System.nanoTime();
        for (int at = 0; at < OTHER_WORK.length; at += LINE_LONGS) {
            OTHER_WORK[at]++;
        }
        evictingNs += System.nanoTime() - startNs;
    }

    private static void fill(Batches batch, int[] ads, int[] lateMinutes, int first, int end) {
        for (int i = first; i < end; i++) {
            if (i % ENTRY_CHANGES == 0) {
                evictCaches();
            }
            int kind = lateMinutes[i] == 0 ? DeltaRows.ON_TIME : DeltaRows.LATE;
            int minute = PERIOD * 1440 + 720 - lateMinutes[i];
            batch.add(1 + ads[i] % 400_000, ads[i], minute, PERIOD, kind, 50_000 + (i * 7919 & 0x7FFFF));
        }
    }
}
