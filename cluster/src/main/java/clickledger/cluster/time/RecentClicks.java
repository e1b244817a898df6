package clickledger.cluster.time;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * A sample of the event times of the clicks that a node was first offered in the last 10 s, or of the last 50 if those
 * are fewer. On a busy node the last 50 alone would often all come from one request.
 *
 * <p>Each event time is kept as an offset from the monotonic clock, and so carried forward from its offer. Otherwise
 * sparse traffic would leave the cluster time behind by the age of its fifth newest click.
 */
final class RecentClicks {
    private static final long RECENT_MS = 10_000;
    private static final int LEAST_CLICKS = 50;
    private static final long SLICE_MS = 500;
    private static final int SAMPLES_A_SLICE = 128;

    /** Only for an even sample, so a fixed seed will do. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final ArrayDeque<Slice> slices = new ArrayDeque<>();
    private long clicks;

    /** A reservoir sample of the clicks of one short time. */
    private static final class Slice {
        final long startMs;
        final long[] offsetsMs = new long[SAMPLES_A_SLICE];
        long clicks;

        Slice(long startMs) {
            this.startMs = startMs;
        }
    }

    private record Sample(long offsetMs, double clicks) {}

    void add(long eventTimeMs, long elapsedMs) {
        if (slices.isEmpty() || elapsedMs - slices.getLast().startMs >= SLICE_MS) {
            while (!slices.isEmpty()
                    && elapsedMs - slices.getFirst().startMs > RECENT_MS
                    && clicks - slices.getFirst().clicks >= LEAST_CLICKS - 1) {
                clicks -= slices.removeFirst().clicks;
            }
            slices.add(new Slice(elapsedMs));
        }
        Slice slice = slices.getLast();
        long place = slice.clicks < SAMPLES_A_SLICE ? slice.clicks : random.nextLong(slice.clicks + 1);
        if (place < SAMPLES_A_SLICE) {
            slice.offsetsMs[(int) place] = eventTimeMs - elapsedMs;
        }
        slice.clicks++;
        clicks++;
    }

    void clear() {
        slices.clear();
        clicks = 0;
    }

    /** The latest offset that a tenth of the clicks have reached, and at least five. */
    OptionalLong reachedByATenth() {
        return after(samples(Long.MIN_VALUE).reversed(), Math.max(clicks, LEAST_CLICKS) / 10.0);
    }

    /** How many were offered in the last 10 s. */
    long count(long elapsedMs) {
        return slices.stream()
                .filter(slice -> slice.startMs >= elapsedMs - RECENT_MS)
                .mapToLong(slice -> slice.clicks)
                .sum();
    }

    /** The offset of the last 10 s' oldest click, so many strays aside. */
    OptionalLong oldest(double strays, long elapsedMs) {
        return after(samples(elapsedMs - RECENT_MS), strays);
    }

    /** The oldest offset that has so many of the last 10 s' clicks within the span that it begins. */
    OptionalLong oldestCrowd(double crowd, long spanMs, long elapsedMs) {
        List<Sample> samples = samples(elapsedMs - RECENT_MS);
        int first = 0;
        double within = 0;
        for (Sample sample : samples) {
            within += sample.clicks();
            while (sample.offsetMs() - samples.get(first).offsetMs() > spanMs) {
                within -= samples.get(first++).clicks();
            }
            if (within >= crowd) {
                return OptionalLong.of(samples.get(first).offsetMs());
            }
        }
        return OptionalLong.empty();
    }

    /** Oldest event time first. */
    private List<Sample> samples(long offeredFromMs) {
        List<Sample> samples = new ArrayList<>();
        for (Slice slice : slices) {
            int kept = slice.startMs < offeredFromMs ? 0 : (int) Math.min(slice.clicks, SAMPLES_A_SLICE);
            Arrays.stream(slice.offsetsMs, 0, kept)
                    .forEach(offsetMs -> samples.add(new Sample(offsetMs, (double) slice.clicks / kept)));
        }
        samples.sort(Comparator.comparingLong(Sample::offsetMs));
        return samples;
    }

    private static OptionalLong after(List<Sample> samples, double clicks) {
        double passed = 0;
        for (Sample sample : samples) {
            passed += sample.clicks();
            if (passed >= clicks) {
                return OptionalLong.of(sample.offsetMs());
            }
        }
        return OptionalLong.empty();
    }
}
