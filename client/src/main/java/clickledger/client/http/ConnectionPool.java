package clickledger.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Connections to one node, each carrying one request at a time. All state belongs to one event loop. */
final class ConnectionPool {
    /** A TLS handshake costs a node as much as dozens of requests, so a slow moment must not bring thousands of them. */
    private static final int MAX_OPENING = 2;

    private final URI url;
    private final EventLoop loop;
    private final Connector connector;
    private final int min;
    private final int max;
    private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();
    private final ArrayDeque<Connection> idle = new ArrayDeque<>();
    private final Set<Connection> connections = new HashSet<>();
    private int opening;

    private record Exchange(ApiRequest request, CompletableFuture<Response> answer) {}

    ConnectionPool(URI url, EventLoop loop, Connector connector, int min, int max) {
        this.url = url;
        this.loop = loop;
        this.connector = connector;
        this.min = min;
        this.max = max;
    }

    /** Completes {@code answer} with the response or an {@link IOException}. Callable from any thread. */
    void send(ApiRequest request, CompletableFuture<Response> answer) {
        loop.execute(() -> {
            waiting.add(new Exchange(request, answer));
            dispatch();
        });
    }

    /** Fails the requests that can be sent elsewhere. Callable from any thread. */
    void abandon() {
        loop.execute(() -> {
            IOException stalled = new IOException(url + " stopped answering");
            failWaiting(stalled);
            for (Connection connection : List.copyOf(connections)) {
                if (connection.exchange == null || connection.exchange.request.repeatable()) {
                    connection.fail(stalled);
                }
            }
        });
    }

    private void dispatch() {
        while (!waiting.isEmpty() && (!idle.isEmpty() || mayOpen(max))) {
            Exchange next = waiting.remove();
            if (idle.isEmpty() || mayOpen(min)) {
                new Connection().open(next);
            } else {
                // With a minimum, all connections take turns. Otherwise the warmest is reused.
                (min > 0 ? idle.removeFirst() : idle.removeLast()).carry(next);
            }
        }
    }

    private boolean mayOpen(int limit) {
        return connections.size() < limit && opening < MAX_OPENING;
    }

    private void failWaiting(IOException failure) {
        while (!waiting.isEmpty()) {
            waiting.remove().answer.completeExceptionally(failure);
        }
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private @Nullable Channel channel;
        private @Nullable Exchange exchange;
        private @Nullable Future<?> timer;

        void open(Exchange first) {
            connections.add(this);
            opening++;
            carry(first);
            Future<Channel> ready = connector.connect(url, loop, this);
            ready.addListener(_ -> {
                opening--;
                if (!ready.isSuccess()) {
                    IOException failure = new UnreachableException(url, ready.cause());
                    failWaiting(failure);
                    fail(failure);
                } else if (connections.contains(this)) {
                    channel = ready.getNow();
                    write(channel, first);
                } else {
                    ready.getNow().close();
                }
                dispatch();
            });
        }

        void carry(Exchange next) {
            exchange = next;
            long timeoutMs = next.request.timeout().toMillis();
            timer = loop.schedule(
                    () -> fail(new IOException(url + " did not answer within " + timeoutMs + " ms")),
                    timeoutMs,
                    MILLISECONDS);
            if (channel != null) {
                write(channel, next);
            }
        }

        private void write(Channel to, Exchange next) {
            try {
                to.writeAndFlush(connector.encode(url, next.request))
                        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
            } catch (IllegalArgumentException malformed) {
                fail(new UnreachableException(url, malformed));
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            if (exchange == null || message.decoderResult().isFailure()) {
                fail(new IOException(url + " sent something that is not an HTTP answer"));
                return;
            }
            long retryAfterMs = 1000L * message.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0);
            Response response =
                    new Response(message.status().code(), retryAfterMs, ByteBufUtil.getBytes(message.content()));
            Exchange finished = release();
            if (HttpUtil.isKeepAlive(message)) {
                idle.add(this);
            } else {
                connections.remove(this);
                context.close();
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
            fail(new IOException(url + ": " + cause.getMessage(), cause));
        }

        void fail(IOException failure) {
            if (!connections.remove(this)) {
                return;
            }
            Exchange failed = release();
            if (channel != null) {
                channel.close();
            }
            if (failed == null) {
                idle.remove(this);
            } else {
                failed.answer.completeExceptionally(failure);
            }
            dispatch();
        }

        private @Nullable Exchange release() {
            if (timer != null) {
                timer.cancel(false);
            }
            Exchange released = exchange;
            exchange = null;
            return released;
        }
    }
}
