package clickledger.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Connections to one node, each carrying one request at a time. All state belongs to one event loop. */
final class ConnectionPool {
    /** A TLS handshake costs a node as much as dozens of requests, so a slow moment must not bring thousands of them. */
    private static final int MAX_OPENING = 2;

    /** For each connection that is in use. Closing them after one would bring a wave of handshakes with every election. */
    private static final int MAX_UNAVAILABLE_ANSWERS = 3;

    private static final long PARTING_NS = 1_000_000_000;

    private final BaseUrl url;
    private final Addresses addresses;
    private final EventLoop loop;
    private final Connector connector;
    private final Size size;
    private final RequestEncoder encoder;
    private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();
    private final ArrayDeque<Connection> idle = new ArrayDeque<>();
    private final Set<Connection> connections = new HashSet<>();
    private int opening;
    private int unavailableAnswers;
    private volatile boolean hasQueue;
    private volatile long heardNs = System.nanoTime();
    private volatile long partingUntilNs = heardNs;

    /** The least and the most connections, which follow the number of nodes. */
    record Size(IntSupplier min, IntSupplier max) {
        static final Size UP_TO_ONE = new Size(() -> 0, () -> 1);
    }

    private record Exchange(ApiRequest request, CompletableFuture<Response> answer) {}

    ConnectionPool(BaseUrl url, Addresses addresses, EventLoop loop, Connector connector, Size size) {
        this.url = url;
        this.addresses = addresses;
        this.loop = loop;
        this.connector = connector;
        this.size = size;
        encoder = new RequestEncoder(connector, url);
    }

    /** Completes {@code answer} with the response or an {@link IOException}. Callable from any thread. */
    void send(ApiRequest request, CompletableFuture<Response> answer) {
        loop.execute(() -> {
            waiting.add(new Exchange(request, answer));
            dispatch();
        });
    }

    /** When any bytes last came, also those of an answer that is not whole yet. */
    long heardNs() {
        return heardNs;
    }

    /** Whether requests wait for a connection. */
    boolean hasQueue() {
        return hasQueue;
    }

    /** Whether the node has just ended a connection with its answer, as it does while it stops. */
    boolean isParting(long nowNs) {
        return nowNs - partingUntilNs < 0;
    }

    /** Fails the requests that can be sent elsewhere. Callable from any thread. */
    void abandon() {
        loop.execute(() -> {
            failWaiting(stalled());
            abandon(any -> true);
        });
    }

    /** The same, for only those at an address that connections have turned away from. */
    void abandonFormerAddresses() {
        loop.execute(() -> abandon(connection -> addresses.isFormer(connection.address)));
    }

    private void abandon(Predicate<Connection> which) {
        for (Connection connection : List.copyOf(connections)) {
            if (which.test(connection) && (connection.exchange == null || connection.exchange.request.repeatable())) {
                connection.fail(stalled());
            }
        }
    }

    /** A node that takes the connection and is late with its handshake is slow, and not down. */
    private IOException whyUnopened(Throwable failure) {
        return failure.getCause() instanceof SslHandshakeTimeoutException
                ? new NotSentException(url + " did not answer the TLS handshake in time", null)
                : new UnreachableException(url, failure);
    }

    private IOException stalled() {
        return new IOException(url + " stopped answering");
    }

    private void dispatch() {
        int min = size.min.getAsInt();
        int max = size.max.getAsInt();
        while (!loop.isShuttingDown() && !waiting.isEmpty() && (!idle.isEmpty() || mayOpen(max))) {
            if (waiting.getFirst().answer.isDone()) {
                waiting.remove();
            } else if (idle.isEmpty() || mayOpen(min)) {
                new Connection().open(waiting.remove());
            } else {
                // With a minimum, all connections take turns. Otherwise the warmest is reused.
                Connection free = min > 0 ? idle.removeFirst() : idle.removeLast();
                if (addresses.isFormer(free.address)) {
                    free.close();
                } else {
                    free.carry(waiting.remove());
                }
            }
        }
        hasQueue = !waiting.isEmpty();
    }

    private void closeIdle() {
        while (!idle.isEmpty()) {
            idle.remove().close();
        }
    }

    private boolean mayOpen(int limit) {
        return connections.size() < limit && opening < MAX_OPENING;
    }

