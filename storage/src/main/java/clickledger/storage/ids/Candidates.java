package clickledger.storage.ids;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** For each of a batch of hashes, the segments that may hold its id. Most hashes have none. */
final class Candidates {
    private final LongArrayList segments = new LongArrayList();
    private final int[] starts;

    Candidates(int hashes) {
        starts = new int[hashes + 1];
    }

    void clear() {
        segments.clear();
    }

    /** Adds a segment for the first hash that is not finished, unless that has it. The newest stays first. */
    void add(int hash, long segment) {
        int at = starts[hash];
        while (at < segments.size() && segments.getLong(at) > segment) {
            at++;
        }
        if (at == segments.size() || segments.getLong(at) != segment) {
            segments.add(at, segment);
        }
    }

    void finish(int hash) {
        starts[hash + 1] = segments.size();
    }

    int total() {
        return segments.size();
    }

    int count(int hash) {
        return starts[hash + 1] - starts[hash];
    }

    long segment(int hash, int index) {
        return segments.getLong(starts[hash] + index);
    }
}
