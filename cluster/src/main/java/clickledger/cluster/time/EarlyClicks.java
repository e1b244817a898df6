package clickledger.cluster.time;

import clickledger.core.model.AttemptRows;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Tells a click's first attempt from its retries. A click that is too early is offered again and again, and any other
 * only once, so a count of attempts would let a few early clicks outweigh all the rest.
 *
 * <p>If there are too many to remember, it takes an even sample of all clicks by their hashes. Two clicks with one hash
 * count as one, which a sample can bear.
 */
final class EarlyClicks {
    private static final int MAX_REMEMBERED = 1 << 14;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final Set<Long> hashes = new HashSet<>();
    private final CRC32C crc = new CRC32C();
    private int halvings;

    long hash(AttemptRows row) {
        crc.reset();
        crc.update(row.array(), row.start(), row.idLength());
        return ((crc.getValue() + 1) * MIXER + row.eventTimeMs()) * MIXER;
    }

    /** How many clicks each one in the sample stands for. */
    long weight() {
        return 1L << halvings;
    }

    /** Whether the click is in the sample, and has not been offered too early before. */
    boolean counts(long hash, boolean early) {
        if (!isSampled(hash)) {
            return false;
        }
        boolean first = early ? hashes.add(hash) : !hashes.remove(hash);
        if (hashes.size() > MAX_REMEMBERED) {
            halvings++;
            hashes.removeIf(known -> !isSampled(known));
        }
        return first;
    }

    void clear() {
        hashes.clear();
        halvings = 0;
    }

    private boolean isSampled(long hash) {
        return Long.numberOfLeadingZeros(hash) >= halvings;
    }
}