    private void failWaiting(IOException failure) {
        while (!waiting.isEmpty()) {
            waiting.remove().answer.completeExceptionally(failure);
        }
        hasQueue = false;
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private @Nullable Channel channel;
        private @Nullable InetAddress address;
        private @Nullable Exchange exchange;

        /** It outlasts its request, and may serve later ones: among thousands of timers, each change costs a microsecond. */
        private @Nullable Future<?> timer;

        /** Whether it was busy when the pool gave up on its connections, and has had no good answer since. */
        private boolean isSuspect;

        private long timerNs;
        private long dueNs;
        private long ownHeardNs = System.nanoTime();

        void open(Exchange first) {
            connections.add(this);
            opening++;
            carry(first);
            Callbacks.whenDone(connector.connect(url, addresses, loop, trying -> address = trying), (opened, cause) -> {
                if (!loop.inEventLoop()) {
                    // The loop has shut down, and the client settles what is left.
                    return;
                }
                opening--;
                if (opened == null) {
                    IOException failure = whyUnopened(cause);
                    if (connections.contains(this)) {
                        failWaiting(failure);
                    }
                    fail(failure);
                } else if (connections.contains(this)) {
                    channel = opened.channel();
                    opened.answerTo(this, () -> heardNs = ownHeardNs = System.nanoTime());
                    write(channel, first);
                } else {
                    var unused = opened.channel().close();
                }
                dispatch();
            });
        }

        void carry(Exchange next) {
            exchange = next;
            timeOutAt(System.nanoTime() + next.request.timeout().toNanos());
            if (channel != null) {
                write(channel, next);
            }
        }

        private void timeOutAt(long atNs) {
            dueNs = atNs;
            if (timer == null || atNs - timerNs < 0) {
                stopTimer();
                timerNs = atNs;
                timer = loop.schedule(this::timerEnded, atNs - System.nanoTime(), NANOSECONDS);
            }
        }

        private void timerEnded() {
            timer = null;
            if (exchange != null && System.nanoTime() - dueNs < 0) {
                timeOutAt(dueNs);
            } else if (exchange != null) {
                timeOut(exchange.request);
            }
        }

        private void stopTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }

        /** The answer to a read may be long, so there only silence counts. */
        private void timeOut(ApiRequest request) {
            long timeoutMs = request.timeout().toMillis();
            long leftMs = timeoutMs - NANOSECONDS.toMillis(System.nanoTime() - ownHeardNs);
            if (request.isRead() && leftMs > 0) {
                timeOutAt(System.nanoTime() + MILLISECONDS.toNanos(leftMs));
                return;
            }
            // A firewall that has forgotten this one has forgotten them too, and each would cost a timeout.
            closeIdle();
            turnToAnotherAddress();
            fail(new NoAnswerException(url + " did not answer within " + timeoutMs + " ms"));
        }

        /** One may serve at another of the name's addresses, or behind a balancer that chooses only for new connections. */
        private boolean shouldTryAnotherNodeAfter(Response response) {
            if (!response.isUnavailable()) {
                isSuspect = false;
                return false;
            }
            boolean isLasting = ++unavailableAnswers >= MAX_UNAVAILABLE_ANSWERS * (connections.size() - idle.size());
            if (isLasting) {
                unavailableAnswers = 0;
                closeIdle();
                // A cut-off node is slow to say so, so its connections are the busy ones.
                connections.forEach(busy -> busy.isSuspect = true);
            }
            return turnToAnotherAddress() || isSuspect;
        }

        private boolean turnToAnotherAddress() {
            return address != null && addresses.avoid(address);
        }

        private void write(Channel to, Exchange next) {
            try {
                to.writeAndFlush(encoder.encode(next.request, to.alloc())).addListener(written -> {
                    if (!written.isSuccess()) {
                        broke(written.cause());
                    }
                });
            } catch (IllegalArgumentException malformed) {
                fail(new UnreachableException(url, malformed));
            } catch (OutOfMemoryError noBuffer) {
                broke(noBuffer);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            if (exchange == null || message.decoderResult().isFailure()) {
                fail(new IOException(url + " sent something that is not an HTTP answer"));
                return;
            }
            if (message.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
                // The answer is still to come.
                return;
            }
            byte[] body = EndMark.wholeBody(message);
            if (body == null) {
                fail(new IOException("the answer of " + url + " was cut off"));
                return;
            }
            long retryAfterMs = 1000L * message.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0);
            String mediaType =
                    Objects.toString(HttpUtil.getMimeType(message), "").strip().toLowerCase(Locale.ROOT);
            Response response = new Response(message.status().code(), mediaType, retryAfterMs, body);
            Exchange finished = release();
            if (!HttpUtil.isKeepAlive(message)) {
                partingUntilNs = System.nanoTime() + PARTING_NS;
            }
            if (HttpUtil.isKeepAlive(message) && !shouldTryAnotherNodeAfter(response)) {
                idle.add(this);
            } else {
                close();
            }
            dispatch();
            if (finished != null) {
                finished.answer.complete(response);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (channel != null) {
                fail(new IOException(url + " closed the connection"));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            broke(cause);
        }

        private void broke(Throwable cause) {
            fail(new IOException(url + ": " + Objects.toString(cause.getMessage(), "the connection broke"), cause));
        }

        void fail(IOException failure) {
            if (!connections.contains(this)) {
                return;
            }
            Exchange failed = release();
            close();
            if (failed == null) {
                idle.remove(this);
            } else {
                failed.answer.completeExceptionally(failure);
            }
            dispatch();
        }

        void close() {
            connections.remove(this);
            stopTimer();
            if (channel != null) {
                var unused = channel.close();
            }
        }

        private @Nullable Exchange release() {
            Exchange released = exchange;
            exchange = null;
            return released;
        }
    }
}
