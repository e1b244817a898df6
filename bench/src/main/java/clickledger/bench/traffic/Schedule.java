package clickledger.bench.traffic;

import java.util.List;

/** When each attempt is due. Attempts are indexed from 0, and times are offsets from the start. */
public final class Schedule {
    private final Stretch[] stretches;
    private final long[] firstIndexes;
    private final long[] startsMs;

    public Schedule(List<Stretch> stretches) {
        this.stretches = stretches.toArray(Stretch[]::new);
        firstIndexes = new long[stretches.size() + 1];
        startsMs = new long[stretches.size() + 1];
        for (int i = 0; i < stretches.size(); i++) {
            firstIndexes[i + 1] = firstIndexes[i] + stretches.get(i).attempts();
            startsMs[i + 1] = startsMs[i] + stretches.get(i).durationMs();
        }
        if (attempts() == 0) {
            throw new IllegalArgumentException("this rate and duration make no attempt at all");
        }
    }

    public long attempts() {
        return firstIndexes[stretches.length];
    }

    public long durationMs() {
        return startsMs[stretches.length];
    }

    public List<Stretch> stretches() {
        return List.of(stretches);
    }

    public Stretch stretchOf(long index) {
        return stretches[find(firstIndexes, index)];
    }

    /** Times past the end belong to the last stretch. */
    public Stretch stretchAt(long offsetMs) {
        return stretches[find(startsMs, offsetMs)];
    }

    public long endOfStretchAt(long offsetMs) {
        return startsMs[find(startsMs, offsetMs) + 1];
    }

    long firstIndexOfStretch(long index) {
        return firstIndexes[find(firstIndexes, index)];
    }

    public long dueMs(long index) {
        int i = find(firstIndexes, index);
        return startsMs[i] + (index - firstIndexes[i]) * stretches[i].durationMs() / attemptsIn(i);
    }

    public long dueNs(long index) {
        int i = find(firstIndexes, index);
        double done = (double) (index - firstIndexes[i]) / attemptsIn(i);
        return startsMs[i] * 1_000_000 + (long) (done * stretches[i].durationMs() * 1e6);
    }

    /** How many attempts are due before this time, which is also the index of the next. */
    public long attemptsBefore(long offsetMs) {
        long within = Math.clamp(offsetMs, 0, durationMs());
        int i = find(startsMs, within);
        return firstIndexes[i] + Math.ceilDiv((within - startsMs[i]) * attemptsIn(i), stretches[i].durationMs());
    }

    private long attemptsIn(int stretch) {
        return firstIndexes[stretch + 1] - firstIndexes[stretch];
    }

    /** The last stretch that starts at or before a value. Empty stretches share their first index with the next. */
    private int find(long[] starts, long value) {
        int low = 0;
        int high = stretches.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (starts[middle] <= value) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
