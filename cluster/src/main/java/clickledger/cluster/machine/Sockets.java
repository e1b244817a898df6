package clickledger.cluster.machine;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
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

    private static final NioIoEvent READABLE = () -> NioIoOps.READ;

    private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);

    private final Selector selector;

    /** Has the favoured sockets once more, since the first may have thousands ready before them. Only the loop's holder uses it. */
    private final Selector favoured;

    private final Runnable onChange;
    private final Queue<Registration> ready = new ArrayDeque<>();
    private final Consumer<SelectionKey> noteReady = this::noteReady;
    private boolean behind;

    /** A closed socket keeps its descriptor until each selector that had it has selected again. */
    private boolean favouredClosed;

    /** @param onChange hears of each change that takes effect only at the next {@link #find} */
    Sockets(Runnable onChange) {
        this.onChange = onChange;
        try {
            selector = Selector.open();
            favoured = Selector.open();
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
        if (behind || favouredClosed) {
            serveFavoured(startNs + forNs / 2);
        }
        while (!ready.isEmpty() && System.nanoTime() - startNs < forNs) {
            Registration socket = ready.remove();
            if (socket.isValid()) {
                socket.handle.handle(socket, socket);
            }
        }
        behind = mayBeMore || !ready.isEmpty();
        return behind;
    }

    void favour(SelectableChannel channel, boolean now) {
        SelectionKey key = channel.keyFor(selector);
        if (key != null && key.isValid()) {
            Registration socket = (Registration) key.attachment();
            socket.wasFavoured = true;
            try {
                channel.register(favoured, now ? SelectionKey.OP_READ : 0, socket);
            } catch (ClosedChannelException _) {
                // Then there is nothing to read.
            }
        }
    }

    /** Those for which it has no time, or that are found again, cost only their usual turn. */
    private void serveFavoured(long untilNs) {
        favouredClosed = false;
        List<Registration> found = new ArrayList<>();
        try {
            favoured.selectNow(key -> found.add((Registration) key.attachment()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        for (Registration socket : found) {
            if (System.nanoTime() - untilNs < 0
                    && socket.isValid()
                    && (socket.key.interestOps() & SelectionKey.OP_READ) != 0) {
                socket.handle.handle(socket, READABLE);
            }
        }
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
        close(favoured);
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
        private boolean wasFavoured;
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
            favouredClosed |= wasFavoured;
            key.cancel();
            handle.unregistered();
            onChange.run();
            return true;
        }
    }
}
