package clickledger.cluster.blob;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pauses between the tries of one call to a bucket. */
final class Patience {
    private static final Logger LOG = LoggerFactory.getLogger(Patience.class);
    private static final long FIRST_PAUSE_MS = 250;
    private static final long LONGEST_PAUSE_MS = 15_000;

    private final long endNs;
    private long pauseMs = FIRST_PAUSE_MS;

    Patience(Duration limit) {
        endNs = System.nanoTime() + limit.toNanos();
    }

    /** Throws the failure once the time is up. */
    void pauseAfter(IOException failure) throws IOException {
        if (System.nanoTime() - endNs >= 0) {
            throw failure;
        }
        LOG.warn("{}; trying again", failure.getMessage());
        try {
            Thread.sleep(pauseMs);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(failure.getMessage());
        }
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    }
}
