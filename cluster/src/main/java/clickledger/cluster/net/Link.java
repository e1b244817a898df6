package clickledger.cluster.net;

import clickledger.core.replica.Refusal;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls from this node to one other on one lane, over a connection that is opened when needed. */
final class Link {
    /** The call number of a message that is not answered. */
    static final long NO_ANSWER = 0;

    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final long RECONNECT_MS = 500;
    private static final long MAX_UNSENT_BYTES = 128 << 20;
    /** Decoding this much, and then making JSON of it, would hold up the clicks and votes that share the thread. */
    private static final int LONG_ANSWER_BYTES = 32 << 10;

    private final EventLoop loop;
    private final Hello hello;
    private final Frame probe;
    private final Supplier<CompletableFuture<InetSocketAddress>> address;
    private final @Nullable Supplier<SslContext> tls;
    private final ChannelGroup channels;
    private final Executor decoders;
    private final AtomicLong callIds = new AtomicLong();
    private final AtomicLong unsentBytes = new AtomicLong();

    /** How many connections have ended since one was found silent, that one included, with no answer since. */
    private final AtomicInteger silences = new AtomicInteger();

    // Confined to the loop.
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final List<Frame> unposted = new ArrayList<>();
    private @Nullable Channel channel;
    private @Nullable FrameWriter writer;
    private @Nullable SilenceWatch watch;
    private boolean lookingUp;
    private boolean connected;

    Link(
            EventLoop loop,
            Hello hello,
            Supplier<CompletableFuture<InetSocketAddress>> address,
            @Nullable Supplier<SslContext> tls,
            ChannelGroup channels,
            Executor decoders) {
        this.loop = loop;
        this.channels = channels;
        this.decoders = decoders;
        this.hello = hello;
        probe = Frame.of(SilenceWatch.PROBE, hello);
        this.address = address;
        this.tls = tls;
    }

