package clickledger.cluster.net;

import clickledger.cluster.config.Member;
import clickledger.cluster.config.SettingText;
import clickledger.cluster.machine.LocalMachine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelMatchers;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All traffic between nodes, Raft's and file copies included, on one TCP port.
 */
public final class PeerTransport implements Transport, Wiring, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);

    private final int self;
    private final String clusterId;
    private final Directory directory;
    private final @Nullable Tls tls;
    private final NodeLoop loop;
    private final EventLoopGroup threads;
    private final Function<Request.Lane, Optional<EventLoop>> laneThreads;
    private final Executor decoders;
    private final ChannelGroup channels;
    private final Deadlines deadlines;
    private final Streams streams;
    private final Frame probeAnswer =
            Frame.of(SilenceWatch.PROBE, new Refused(Refusal.Code.UNAVAILABLE, "it is only a probe"));
    private final Relay relay = new Relay();
    private final PeerRoutes routes;
    private final Map<Class<?>, BiFunction<Integer, Object, CompletableFuture<?>>> handlers = new ConcurrentHashMap<>();

    /** Both ends of mutual TLS. They are asked for anew for each connection. */
    public interface Tls {
        SslContext server();

        SslContext client();
    }

    public PeerTransport(int self, String clusterId, Directory directory, @Nullable Tls tls, LocalMachine machine) {
        this.self = self;
        this.clusterId = clusterId;
        this.directory = directory;
        this.tls = tls;
        loop = machine.loop();
        threads = machine.peerThreads();
        laneThreads = machine::threadOf;
        decoders = machine.decoders();
        channels = new DefaultChannelGroup(threads.next(), true);
        deadlines = new Deadlines(loop);
        streams = new Streams(machine.streamThreads());
        routes = new PeerRoutes(directory, this::newLink);
    }

    /** Starts to accept connections. A request whose handler is not there yet is refused. */
    public void listen(InetSocketAddress address) throws IOException {
        var bound = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                // A caller that replaces a silent connection cannot tell this end so.
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        channels.add(accepted);
                        Dialer.beginPipeline(accepted, tls == null ? null : tls.server());
                        accepted.pipeline().addLast(FrameDecoder.forCallee(new Requests(accepted)::receive));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage());
        }
        channels.add(bound.channel());
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    @SuppressWarnings("unchecked") // A handler is registered with its request's answer type.
    public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
        try {
            CompletableFuture<?> answer = node == self
                    ? deadlines.bounded(dispatch(self, request), self, timeoutMs)
                    : routes.link(node, request, true).call(request, timeoutMs);
            return (CompletableFuture<R>) answer;
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    @Override
    public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
        handlers.put(type, (from, request) -> handler.handle(from, type.cast(request)));
    }

    @Override
    public void send(int node, Request<?> request) {
        if (node == self) {
            forget(dispatch(self, request));
        } else if (directory.find(node).isPresent()) {
            routes.link(node, request, false).send(request);
        }
    }

    @Override
    public Optional<Inflow> stream(int node, Request<Outflow> request, long sizeBytes, long patienceMs) {
        EventLoop thread = threadFor(request.lane());
        return directory
                .find(node)
                .flatMap(member -> streams.newInflow(thread, node, sizeBytes, patienceMs)
                        .map(inflow -> {
                            connect(inflow, thread, member, request);
                            return inflow;
                        }));
    }

    @Override
    public void reset(int node) {
        streams.reset(node);
        routes.reset(node);
    }

    @Override
    public boolean isSilent(int node) {
        return routes.find(node).filter(route -> route.data().isSilent()).isPresent();
    }

    @Override
    public Gauge gauge(int node) {
        return routes.find(node).map(route -> route.gauge(streams.waitMs(node))).orElse(Gauge.UNUSED);
    }

    @Override
    public void route(int node, int via, boolean gently) {
        routes.change(node, via, gently);
        if (!gently) {
            streams.reset(node);
        }
    }

    @Override
    @SuppressWarnings("unchecked") // A handler is registered with its request's answer type.
    public <R> CompletableFuture<R> callAside(int node, int via, Request<R> request, long timeoutMs) {
        try {
            return (CompletableFuture<R>) routes.aside(node, via).call(request, timeoutMs);
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    @Override
    public void closeAside(int node) {
        routes.closeAside(node);
    }

    /** Makes every peer show its certificate again, on a new connection. */
    public void dropConnections() {
        // Closing the group, even in part, would close all later connections too.
        var _ = channels.disconnect(ChannelMatchers.isNonServerChannel());
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }

    static void drop(Channel channel, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("dropping the peer connection {}: {}", channel.remoteAddress(), cause.toString());
        }
        var _ = channel.close();
    }

    /** Runs {@code arrived} on the other loop. */
    static void move(Channel channel, EventLoop other, Runnable arrived) {
        channel.deregister()
                .addListener(_ -> other.register(channel).addListener(moved -> {
                    if (moved.isSuccess()) {
                        arrived.run();
                    } else {
                        drop(channel, moved.cause());
                    }
                }));
    }

    private void connect(SocketInflow inflow, EventLoop thread, Member member, Request<Outflow> request) {
        List<Frame> greeting = List.of(
                Frame.of(Link.NO_ANSWER, directory.hello(clusterId, member.id())),
                Frame.of(SocketInflow.CALL, request));
        Futures.whenDone(dialer(member, routes.via(member.id()), request.lane()), (dialer, failure) -> {
            if (failure != null) {
                inflow.breakOff("has no address");
                return;
            }
            ChannelFuture dialing =
                    dialer.dial(thread, opened -> opened.pipeline().addLast(inflow));
            dialing.addListener(done -> {
                if (done.isSuccess()) {
                    inflow.begin(dialing.channel(), greeting);
                } else {
                    inflow.breakOff("found no connection");
                }
            });
        });
    }

    private EventLoop threadFor(Request.Lane lane) {
        return laneThreads.apply(lane).orElseGet(threads::next);
    }

    private Link newLink(Member member, int via, Request.Lane lane) {
        return new Link(
                threadFor(lane), directory.hello(clusterId, member.id()), () -> dialer(member, via, lane), decoders);
    }

    private CompletableFuture<Dialer> dialer(Member member, int via, Request.Lane lane) {
        Supplier<SslContext> client = tls == null ? null : tls::client;
        if (via == DIRECT) {
            return lookUp(member).thenApply(address -> new Dialer(address, List.of(), client, channels));
        }
        List<Frame> toRelay = List.of(
                Frame.of(Link.NO_ANSWER, directory.hello(clusterId, via)),
                Frame.of(Relay.CALL, new Relay.Tunnel(member.id(), lane)));
        return lookUp(via).thenApply(address -> new Dialer(address, toRelay, client, channels));
    }

    private CompletableFuture<InetSocketAddress> lookUp(int node) {
        return directory
                .find(node)
                .map(this::lookUp)
                .orElseGet(() -> CompletableFuture.failedFuture(PeerRoutes.noMember(node)));
    }

    /** Netty would wait for the name server on a thread that carries heartbeats, or on the node's loop. */
    private CompletableFuture<InetSocketAddress> lookUp(Member member) {
        return loop.blocking(() -> {
            InetSocketAddress named = SettingText.address(member.peerAddress());
            return new InetSocketAddress(InetAddress.getByName(named.getHostString()), named.getPort());
        });
    }

    private CompletableFuture<?> dispatch(int fromNode, Object request) {
        var handler = handlers.get(request.getClass());
        try {
            if (handler == null) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "node " + self + " is starting");
            }
            return handler.apply(fromNode, request);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Nobody is told of a failure, but one that is a fault here is logged. */
    private static void forget(CompletableFuture<?> answer) {
        if (answer.state() != Future.State.SUCCESS) {
            var _ = answer.handle((_, failure) -> Optional.ofNullable(failure).map(Deadlines::refusal));
        }
    }

    private final class Requests {
        private final Channel channel;

        // They change only before the first request is handled.
        private EventLoop thread;
        private FrameWriter answers;

        private @Nullable Hello caller;
        private boolean isPlaced;

        /** What has come while the connection moves to another loop. */
        private @Nullable List<Frame> held;

        Requests(Channel channel) {
            this.channel = channel;
            thread = channel.eventLoop();
            answers = FrameWriter.of(channel, _ -> {});
        }

        void receive(Frame frame) {
            Hello from = caller;
            if (from == null) {
                caller = greet(frame.message());
            } else if (held != null) {
                held.add(frame);
            } else if (isPlaced) {
                answer(from, frame);
            } else {
                place(from, frame);
            }
        }

        private void place(Hello from, Frame first) {
            EventLoop other = otherThreadFor(first);
            if (other == null) {
                isPlaced = true;
                answer(from, first);
            } else {
                held = new ArrayList<>(List.of(first));
                thread.execute(() -> move(channel, other, () -> arrived(other)));
            }
        }

        /** A connection carries one lane, so its first request tells which. */
        private @Nullable EventLoop otherThreadFor(Frame first) {
            try {
                return first.message() instanceof Request<?> request
                        ? laneThreads
                                .apply(request.lane())
                                .filter(right -> !right.equals(thread))
                                .orElse(null)
                        : null;
            } catch (RuntimeException _) {
                // Handling it meets the same failure, and tells the caller.
                return null;
            }
        }

        private void arrived(EventLoop other) {
            List<Frame> frames = Objects.requireNonNull(held);
            held = null;
            isPlaced = true;
            thread = other;
            answers = FrameWriter.of(channel, _ -> {});
            frames.forEach(this::receive);
        }

        private void answer(Hello from, Frame frame) {
            long callId = frame.callId();
            if (callId == SilenceWatch.PROBE) {
                answers.writeSoon(probeAnswer);
                return;
            }
            if (callId == Relay.CALL) {
                tunnel(from, frame);
                return;
            }
            CompletableFuture<?> handled = handle(from, frame);
            if (callId == Link.NO_ANSWER) {
                forget(handled);
            } else if (callId == SocketInflow.CALL) {
                Futures.whenDone(handled, (answer, _) -> sendFile(answer));
            } else {
                Futures.whenDone(handled, (answer, failure) -> send(frameOf(callId, answer, failure)));
            }
        }

        private CompletableFuture<?> handle(Hello from, Frame frame) {
            try {
                Object request = frame.message();
                directory.admit(from, request);
                return dispatch(from.fromNode(), request);
            } catch (RuntimeException | Error e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        /** Only for a member, and only to a member's address. The two ends bring their own TLS. */
        private void tunnel(Hello from, Frame frame) {
            CompletableFuture<InetSocketAddress> onward = CompletableFuture.completedFuture(frame)
                    .thenCompose(_ -> {
                        Relay.Tunnel asked = (Relay.Tunnel) frame.message();
                        directory.admit(from, asked);
                        return lookUp(asked.node());
                    });
            var _ = onward.whenCompleteAsync(
                    (address, failure) -> {
                        if (failure == null) {
                            relay.carry(channel, new Dialer(address, List.of(), null, channels));
                        } else {
                            var _ = channel.close();
                        }
                    },
                    thread);
        }

        /** A stream has no way to say why not, so its caller then asks by other means. */
        private void sendFile(@Nullable Object answer) {
            if (answer instanceof Outflow outflow && !thread.isShuttingDown()) {
                thread.execute(() -> streams.send(channel, outflow.file()));
            } else {
                var _ = channel.close();
            }
        }

        private void send(Frame answer) {
            if (thread.inEventLoop()) {
                answers.write(answer);
            } else if (!thread.isShuttingDown()) {
                thread.execute(() -> answers.write(answer));
            }
        }

        private static Frame frameOf(long callId, Object answer, @Nullable Throwable failure) {
            try {
                return failure == null ? Frame.of(callId, answer) : refused(callId, Deadlines.refusal(failure));
            } catch (RuntimeException unsendable) {
                return refused(callId, Deadlines.refusal(unsendable));
            }
        }

        private static Frame refused(long callId, Refusal refusal) {
            return Frame.of(callId, new Refused(refusal.code(), String.valueOf(refusal.getMessage())));
        }

        private Hello greet(Object message) {
            if (message instanceof Hello hello && hello.protocol() != Hello.PROTOCOL) {
                throw new IllegalStateException("node " + hello.fromNode() + " speaks protocol " + hello.protocol()
                        + " and this node " + Hello.PROTOCOL + "; they must run the same release");
            }
            if (message instanceof Hello hello && hello.clusterId().equals(clusterId) && hello.toNode() == self) {
                return hello;
            }
            throw new IllegalStateException(
                    "this is node " + self + " of cluster " + clusterId + ", but the caller said " + message);
        }
    }
}
