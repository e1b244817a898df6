package clickledger.storage.ids;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** For a batch of hashes, the segments in a range that may hold their ids. Most hashes have none. */
final class Candidates {
    /** Is given a segment, and the rising places in the batch of the ids that it may hold. */
    interface Visitor {
        void visit(long segment, int[] places);
    }

    private final long firstSegment;
    private final long endSegment;

    /** A segment, counted from the first, above a place. */
    private final LongArrayList pairs = new LongArrayList();

    Candidates(long firstSegment, long endSegment) {
        this.firstSegment = firstSegment;
        this.endSegment = endSegment;
    }

    /** It ignores a segment outside the range, and a pair that it has. */
    void add(int place, long segment) {
        if (segment >= firstSegment && segment < endSegment) {
            pairs.add((segment - firstSegment) << Integer.SIZE | place);
        }
    }

    /** How many places have any. */
    long places() {
        return pairs.longStream().mapToInt(pair -> (int) pair).distinct().count();
    }

    void forEachNewestFirst(Visitor visitor) {
        long[] sorted = pairs.elements();
        Arrays.sort(sorted, 0, pairs.size());
        IntArrayList places = new IntArrayList();
        for (int end = pairs.size(), first = end; end > 0; end = first) {
            long segment = sorted[end - 1] >>> Integer.SIZE;
            while (first > 0 && sorted[first - 1] >>> Integer.SIZE == segment) {
                first--;
            }
            places.clear();
            for (int i = first; i < end; i++) {
                if (i == first || sorted[i] != sorted[i - 1]) {
                    places.add((int) sorted[i]);
                }
            }
            visitor.visit(firstSegment + segment, places.toIntArray());
        }
    }
}