    /** Begins a connection to another node. {@code furnish} adds the handlers that follow TLS. */
    static ChannelFuture dial(
            EventLoop loop,
            InetSocketAddress address,
            @Nullable Supplier<SslContext> tls,
            ChannelGroup channels,
            Consumer<Channel> furnish) {
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        channels.add(opened);
                        PeerTransport.beginPipeline(opened, tls == null ? null : tls.get());
                        furnish.accept(opened);
                    }
                })
                .connect(address);
    }

    CompletableFuture<Object> call(Object request, long timeoutMs) {
        if (unsentBytes.get() > MAX_UNSENT_BYTES) {
            throw new Refusal(Refusal.Code.OVERLOADED, "node " + hello.toNode() + " is not keeping up");
        }
        Frame frame = Frame.of(callIds.incrementAndGet(), request);
        CompletableFuture<Object> answer = new CompletableFuture<>();
        unsentBytes.addAndGet(frame.sizeBytes());
        try {
            loop.execute(() -> begin(frame, answer, timeoutMs));
        } catch (RejectedExecutionException _) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this node is stopping");
        }
        return answer;
    }

    /** Nothing waits for an answer, so nothing is kept for one. */
    void send(Object request) {
        if (unsentBytes.get() <= MAX_UNSENT_BYTES) {
            Frame frame = Frame.of(NO_ANSWER, request);
            unsentBytes.addAndGet(frame.sizeBytes());
            if (loop.inEventLoop()) {
                post(frame);
            } else if (!loop.isShuttingDown()) {
                loop.execute(() -> post(frame));
            }
        }
    }

    /**
     * Drops a connection that has gone silent, rather than wait for TCP to back off and retry. A handshake is
     * left to its own timeout: when many nodes start at once it is slow, and beginning again makes it slower.
     */
    void reset() {
        loop.execute(() -> {
            SslHandler ssl = channel == null ? null : channel.pipeline().get(SslHandler.class);
            if (channel != null && (ssl == null || ssl.handshakeFuture().isDone())) {
                var _ = channel.close();
            }
        });
    }

    /** Whether the successor of a silent connection has passed nothing either. It goes on trying by itself. */
    boolean isSilent() {
        return silences.get() > 1;
    }

    private void begin(Frame frame, CompletableFuture<Object> answer, long timeoutMs) {
        long callId = frame.callId();
        ScheduledFuture<?> timer = loop.schedule(() -> expire(callId, answer), timeoutMs, TimeUnit.MILLISECONDS);
        Call call = new Call(frame, answer, timer);
        calls.put(callId, call);
        if (channel == null) {
            connect();
        } else if (connected) {
            transmit(call);
        }
    }

    private void post(Frame frame) {
        if (connected) {
            write(frame);
            return;
        }
        unposted.add(frame);
        if (channel == null) {
            connect();
        }
    }

    private void connect() {
        if (!lookingUp) {
            lookingUp = true;
            var _ = address.get()
                    .whenCompleteAsync(
                            (found, failure) -> {
                                lookingUp = false;
                                if (failure == null) {
                                    connect(found);
                                } else {
                                    unreachable();
                                }
                            },
                            loop);
        }
    }

    private void connect(InetSocketAddress found) {
        var connecting = dial(loop, found, tls, channels, opened -> {
            writer = FrameWriter.of(opened, goneBytes -> unsentBytes.addAndGet(-goneBytes));
            watch = new SilenceWatch(
                    opened, hello.toNode(), () -> greet(probe), () -> !calls.isEmpty() || silences.get() > 0);
            opened.pipeline().addLast(watch, FrameDecoder.forCaller(this::receive));
        });
        channel = connecting.channel();
        connecting.addListener(done -> {
            if (done.isSuccess()) {
                opened(connecting.channel());
            } else {
                unreachable();
            }
        });
    }

    private void opened(Channel opened) {
        connected = true;
        Objects.requireNonNull(watch).start();
        opened.closeFuture().addListener(_ -> ended());
        greet(Frame.of(NO_ANSWER, hello));
        calls.values().forEach(this::transmit);
        unposted.forEach(this::write);
        unposted.clear();
    }

    private void greet(Frame frame) {
        unsentBytes.addAndGet(frame.sizeBytes());
        Objects.requireNonNull(writer).write(frame);
    }

    private void transmit(Call call) {
        Frame frame = call.unsent;
        if (frame != null) {
            call.unsent = null;
            write(frame);
        }
    }

    private void write(Frame frame) {
        Objects.requireNonNull(writer).write(frame);
        Objects.requireNonNull(watch).wrote(frame.sizeBytes());
    }

    private void unreachable() {
        silences.set(0);
        closed("cannot be reached");
    }

    private void ended() {
        if ((Objects.requireNonNull(watch).gaveUp() || silences.get() > 0) && !loop.isShuttingDown()) {
            silences.incrementAndGet();
            var _ = loop.schedule(this::reconnect, RECONNECT_MS, TimeUnit.MILLISECONDS);
        }
        closed("closed the connection");
    }

    private void reconnect() {
        if (channel == null) {
            connect();
        }
    }

    private void closed(String why) {
        channel = null;
        connected = false;
        unposted.forEach(frame -> unsentBytes.addAndGet(-frame.sizeBytes()));
        unposted.clear();
        new ArrayList<>(calls.keySet()).forEach(callId -> fail(callId, why));
    }

    private void expire(long callId, CompletableFuture<Object> answer) {
        fail(callId, "did not answer in time");
        // A long answer may have come, and still wait for a thread to decode it.
        answer.completeExceptionally(
                new Refusal(Refusal.Code.UNKNOWN, "node " + hello.toNode() + "'s answer was not read in time"));
    }

    private void fail(long callId, String why) {
        Call call = calls.remove(callId);
        if (call != null) {
            call.timer.cancel(false);
            Refusal.Code code = call.unsent == null ? Refusal.Code.UNKNOWN : Refusal.Code.UNAVAILABLE;
            if (call.unsent != null) {
                unsentBytes.addAndGet(-call.unsent.sizeBytes());
                call.unsent = null;
            }
            call.answer.completeExceptionally(new Refusal(code, "node " + hello.toNode() + " " + why));
        }
    }

    private static final class Call {
        final CompletableFuture<Object> answer;
        final ScheduledFuture<?> timer;

        @Nullable
        Frame unsent;

        Call(Frame frame, CompletableFuture<Object> answer, ScheduledFuture<?> timer) {
            this.unsent = frame;
            this.answer = answer;
            this.timer = timer;
        }
    }

    private void receive(Frame frame) {
        if (frame.callId() == SilenceWatch.PROBE) {
            silences.set(0);
            Objects.requireNonNull(watch).answered();
        }
        Call call = calls.remove(frame.callId());
        if (call == null) {
            return;
        }
        if (frame.head().length < LONG_ANSWER_BYTES) {
            complete(call, frame);
        } else {
            decoders.execute(() -> complete(call, frame));
        }
    }

    private void complete(Call call, Frame frame) {
        call.timer.cancel(false);
        Object message;
        try {
            message = frame.message();
        } catch (RuntimeException e) {
            message = new Refused(Refusal.Code.UNKNOWN, "node " + hello.toNode() + "'s answer is unreadable: " + e);
        }
        if (message instanceof Refused refused) {
            call.answer.completeExceptionally(new Refusal(refused.code(), refused.message()));
        } else {
            call.answer.complete(message);
        }
    }
}
