package clickledger.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Counts the bytes of unconfirmed items, and makes writers wait in turn when there are too many.
 *
 * <p>The writes between two flushes are a generation. A flush waits only for the generations before it, so other
 * threads can't hold it up by writing on.
 *
 * <p>Whoever frees room hands it to the writers that wait. If each had to wake and take its own, later ones would queue behind it however
 * much room there was, and a few busy threads would never leave that queue.
 */
final class SendBuffer {
    private static final String CLOSED = "the client is closed";

    private final long capacityBytes;
    private final Deque<Waiting> waitingWriters = new ArrayDeque<>();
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

    private record Waiting(int bytes, CompletableFuture<Room> room) {}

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

    /** Without turns, a large batch would wait for as long as small items keep coming. */
    Room reserve(int bytes) {
        Waiting writer;
        synchronized (this) {
            if (closed) {
                throw new IllegalStateException(CLOSED);
            }
            if (waitingWriters.isEmpty() && fits(bytes)) {
                return take(bytes);
            }
            writer = new Waiting(bytes, new CompletableFuture<>());
            waitingWriters.add(writer);
        }
        try {
            return writer.room().get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(CLOSED, e);
        } catch (InterruptedException e) {
            withdraw(writer);
            throw interrupted();
        }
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
        admitWaiting();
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
        try {
            while (generations.getFirst().number <= number) {
                wait();
            }
        } catch (InterruptedException e) {
            throw interrupted();
        }
    }

    synchronized void close() {
        closed = true;
        waitingWriters.forEach(writer -> writer.room().completeExceptionally(new IllegalStateException(CLOSED)));
        waitingWriters.clear();
    }

    /** Something larger than the whole buffer is let through alone. */
    private boolean fits(int bytes) {
        return usedBytes == 0 || usedBytes + bytes <= capacityBytes;
    }

    private Room take(int bytes) {
        usedBytes += bytes;
        generations.getLast().writes++;
        return new Room(generations.getLast(), bytes);
    }

    private void admitWaiting() {
        while (!waitingWriters.isEmpty() && fits(waitingWriters.getFirst().bytes())) {
            Waiting writer = waitingWriters.removeFirst();
            writer.room().complete(take(writer.bytes()));
        }
    }

    /** It may have been given its room meanwhile. */
    private synchronized void withdraw(Waiting writer) {
        waitingWriters.remove(writer);
        release(
                writer.room().isDone() && !writer.room().isCompletedExceptionally()
                        ? List.of(writer.room().join())
                        : List.of());
    }

    private void dropConfirmedGenerations() {
        while (generations.getFirst().ended && generations.getFirst().writes == 0) {
            generations.removeFirst();
            notifyAll();
        }
    }

    private static CancellationException interrupted() {
        Thread.currentThread().interrupt();
        return new CancellationException("interrupted while waiting for confirmations");
    }
}
