package clickledger.client.http;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bytes under way to what the link carries in five seconds. Requests share a link evenly, so with more of them
 * all would time out part-sent. The sockets' buffers hide the link's rate, so it is learned from the answers.
 */
final class SendWindow extends Window {
    /** A node takes no longer to answer, so only the link makes a request slower than this. */
    private static final long TARGET_NS = TimeUnit.SECONDS.toNanos(5);

    private static final long FIRST_BYTES = 256 << 10;
    private static final int TOO_SLOW = 408;

    private final LongSupplier clockNs;
    private long limitBytes = FIRST_BYTES;
    private long answeredBytes;

    SendWindow(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    @Override
    boolean fits(int bytes) {
        return underWayBytes() == 0 || underWayBytes() + bytes <= limitBytes;
    }

    @Override
    Consumer<@Nullable Response> leaves(int bytes) {
        long answeredBefore = answeredBytes;
        long sentNs = clockNs.getAsLong();
        return response -> ended(bytes, response != null && response.status() != TOO_SLOW, answeredBefore, sentNs);
    }

    private void ended(int bytes, boolean answered, long answeredBefore, long sentNs) {
        answeredBytes += answered ? bytes : 0;
        long elapsedNs = Math.max(1, clockNs.getAsLong() - sentNs);
        long carriedBytes = (long) ((double) (answeredBytes - answeredBefore) * TARGET_NS / elapsedNs);
        if (elapsedNs > TARGET_NS) {
            limitBytes = carriedBytes;
        } else if (answered) {
            // It at most doubles in a round, since a shaped link passes a first burst at full speed.
            limitBytes = Math.max(limitBytes, Math.min(carriedBytes, limitBytes + bytes));
        }
    }
}
