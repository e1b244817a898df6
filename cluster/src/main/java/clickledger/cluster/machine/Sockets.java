package clickledger.cluster.machine;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The selector of a {@link SocketLoop}. Unlike Netty's own, it waits and handles in separate calls, so that the loop is free while its
 * thread waits.
 */
final class Sockets {
    /** The most that one call of the JDK's selector finds. */
    private static final int MAX_READY = 1024;

    private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);

    private final Selector selector;
    private final Runnable onChange;
    private final Queue<Registration> ready = new ArrayDeque<>();
    private final Consumer<SelectionKey> noteReady = this::noteReady;

    /** @param onChange hears of each change that takes effect only at the next {@link #find} */
    Sockets(Runnable onChange) {
        this.onChange = onChange;
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    IoRegistration register(NioIoHandle handle) throws IOException {
        Registration registration = new Registration(handle);
        handle.registered();
        return registration;
    }

    /**
     * Notes which sockets are ready, and waits up to this long for one, unless some that it found before have yet to be served. For one
     * thread at a time, which need not hold the loop.
     */
    void find(long waitNs) {
        if (!ready.isEmpty()) {
            return;
        }
        try {
            if (waitNs > 0) {
                selector.select(noteReady, Math.ceilDiv(waitNs, 1_000_000));
            } else {
                selector.selectNow(noteReady);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Serves the sockets that were found, for up to this long. Says whether more may be ready. */
    boolean serveReady(long forNs) {
        boolean mayBeMore = ready.size() == MAX_READY;
        long startNs = System.nanoTime();
        while (!ready.isEmpty() && System.nanoTime() - startNs < forNs) {
            Registration socket = ready.remove();
            if (socket.isValid()) {
                socket.handle.handle(socket, socket);
            }
        }
        return mayBeMore || !ready.isEmpty();
    }

    /** For any thread. */
    void endWait() {
        selector.wakeup();
    }

    void closeAll() {
        for (SelectionKey key : List.copyOf(selector.keys())) {
            close(((Registration) key.attachment()).handle);
        }
    }

    void close() {
        close(selector);
    }

    private static void close(AutoCloseable part) {
        try {
            part.close();
        } catch (Exception e) {
            LOG.warn("{} did not close cleanly", part, e);
        }
    }

    private void noteReady(SelectionKey key) {
        Registration socket = (Registration) key.attachment();
        try {
            socket.readyOps = key.readyOps();
            ready.add(socket);
        } catch (CancelledKeyException _) {
            // The thread that holds the loop has just closed it.
        }
    }

    /** It is its own event. */
    private final class Registration implements IoRegistration, NioIoEvent {
        private final NioIoHandle handle;
        private final SelectionKey key;
        private boolean cancelled;
        private int readyOps;

        Registration(NioIoHandle handle) throws IOException {
            this.handle = handle;
            key = handle.selectableChannel().register(selector, 0, this);
        }

        @Override
        public NioIoOps ops() {
            return NioIoOps.valueOf(readyOps);
        }

        @Override
        @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Netty's channels expect the key.
        public <T> T attachment() {
            return (T) key;
        }

        @Override
        public long submit(IoOps wanted) {
            if (!isValid()) {
                return -1;
            }
            int ops = ((NioIoOps) wanted).value();
            if (ops != key.interestOps()) {
                key.interestOps(ops);
                onChange.run();
            }
            return ops;
        }

        @Override
        public boolean isValid() {
            return key.isValid();
        }

        @Override
        public boolean cancel() {
            if (cancelled) {
                return false;
            }
            cancelled = true;
            key.cancel();
            handle.unregistered();
            onChange.run();
            return true;
        }
    }
}
