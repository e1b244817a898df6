package clickledger.bench.traffic;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Draws rank k, from 0, with a probability proportional to 1 / (k + 1)^skew.
 *
 * <p>The first 256 ranks are exact. Later ones share buckets that are under 1% wide, so the tables fit in the processor's
 * cache however many ranks there are.
 */
final class Zipf {
    private static final int GUIDE_SLOTS = 4096;

    private final int[] firstRanks;
    private final double[] cumulative;
    private final int[] guide = new int[GUIDE_SLOTS];

    Zipf(int ranks, double skew) {
        firstRanks = IntStream.concat(
                        IntStream.iterate(0, rank -> rank < ranks, rank -> rank + Math.max(1, rank / 128)),
                        IntStream.of(ranks))
                .toArray();
        double[] weights = new double[firstRanks.length];
        for (int bucket = 1; bucket < weights.length; bucket++) {
            int width = firstRanks[bucket] - firstRanks[bucket - 1];
            double middle = firstRanks[bucket - 1] + (width + 1) / 2.0;
            weights[bucket] = weights[bucket - 1] + width * StrictMath.pow(middle, -skew);
        }
        double total = weights[weights.length - 1];
        cumulative = Arrays.stream(weights).map(weight -> weight / total).toArray();
        for (int slot = 1; slot < GUIDE_SLOTS; slot++) {
            guide[slot] = bucketOf((double) slot / GUIDE_SLOTS, guide[slot - 1]);
        }
    }

    /** Turns a uniform number below 1 into a rank. */
    int rank(double uniform) {
        int bucket = bucketOf(uniform, guide[(int) (uniform * GUIDE_SLOTS)]);
        double within = (uniform - cumulative[bucket]) / (cumulative[bucket + 1] - cumulative[bucket]);
        int width = firstRanks[bucket + 1] - firstRanks[bucket];
        return firstRanks[bucket] + Math.min(width - 1, (int) (within * width));
    }

    private int bucketOf(double uniform, int from) {
        int bucket = from;
        while (cumulative[bucket + 1] <= uniform) {
            bucket++;
        }
        return bucket;
    }
}
