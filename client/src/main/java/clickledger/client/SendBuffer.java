package clickledger.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * Counts the bytes of unconfirmed items, and makes writers wait in turn when there are too many.
 *
 * <p>The writes between two flushes are a generation. A flush waits only for the generations before it, so other
 * threads can't hold it up by writing on.
 */
final class SendBuffer {
    private final long capacityBytes;
    private final Deque<Thread> waitingWriters = new ArrayDeque<>();
    /** Oldest first. The last takes new writes, and the first has unconfirmed ones unless it is the last. */
    private final Deque<Generation> generations = new ArrayDeque<>();

    private long usedBytes;
    private boolean closed;

    /** What one write has taken. */
    static final class Room {
        private final Generation generation;
        private final int bytes;

        private Room(Generation generation, int bytes) {
            this.generation = generation;
            this.bytes = bytes;
        }

        /** Whether a flush has begun that waits for this write. */
        boolean isAwaited() {
            return generation.ended;
        }
    }

    private static final class Generation {
        private final long number;
        private int writes;
        private volatile boolean ended;

        Generation(long number) {
            this.number = number;
        }
    }

    SendBuffer(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        generations.add(new Generation(0));
    }

    synchronized Room reserve(int bytes) {
        if (!waitingWriters.isEmpty() || !fits(bytes)) {
            awaitTurn(bytes);
        }
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
        usedBytes += bytes;
        generations.getLast().writes++;
        return new Room(generations.getLast(), bytes);
    }

    void release(Room room) {
        release(List.of(room));
    }

    synchronized void release(List<Room> rooms) {
        for (Room room : rooms) {
            usedBytes -= room.bytes;
            room.generation.writes--;
        }
        dropConfirmedGenerations();
        notifyAll();
    }

    /** Returns the number of the generation that holds the latest writes, and starts the next. */
    synchronized long endGeneration() {
        Generation last = generations.getLast();
        last.ended = true;
        generations.add(new Generation(last.number + 1));
        dropConfirmedGenerations();
        return last.number;
    }

    /** Waits until this generation and all earlier ones have their outcomes. */
    synchronized void awaitGeneration(long number) {
        await(() -> generations.getFirst().number > number);
    }

    synchronized void close() {
        closed = true;
        notifyAll();
    }

    /** Something larger than the whole buffer is let through alone. */
    private boolean fits(int bytes) {
        return usedBytes == 0 || usedBytes + bytes <= capacityBytes;
    }

    /** Without turns, a large batch would wait for as long as small items keep coming. */
    private void awaitTurn(int bytes) {
        Thread writer = Thread.currentThread();
        waitingWriters.add(writer);
        try {
            await(() -> closed || (writer.equals(waitingWriters.getFirst()) && fits(bytes)));
        } finally {
            waitingWriters.remove(writer);
            notifyAll();
        }
    }

    private void dropConfirmedGenerations() {
        while (generations.getFirst().ended && generations.getFirst().writes == 0) {
            generations.removeFirst();
        }
    }

    private void await(BooleanSupplier condition) {
        try {
            while (!condition.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for confirmations");
        }
    }
}
