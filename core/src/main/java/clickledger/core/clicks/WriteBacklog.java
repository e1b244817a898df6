package clickledger.core.clicks;

import clickledger.core.replica.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** Bounds the requests that a leader has admitted and not yet answered: by their size, and by the oldest one's wait. */
final class WriteBacklog {
    /** Room for the largest HTTP request, all of it for this shard, beside what else is under way. */
    private static final int MAX_BYTES = 32 << 20;

    /** Well inside the 5 s in which a write must be answered, so that an overloaded shard says so rather than time out. */
    private static final long MAX_WAIT_MS = 1500;

    private record Admitted(long atMs, int bytes, CompletableFuture<?> answer) {}

    private final Loop loop;
    private final ArrayDeque<Admitted> admitted = new ArrayDeque<>();
    private long bytes;

    WriteBacklog(Loop loop) {
        this.loop = loop;
    }

    boolean isFull() {
        return bytes() >= MAX_BYTES
                || (!admitted.isEmpty()
                        && loop.elapsedMs() - admitted.getFirst().atMs() > MAX_WAIT_MS);
    }

    void add(int size, CompletableFuture<?> answer) {
        admitted.add(new Admitted(loop.elapsedMs(), size, answer));
        bytes += size;
    }

    /** For a request that goes to wait for something else. */
    @SuppressWarnings("ReferenceEquality") // A request is known by its future.
    void remove(CompletableFuture<?> answer) {
        admitted.stream().filter(one -> one.answer() == answer).findFirst().ifPresent(one -> {
            admitted.remove(one);
            bytes -= one.bytes();
        });
    }

    /** Also lets go of the requests that have their answer. */
    long bytes() {
        while (!admitted.isEmpty() && admitted.getFirst().answer().isDone()) {
            bytes -= admitted.removeFirst().bytes();
        }
        return bytes;
    }
}
