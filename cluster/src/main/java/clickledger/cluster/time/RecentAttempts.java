package clickledger.cluster.time;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * A sample of the event times of the attempts that a node was offered in the last 10 s, or of the last 50 if those are
 * fewer. On a busy node the last 50 alone would often all come from one request.
 *
 * <p>Each event time is carried forward on the monotonic clock from its offer. Otherwise sparse traffic would leave the
 * cluster time behind by the age of its fifth newest click.
 */
final class RecentAttempts {
    private static final long RECENT_MS = 10_000;
    private static final int LEAST_ATTEMPTS = 50;
    private static final long SLICE_MS = 500;
    private static final int SAMPLES_A_SLICE = 128;

    /** Only for an even sample, so a fixed seed will do. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final ArrayDeque<Slice> slices = new ArrayDeque<>();
    private long attempts;

    /** A reservoir sample of the attempts of one short time. */
    private static final class Slice {
        final long startMs;
        final long[] offsetsMs = new long[SAMPLES_A_SLICE];
        long attempts;

        Slice(long startMs) {
            this.startMs = startMs;
        }
    }

    private record Sample(long eventTimeMs, double attempts) {}

    void add(long eventTimeMs, long elapsedMs) {
        if (slices.isEmpty() || elapsedMs - slices.getLast().startMs >= SLICE_MS) {
            while (!slices.isEmpty()
                    && elapsedMs - slices.getFirst().startMs > RECENT_MS
                    && attempts - slices.getFirst().attempts >= LEAST_ATTEMPTS - 1) {
                attempts -= slices.removeFirst().attempts;
            }
            slices.add(new Slice(elapsedMs));
        }
        Slice slice = slices.getLast();
        long place = slice.attempts < SAMPLES_A_SLICE ? slice.attempts : random.nextLong(slice.attempts + 1);
        if (place < SAMPLES_A_SLICE) {
            slice.offsetsMs[(int) place] = eventTimeMs - elapsedMs;
        }
        slice.attempts++;
        attempts++;
    }

    void clear() {
        slices.clear();
        attempts = 0;
    }

    /** The latest event time that a tenth of the attempts have reached. */
    OptionalLong reachedByATenth(long elapsedMs) {
        List<Sample> samples = new ArrayList<>();
        for (Slice slice : slices) {
            int kept = (int) Math.min(slice.attempts, SAMPLES_A_SLICE);
            Arrays.stream(slice.offsetsMs, 0, kept)
                    .forEach(offsetMs -> samples.add(new Sample(elapsedMs + offsetMs, (double) slice.attempts / kept)));
        }
        samples.sort(Comparator.comparingLong(Sample::eventTimeMs).reversed());
        double reached = 0;
        for (Sample sample : samples) {
            reached += sample.attempts();
            if (reached * 10 >= attempts) {
                return OptionalLong.of(sample.eventTimeMs());
            }
        }
        return OptionalLong.empty();
    }
}
