package clickledger.server.http;

import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.machine.SharedBuffer;
import clickledger.cluster.machine.SocketLoop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves a route table over HTTP/1.1. */
public final class HttpServer implements AutoCloseable {
    /** One that has little to do is seldom woken, since others take its turns. */
    private static final int THREADS =
            Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4), 1, 6);

    private static final AttributeKey<ConnectionTable.Seat> SEAT = AttributeKey.valueOf("seat");
    private static final int BACKLOG = 16_384;
    /** More than the budget for bodies has room for. {@link LargeBodies} bounds their wait. */
    private static final int MAX_WAITING_LARGE_BODIES = 1_024;
    /** A few seconds of work, so that a handshake which is begun ends before its client gives up. */
    private static final int MAX_WAITING_HANDSHAKES = 1_024 * THREADS;

    private final HttpLimits limits;
    private final @Nullable Supplier<SslContext> tls;
    private final ExecutorService largeBodies = pool("http-large-", MAX_WAITING_LARGE_BODIES);
    /** A handshake takes as long as dozens of requests, and they come in thousands when another node fails. */
    private final ExecutorService handshakes = pool("http-tls-", MAX_WAITING_HANDSHAKES);

    private final Beat beat;
    /** Apart, so that a flood of new connections is not taken a few on each beat. */
    private final EventLoopGroup acceptor = SocketLoop.group("http-accept", 1, SocketLoop::new);

    private final EventLoopGroup loops;
    private final Dispatcher dispatcher;
    private final PipelineBudget pipelines;
    private final ChannelGroup connections;
    private final ConnectionTable table;
    private final Channel listener;

    /** Hears of each answer, on a network thread. The route is null if none matched. */
    public interface Observer {
        void answered(@Nullable Route route, int status, long elapsedNs);
    }

    /**
     * What a server serves.
     *
     * @param tempo is asked anew from time to time, on any thread
     */
    public record Service(List<Route> routes, Authenticator authenticator, Observer observer, Supplier<Tempo> tempo) {}

    /** Listens once this returns. */
    public HttpServer(
            InetSocketAddress address, @Nullable Supplier<SslContext> tls, HttpLimits limits, Service service) {
        this.limits = limits;
        this.tls = tls;
        table = new ConnectionTable(limits.connections());
        beat = new Beat(service.tempo());
        loops = SocketLoop.group("http", THREADS, (group, name) -> new NetworkLoop(group, name, beat));
        pipelines = new PipelineBudget(limits.answerBytes() / 4);
        dispatcher = new Dispatcher(service, limits, largeBodies);
        connections = new DefaultChannelGroup(loops.next(), true);
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor, loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                        admit(context, (Channel) accepted);
                    }

                    @Override
                    public void channelReadComplete(ChannelHandlerContext context) {
                        regulateAccepts(context.channel());
                    }
                })
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            stopThreads();
            String message = "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                    + bound.cause().getMessage();
            throw new UncheckedIOException(message, new IOException(bound.cause()));
        }
        listener = bound.channel();
    }

    /** From now on every request gets a 503 that says why, so that its sender tries another node. */
    public void refuseAll(String why) {
        dispatcher.refuseAll(why);
    }

    /** Returns within about 8 s, once the clients have left or have been answered and told to. Then close it. */
    public void drain() throws InterruptedException {
        Farewell.bid(listener, table, connections);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    public int connections() {
        return table.size();
    }

    /** The memory that requests and their answers hold now. */
    public long heldBytes() {
        return dispatcher.heldBytes() + pipelines.usedBytes();
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
        stopThreads();
    }

    /** Runs on the accepting thread, which could otherwise take all descriptors before any other had counted them. */
    private void admit(ChannelHandlerContext listening, Channel channel) {
        ConnectionTable.Seat seat = table.admit(channel);
        if (seat == null) {
            channel.unsafe().closeForcibly();
            return;
        }
        channel.attr(SEAT).set(seat);
        listening.fireChannelRead(channel);
    }

    /** New connections wait in the backlog while those that made room for the last ones are still closing. */
    private void regulateAccepts(Channel listening) {
        boolean room = table.hasRoomFor(listening.metadata().defaultMaxMessagesPerRead());
        listening.config().setAutoRead(room);
        if (!room && listening.isOpen()) {
            var _ = listening.eventLoop().schedule(() -> regulateAccepts(listening), 1, TimeUnit.MILLISECONDS);
        }
    }

    private void accept(Channel channel) {
        ConnectionTable.Seat seat = channel.attr(SEAT).get();
        channel.closeFuture().addListener(_ -> table.closed(seat));
        connections.add(channel);
        NetworkLoop loop = (NetworkLoop) channel.eventLoop();
        if (tls == null) {
            SharedBuffer.serveReadsOf(channel);
        } else {
            channel.pipeline().addLast(new HttpsOnly(), tls.get().newHandler(channel.alloc(), handshakes));
        }
        channel.pipeline().addLast(new HttpResponseEncoder());
        Connection connection = new Connection(channel, seat, dispatcher, pipelines, limits);

        channel.pipeline().addLast(new RequestDecoder(loop.knownHeads, connection::bytesArrived), connection);
    }

    private void stopThreads() {
        largeBodies.shutdown();
        handshakes.shutdown();
        beat.close();
        acceptor.shutdownGracefully().awaitUninterruptibly();
        loops.shutdownGracefully().awaitUninterruptibly();
    }

    private static ExecutorService pool(String name, int maxWaiting) {
        return NodeThreads.own(new ThreadPoolExecutor(
                THREADS,
                THREADS,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(maxWaiting),
                Thread.ofPlatform().name(name, 0).daemon().factory()));
    }
}
