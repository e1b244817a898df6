package clickledger.storage.runs;

import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.model.ClusterSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A click shard's batches: clicks, and voids and reinstatements of its own earlier clicks, with huge ids and costs. */
final class RandomSource {
    static final long[] ADVERTISERS = {1, 2, 17, 1_000_003, Long.MAX_VALUE};
    static final long[] ADS = {1, 2, 3, 4211, 1L << 40, Long.MAX_VALUE};

    private static final long[] COSTS = {0, 2_500, 5_000, 250_000, 1_000_000_000_000L, Long.MAX_VALUE};

    final List<DeltaBatch> batches = new ArrayList<>();
    private final List<Delta> counted = new ArrayList<>();
    private final List<Delta> voided = new ArrayList<>();
    private final ClusterSpec spec;
    private final Random random;
    private long throughMs;
    /** Whether the present batch has only ids that the sort can pack into one word. */
    private boolean smallIds;

    RandomSource(ClusterSpec spec, Random random) {
        this.spec = spec;
        this.random = random;
        throughMs = spec.createdAtMs();
    }

    /** Closes a batch whose changes are stamped at the end of the one before it. */
    List<Delta> nextBatch(long nowMs) {
        int rows = random.nextInt(12) == 0 ? 900 : random.nextInt(3) * random.nextInt(15);
        smallIds = random.nextInt(4) > 0;
        List<Delta> deltas = new ArrayList<>();
        for (int i = 0; i < rows; i++) {
            int choice = random.nextInt(10);
            if (choice < 2 && !counted.isEmpty()) {
                deltas.add(move(counted, voided, DeltaRows.VOID));
            } else if (choice == 2 && !voided.isEmpty()) {
                deltas.add(move(voided, counted, DeltaRows.REINSTATE));
            } else {
                counted.add(click());
                deltas.add(counted.getLast());
            }
        }
        throughMs = nowMs;
        batches.add(new DeltaBatch(batches.size() + 1, throughMs, 1000L * (batches.size() + 1), Delta.pack(deltas)));
        return deltas;
    }

    private Delta click() {
        boolean late = random.nextInt(3) == 0;
        int minute = (int) (throughMs / 60_000)
                - (late ? random.nextInt(random.nextBoolean() ? 70 : 1440) : random.nextInt(2));
        boolean hot = random.nextBoolean();
        int idChoices = smallIds ? 4 : Integer.MAX_VALUE;
        return new Delta(
                hot ? 17 : ADVERTISERS[random.nextInt(Math.min(idChoices, ADVERTISERS.length))],
                hot ? 4211 : ADS[random.nextInt(Math.min(idChoices, ADS.length))],
                minute,
                billingPeriod(minute),
                late ? DeltaRows.LATE : DeltaRows.ON_TIME,
                1 + random.nextInt(2) * random.nextInt(500),
                COSTS[random.nextInt(random.nextInt(40) == 0 ? COSTS.length : 4)]);
    }

    private Delta move(List<Delta> from, List<Delta> to, int kind) {
        int recent = Math.max(0, from.size() - 1 - random.nextInt(3));
        Delta click = from.remove(random.nextBoolean() ? recent : random.nextInt(from.size()));
        to.add(click);
        return click.as(kind, billingPeriod(click.minute()));
    }

    private int billingPeriod(int minute) {
        return Math.max(
                spec.calendar().periodOf(minute * 60_000L), spec.calendar().firstUncutPeriod(throughMs));
    }
}
