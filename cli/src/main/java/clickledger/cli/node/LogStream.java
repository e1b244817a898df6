package clickledger.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's log, which any of its threads may write to. If its disk or pipe hangs, lines wait in memory and then are
 * dropped, so that the node can still time requests out and say that it is not ready.
 */
final class LogStream extends OutputStream {
    static final int MAX_WAITING_BYTES = 4 << 20;

    /** A sound log is waited for, so that a crash loses none of its last lines. */
    private static final long PATIENCE_MS = 20;

    private final PrintStream target;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log").daemon().factory());
    private final AtomicLong waitingBytes = new AtomicLong();
    private long droppedBytes;

    LogStream(PrintStream target) {
        this.target = target;
        // Starts the thread now, or it could inherit the low priority of the first that logs.
        drain();
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        long before = waitingBytes.get();
        if (before + length > MAX_WAITING_BYTES || (droppedBytes > 0 && before > 0)) {
            droppedBytes += length;
            return;
        }
        if (droppedBytes > 0) {
            var _ = queue(("\n" + droppedBytes + " bytes of the log were dropped while it could not be written\n")
                    .getBytes(UTF_8));
            droppedBytes = 0;
        }
        Future<?> written = queue(Arrays.copyOfRange(bytes, offset, offset + length));
        if (before == 0) {
            await(written, PATIENCE_MS);
        }
    }

    /** Gives the waiting lines a second, before the process ends. */
    void drain() {
        await(queue(new byte[0]), 1000);
    }

    private static void await(Future<?> written, long timeoutMs) {
        try {
            written.get(timeoutMs, MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException _) {
            // There is nowhere to say so.
        }
    }

    private Future<?> queue(byte[] bytes) {
        waitingBytes.addAndGet(bytes.length);
        return writer.submit(() -> {
            target.write(bytes, 0, bytes.length);
            target.flush();
            waitingBytes.addAndGet(-bytes.length);
        });
    }
}
