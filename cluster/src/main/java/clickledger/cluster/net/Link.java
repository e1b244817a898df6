package clickledger.cluster.net;

import clickledger.core.replica.Refusal;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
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
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls from this node to one other on one lane, over a connection that is opened when needed. */
final class Link {
    /** The call number of a message that is not answered. */
    static final long NO_ANSWER = 0;

    private static final long NOT_WAITING = Long.MIN_VALUE;
    private static final long RECONNECT_MS = 500;
    private static final long MAX_UNSENT_BYTES = 128 << 20;
    /** Decoding this much, and then making JSON of it, would hold up the clicks and votes that share the thread. */
    private static final int LONG_ANSWER_BYTES = 32 << 10;

    private final EventLoop loop;
    private final Hello hello;
    private final Frame probe;
    private final Supplier<CompletableFuture<Dialer>> dialers;
    private final Executor decoders;
    private final AtomicLong callIds = new AtomicLong();
    private final AtomicLong unsentBytes = new AtomicLong();

    /** How many connections have ended since one was found silent, that one included, with no answer since. */
    private final AtomicInteger silences = new AtomicInteger();

    private final LongAdder sentBytes = new LongAdder();
    private final LongAdder receivedBytes = new LongAdder();

    // Written on the loop.
    private volatile long waitingSinceNs = NOT_WAITING;
    private volatile boolean connected;

    // Confined to the loop.
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final List<Frame> unposted = new ArrayList<>();
    private @Nullable Channel channel;
    private @Nullable FrameWriter writer;
    private @Nullable SilenceWatch watch;
    private boolean lookingUp;
    private boolean retired;

    /** @param dialers is asked anew for each connection */
    Link(EventLoop loop, Hello hello, Supplier<CompletableFuture<Dialer>> dialers, Executor decoders) {
        this.loop = loop;
        this.decoders = decoders;
        this.hello = hello;
        probe = Frame.of(SilenceWatch.PROBE, hello);
        this.dialers = dialers;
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
            if (channel != null && connected && !Dialer.isShakingHands(channel)) {
                var _ = channel.close();
            }
        });
    }

    /** Ends it for good after that time, failing the calls that are left. */
    void retire(long afterMs) {
        if (!loop.isShuttingDown()) {
            var _ = loop.schedule(this::retireNow, afterMs, TimeUnit.MILLISECONDS);
        }
    }

    /** See {@link Wiring.Gauge}. It goes on counting across connections that fail. */
    long waitMs() {
        long sinceNs = waitingSinceNs;
        return sinceNs == NOT_WAITING ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNs() - sinceNs);
    }

    boolean isConnected() {
        return connected;
    }

    long sentBytes() {
        return sentBytes.sum();
    }

    long receivedBytes() {
        return receivedBytes.sum();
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

    private void retireNow() {
        retired = true;
        if (channel == null) {
            unreachable();
        } else {
            Dialer.abort(channel);
        }
    }

    private void connect() {
        if (retired) {
            unreachable();
        } else if (!lookingUp) {
            lookingUp = true;
            beginToWait();
            var _ = dialers.get()
                    .whenCompleteAsync(
                            (dialer, failure) -> {
                                lookingUp = false;
                                if (failure == null && !retired) {
                                    connect(dialer);
                                } else {
                                    unreachable();
                                }
                            },
                            loop);
        }
    }

    private void connect(Dialer dialer) {
        var connecting = dialer.dial(loop, opened -> {
            writer = FrameWriter.of(opened, goneBytes -> unsentBytes.addAndGet(-goneBytes));
            watch = new SilenceWatch(opened, hello.toNode(), this::probe, () -> !calls.isEmpty() || silences.get() > 0);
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

    private void probe() {
        beginToWait();
        greet(probe);
    }

    private void beginToWait() {
        if (waitingSinceNs == NOT_WAITING) {
            waitingSinceNs = nowNs();
        }
    }

    private long nowNs() {
        return loop.ticker().nanoTime();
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
        sentBytes.add(frame.sizeBytes());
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
        receivedBytes.add(frame.sizeBytes());
        if (frame.callId() == SilenceWatch.PROBE) {
            silences.set(0);
            waitingSinceNs = Objects.requireNonNull(watch).answered().orElse(NOT_WAITING);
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
