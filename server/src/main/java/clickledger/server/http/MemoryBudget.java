package clickledger.server.http;

import java.util.concurrent.atomic.AtomicLong;

/** A number of bytes that requests share. Safe for any thread. */
final class MemoryBudget {
    private final long limit;
    private final AtomicLong used = new AtomicLong();

    MemoryBudget(long limit) {
        this.limit = limit;
    }

    long usedBytes() {
        return used.get();
    }

    /** What one request holds of the budget. One thread uses it at a time. */
    final class Lease {
        private long held;

        /** Refuses early what could not be {@link #take taken} now. */
        void requireRoom(long bytes) {
            if (used.get() + bytes > limit) {
                throw Problem.overloaded("this node has no memory for more requests now; send it again");
            }
        }

        /** Threads that race may pass the limit by one request each. */
        void take(long bytes) {
            requireRoom(bytes);
            charge(bytes);
        }

        /** Counts memory that is in use already, and so can't be refused. */
        void charge(long bytes) {
            used.addAndGet(bytes);
            held += bytes;
        }

        void release() {
            charge(-held);
        }
    }
}
