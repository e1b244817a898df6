package clickledger.server.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A number of bytes that requests share, of which one token's can't take all. Safe for any thread. */
final class MemoryBudget {
    private final long limit;
    private final int heldPerFree;
    private final AtomicLong used = new AtomicLong();
    private final AtomicLong usedWithoutToken = new AtomicLong();
    /** At most one entry for each token that the node knows. */
    private final Map<String, AtomicLong> usedByToken = new ConcurrentHashMap<>();

    /** A token may hold {@code heldPerFree} times as much as it leaves free, so each further one still finds room. */
    MemoryBudget(long limit, int heldPerFree) {
        this.limit = limit;
        this.heldPerFree = heldPerFree;
    }

    long usedBytes() {
        return used.get();
    }

    /** What one request holds of the budget. Any thread may add to it until it is released. */
    final class Lease {
        private AtomicLong usedByCaller = usedWithoutToken;
        private final AtomicLong held = new AtomicLong();

        /** Call it while nothing is held. */
        void assignTo(Caller caller) {
            usedByCaller = usedByToken.computeIfAbsent(caller.name(), _ -> new AtomicLong());
        }

        boolean hasRoom(long bytes) {
            return bytes <= 0 || usedByCaller.get() + bytes <= heldPerFree * (limit - used.get() - bytes);
        }

        /** Refuses early what could not be {@link #take taken} now. */
        void requireRoom(long bytes) {
            if (!hasRoom(bytes)) {
                throw Problem.overloaded("this node has no memory for more requests of this token now; send it again");
            }
        }

        /** Threads that race may pass the limit by one request each. */
        void take(long bytes) {
            requireRoom(bytes);
            charge(bytes);
        }

        /** Counts memory that is in use already, and so can't be refused. */
        void charge(long bytes) {
            if (bytes != 0) {
                used.addAndGet(bytes);
                usedByCaller.addAndGet(bytes);
                held.addAndGet(bytes);
            }
        }

        void release() {
            charge(-held.get());
        }
    }
}
