package clickledger.core.io;

import java.util.function.LongPredicate;

/** Binary search over something that is read on demand. */
public final class Bisection {
    private Bisection() {}

    /** The first place in the range at which the condition holds, or else its end. It must hold at all later places too. */
    public static long first(long from, long end, LongPredicate holds) {
        long low = from;
        long high = end;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (holds.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
