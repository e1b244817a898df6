package clickledger.storage.ids;

import java.util.ArrayList;
import java.util.List;

/**
 * How a fingerprint table is divided, and built.
 *
 * @param maxPartLines the size of a part, which fits a processor's cache
 * @param stripeBits a large table has two to this power of <i>stripes</i>: equal ranges of hashes, each built in one step
 *     and saved in one file
 * @param builders how many threads may build at once
 */
public record TableShape(int maxPartLines, int stripeBits, int builders) {
    static final int PART_LINES = 12 * 1024;

    private static final int STRIPE_BITS = 8;
    private static final int MAX_BUILDERS = 16;

    /** It leaves a core to the clicks. */
    public static TableShape forCores(int cores) {
        return new TableShape(PART_LINES, STRIPE_BITS, Math.clamp(cores - 1, 1, MAX_BUILDERS));
    }

    /** The stripes of a table of so many ids, or wider ranges where one part would hold several. */
    List<HashRange> steps(long ids) {
        List<HashRange> steps = new ArrayList<>();
        addSteps(HashRange.ALL, ids, steps);
        return steps;
    }

    /** A smaller table is built in under a second, and is not saved. */
    boolean hasStripes(long ids) {
        return ids > 0 && steps(ids).stream().anyMatch(this::isStripe);
    }

    boolean isStripe(HashRange range) {
        return range.depth() == stripeBits;
    }

    int stripes() {
        return 1 << stripeBits;
    }

    /** They repeat. */
    HashRange stripe(long number) {
        return new HashRange(stripeBits, Math.floorMod(number, stripes()));
    }

    private void addSteps(HashRange range, long ids, List<HashRange> steps) {
        if (range.depth() < stripeBits && PartSize.linesFor(range, ids >> range.depth()) > maxPartLines) {
            addSteps(range.half(0), ids, steps);
            addSteps(range.half(1), ids, steps);
        } else {
            steps.add(range);
        }
    }
}
