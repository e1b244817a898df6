package clickledger.client;

import java.util.concurrent.CancellationException;

/** Counts the bytes of unconfirmed items, and makes writers wait when there are too many. */
final class SendBuffer {
    private final long capacityBytes;
    private long usedBytes;
    private boolean closed;

    SendBuffer(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Something larger than the whole buffer is let through alone. */
    synchronized void reserve(int bytes) {
        while (usedBytes > 0 && usedBytes + bytes > capacityBytes) {
            await();
        }
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
        usedBytes += bytes;
    }

    synchronized void release(int bytes) {
        usedBytes -= bytes;
        notifyAll();
    }

    synchronized void awaitEmpty() {
        while (usedBytes > 0) {
            await();
        }
    }

    synchronized void close() {
        closed = true;
    }

    @SuppressWarnings("WaitNotInLoop") // Both callers loop.
    private void await() {
        try {
            wait();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for confirmations");
        }
    }
}
