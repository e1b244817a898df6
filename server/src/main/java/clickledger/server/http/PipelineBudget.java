package clickledger.server.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.Iterator;
import java.util.Map;

/**
 * The memory for requests that queue behind another on their connection, which pays only for the first. It covers those
 * that no other budget does: one with no token, one that is refused, and one with a long head. Safe for any thread.
 */
final class PipelineBudget {
    /** The objects of an exchange, and of each header line. */
    private static final int EXCHANGE_BYTES = 1 << 10;

    private static final int LINE_BYTES = 128;

    /** A token's own budget stands for a head of up to this size. */
    private static final int USUAL_BYTES = 3 << 10;

    private final MemoryBudget budget;

    PipelineBudget(long limitBytes) {
        budget = new MemoryBudget(limitBytes, 1);
    }

    long usedBytes() {
        return budget.usedBytes();
    }

    /** Holds room until the answer is sent. If there is none, the request becomes its connection's last. */
    void queue(Exchange exchange, HttpRequest head) {
        long bytes = bytesOf(head);
        Caller caller = exchange.caller;
        if (caller != null && exchange.reply == null && bytes <= USUAL_BYTES) {
            return;
        }
        MemoryBudget.Lease lease = budget.new Lease();
        if (caller != null) {
            lease.assignTo(caller);
        }
        if (lease.hasRoom(bytes)) {
            lease.charge(bytes);
            exchange.placeInQueue = lease;
        } else {
            exchange.keepAlive = false;
        }
    }

    private static long bytesOf(HttpRequest head) {
        long bytes = EXCHANGE_BYTES + 3L * head.uri().length();
        for (Iterator<Map.Entry<CharSequence, CharSequence>> lines =
                        head.headers().iteratorCharSequence();
                lines.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> line = lines.next();
            bytes += LINE_BYTES + line.getKey().length() + line.getValue().length();
        }
        return bytes;
    }
}
