package clickledger.bench.traffic;

import clickledger.client.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * How attempts are cut into requests, and when those are due. A block of attempts is cut without regard to any other, so
 * threads and processes can share the blocks.
 *
 * @param size the attempts in a request, or with mixed sizes their mean
 * @param mixed whether sizes are geometrically distributed, from one attempt up
 * @param uneven whether a block's requests come at random moments, as from many senders that know nothing of each other
 */
public record RequestShape(int size, boolean mixed, boolean uneven) {
    private static final int REQUESTS_PER_BLOCK = 256;
    /** At a low rate a block is long, and a request must stay near its event times. */
    private static final long MAX_SHIFT_NS = 1_000_000_000;

    private static final Dice SIZES = new Dice(0, "request size");
    private static final Dice MOMENTS = new Dice(0, "request moment");

    /** The attempts from {@code first} up to {@code end}, sent at about the time of the attempt {@code moment}. */
    public record Request(long first, long end, long moment) {
        public long dueNs(LongUnaryOperator attemptDueNs) {
            long evenNs = attemptDueNs.applyAsLong(end - 1);
            return moment == end - 1
                    ? evenNs
                    : evenNs + Math.clamp(attemptDueNs.applyAsLong(moment) - evenNs, -MAX_SHIFT_NS, MAX_SHIFT_NS);
        }
    }

    public RequestShape {
        if (size < 1 || size > Batch.MAX_ITEMS) {
            throw new IllegalArgumentException("a request holds 1 to 10,000 attempts");
        }
    }

    public long blockAttempts() {
        return mixed || uneven ? (long) size * REQUESTS_PER_BLOCK : size;
    }

    /** The requests of one block, in the order of their attempts and of their times. */
    public List<Request> cut(long from, long to) {
        List<Request> requests = new ArrayList<>();
        for (long first = from, end; first < to; first = end) {
            end = Math.min(to, first + (mixed ? mixedSize(first) : size));
            requests.add(new Request(first, end, end - 1));
        }
        if (uneven) {
            long[] moments = new long[requests.size()];
            Arrays.setAll(moments, i -> MOMENTS.between(from + i, from, to));
            Arrays.sort(moments);
            for (int i = 0; i < moments.length; i++) {
                requests.set(
                        i, new Request(requests.get(i).first(), requests.get(i).end(), moments[i]));
            }
        }
        return requests;
    }

    private int mixedSize(long first) {
        double more = Math.log1p(-SIZES.share(first)) / Math.log1p(-1.0 / size);
        return (int) Math.min(Batch.MAX_ITEMS, 1 + more);
    }
}
