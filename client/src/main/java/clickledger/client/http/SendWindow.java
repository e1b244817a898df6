package clickledger.client.http;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps the bytes under way to what the link carries in five seconds. Requests share a link evenly, so with more of them
 * all would time out part-sent. The sockets' buffers hide the link's rate, so it is learned from the answers. Thread-safe.
 */
final class SendWindow {
    /** A node takes no longer to answer, so only the link makes a request slower than this. */
    private static final long TARGET_NS = TimeUnit.SECONDS.toNanos(5);

    private static final long FIRST_BYTES = 256 << 10;
    private static final int TOO_SLOW = 408;

    private final LongSupplier clockNs;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private long limitBytes = FIRST_BYTES;
    private long underWayBytes;
    private long answeredBytes;

    private record Request(int bytes, CompletableFuture<Response> answer, Runnable send) {}

    SendWindow(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    /** Runs {@code send} when there is room, unless {@code answer} is complete by then. */
    void add(int bytes, CompletableFuture<Response> answer, Runnable send) {
        synchronized (this) {
            waiting.add(new Request(bytes, answer, send));
        }
        sendWhatFits();
    }

    private void sendWhatFits() {
        List<Request> leaving = new ArrayList<>();
        long answeredBefore;
        synchronized (this) {
            answeredBefore = answeredBytes;
            while (!waiting.isEmpty()) {
                Request next = waiting.getFirst();
                if (!next.answer.isDone()) {
                    if (underWayBytes > 0 && underWayBytes + next.bytes > limitBytes) {
                        break;
                    }
                    underWayBytes += next.bytes;
                    leaving.add(next);
                }
                waiting.removeFirst();
            }
        }
        long sentNs = clockNs.getAsLong();
        for (Request request : leaving) {
            Callbacks.whenDone(request.answer, (response, failure) -> {
                ended(request.bytes, response != null && response.status() != TOO_SLOW, answeredBefore, sentNs);
                sendWhatFits();
            });
            request.send.run();
        }
    }

    private synchronized void ended(int bytes, boolean answered, long answeredBefore, long sentNs) {
        underWayBytes -= bytes;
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
