package clickledger.server.http;

import clickledger.cluster.machine.Elapsed;
import clickledger.core.replica.Futures;
import clickledger.server.http.Exchange.Stage;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection: it gathers requests, starts them, and answers in the order of asking. Pipelined batches of
 * items run at once; any other request runs alone, and so sees the writes before it. All state belongs to the
 * channel's thread.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_PIPELINED = 128;
    private static final int CHECKS_PER_SLOW_LIMIT = 4;
    private static final int WAKES_PER_CHECK = 20;
    /** A refused body is read and dropped, to keep the connection, unless it is larger than any route takes. */
    private static final long MAX_DROPPED_BYTES = 32 << 20;

    private static final long NEVER = Long.MAX_VALUE;

    private final Channel channel;
    private final ConnectionTable.Seat seat;
    private final NetworkLoop loop;
    private final Dispatcher dispatcher;
    private final PipelineBudget pipelines;
    private final HttpLimits limits;
    private final ReplyWriter writer;
    private final Future<?> watchdog;
    private final ArrayDeque<Exchange> waiting = new ArrayDeque<>(2);
    private final ArrayDeque<Exchange> started = new ArrayDeque<>(2);

    /** The exchange whose body is arriving. If it is answered already, the body is dropped. */
    private @Nullable Exchange receiving;

    private boolean takesRequests = true;
    private boolean favoured;
    private boolean leaving;
    private boolean inputEnded;
    private boolean streaming;
    private boolean advanceScheduled;
    private int unsentAnswers;
    private long activeAtMs = Elapsed.nowMs();
    private long requestStartMs = NEVER;
    private long closeAtMs = NEVER;

    Connection(
            Channel channel,
            ConnectionTable.Seat seat,
            Dispatcher dispatcher,
            PipelineBudget pipelines,
            HttpLimits limits) {
        this.seat = seat;
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.pipelines = pipelines;
        this.limits = limits;
        loop = (NetworkLoop) channel.eventLoop();
        writer = new ReplyWriter(channel);
        long periodMs = limits.slowMs() / CHECKS_PER_SLOW_LIMIT;
        // On a grid, so that thousands of connections wake their loop only a few times a second.
        long firstMs = periodMs - Math.floorMod(Elapsed.nowMs(), Math.max(1, periodMs / WAKES_PER_CHECK));
        watchdog = loop.scheduleAtFixedRate(this::check, firstMs, periodMs, TimeUnit.MILLISECONDS);
        favour(true);
    }

    /** Starts the clock on a request, since the decoder says nothing until a head is whole. */
    void bytesArrived() {
        if (requestStartMs == NEVER && takesRequests) {
            requestStartMs = Elapsed.nowMs();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof HttpRequest head && takesRequests) {
                receiving = dispatcher.open(head, loop);
                if (!isQuiet()) {
                    pipelines.queue(receiving, head);
                }
                seat.beginRequest(receiving.caller);
                favour(receiving.modest);
                waiting.add(receiving);
                takesRequests = receiving.keepAlive;
                requestStartMs = Elapsed.nowMs();
            }
            if (receiving != null) {
                receive(receiving, (HttpObject) message);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        advance();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        advanceSoon();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == Farewell.Step.ANSWER_THE_LAST) {
            leaving = true;
        } else if (event == Farewell.Step.CLOSE_IF_IDLE) {
            if (isQuiet() && requestStartMs == NEVER && Elapsed.nowMs() - activeAtMs >= Farewell.QUIET_MS) {
                var _ = channel.close();
            }
        } else if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            started.stream()
                    .filter(exchange -> exchange.stage == Stage.RUNNING)
                    .forEach(exchange -> exchange.clientLeft(true));
            abandonRequest(Problem.invalid("the connection ended before the request's body did"));
            advance();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        watchdog.cancel(false);
        started.forEach(exchange -> exchange.clientLeft(false));
        waiting.forEach(Exchange::finish);
        waiting.clear();
        advance();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.error("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        var _ = channel.close();
    }

    /** A new connection is read before those of a flood, and so is one whose last request was a modest token's. */
    private void favour(boolean now) {
        if (now != favoured) {
            favoured = now;
            loop.favour(((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch(), now);
        }
    }

    private void receive(Exchange exchange, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            abandonRequest(malformed(part.decoderResult().cause()));
            return;
        }
        if (part instanceof HttpContent content) {
            exchange.owesContinue = false;
            exchange.receivedBytes += content.content().readableBytes();
            try {
                if (exchange.body != null) {
                    exchange.body.append(content.content());
                }
            } catch (Problem problem) {
                exchange.answer(problem.reply());
            }
            if (exchange.receivedBytes > MAX_DROPPED_BYTES) {
                abandonRequest(Problem.tooLarge("the body is too large"));
            }
        }
        if (part instanceof LastHttpContent) {
            receiving = null;
            requestStartMs = NEVER;
            if (exchange.stage == Stage.RECEIVING) {
                exchange.stage = Stage.RECEIVED;
                exchange.lastByteNs = System.nanoTime();
            }
        }
    }

    /** Gives up on the input. What was asked before is still answered. */
    private void abandonRequest(Problem problem) {
        if (receiving != null) {
            receiving.keepAlive = false;
            if (receiving.stage == Stage.RECEIVING) {
                receiving.answer(problem.reply());
            }
        }
        receiving = null;
        requestStartMs = NEVER;
        takesRequests = false;
    }

    /** Does all that can be done now. */
    private void advance() {
        boolean wrote = sendAnswered();
        while (startNext()) {
            wrote |= sendAnswered();
        }
        Exchange next = waiting.peek();
        if (next != null && next.owesContinue && started.isEmpty() && !streaming) {
            next.owesContinue = false;
            writer.writeContinue();
            wrote = true;
        }
        if (wrote) {
            channel.flush();
        }
        regulateInput();
        if (!takesRequests && isQuiet()) {
            close();
        }
    }

    /** One task serves all the answers that came at once, with one flush. */
    private void advanceSoon() {
        if (!advanceScheduled) {
            advanceScheduled = true;
            loop.execute(() -> {
                advanceScheduled = false;
                advance();
            });
        }
    }

    private boolean startNext() {
        Exchange next = waiting.peek();
        if (next == null || next.stage == Stage.RECEIVING || streaming || !channel.isWritable()) {
            return false;
        }
        if (!started.isEmpty()
                && (leaving || !(next.takesBatches() && started.getLast().takesBatches()))) {
            return false;
        }
        started.add(waiting.remove());
        if (next.stage == Stage.RECEIVED) {
            next.stage = Stage.RUNNING;
            if (inputEnded) {
                next.clientLeft(true);
            }
            if (next.takesBatches()) {
                loop.beat.writeBegins();
            }
            Futures.orLog(
                    dispatcher.run(next, loop).thenAcceptAsync(reply -> answered(next, reply), loop::unlessStopped));
        }
        return true;
    }

    private void answered(Exchange exchange, Reply reply) {
        exchange.answer(reply);
        if (exchange.takesBatches() && reply.status() == 200) {
            loop.beat.writeWasStored(System.nanoTime() - exchange.startNs);
        }
        if (started.size() == 1) {
            advance();
        } else {
            advanceSoon();
        }
    }

    /** Says whether a flush is needed. */
    private boolean sendAnswered() {
        boolean wrote = false;
        while (!streaming && isNextAnswered()) {
            Exchange exchange = started.removeFirst();
            Reply reply = Objects.requireNonNull(exchange.reply);
            dispatcher.record(exchange, reply.status());
            streaming = reply.rest() != null;
            unsentAnswers++;
            exchange.keepAlive &= !(leaving && started.isEmpty());
            ChannelFuture sent = writer.write(exchange, reply, isNextAnswered());
            if (!exchange.keepAlive) {
                dropLaterRequests();
            }
            if (sent.isSuccess()) {
                sent(exchange, true);
            } else {
                sent.addListener(result -> sent(exchange, result.isSuccess()));
                wrote = true;
            }
        }
        return wrote;
    }

    private boolean isNextAnswered() {
        return !started.isEmpty() && started.getFirst().stage == Stage.ANSWERED;
    }

    private void sent(Exchange exchange, boolean whole) {
        exchange.finish();
        unsentAnswers--;
        activeAtMs = Elapsed.nowMs();
        if (isQuiet()) {
            seat.endRequests();
        }
        if (!whole) {
            var _ = channel.close();
        }
        boolean endsStream = Objects.requireNonNull(exchange.reply).rest() != null;
        streaming &= !endsStream;
        if (endsStream || !takesRequests) {
            advanceSoon();
        }
    }

    private void dropLaterRequests() {
        takesRequests = false;
        receiving = null;
        requestStartMs = NEVER;
        waiting.forEach(Exchange::finish);
        waiting.clear();
    }

    private void regulateInput() {
        // Once the output is shut, the channel is never writable again, but the input must still be drained.
        boolean room = closeAtMs != NEVER || (waiting.size() + started.size() < MAX_PIPELINED && channel.isWritable());
        if (room != channel.config().isAutoRead()) {
            channel.config().setAutoRead(room);
            requestStartMs = receiving == null ? NEVER : Elapsed.nowMs();
        }
    }

    private boolean isQuiet() {
        return waiting.isEmpty() && started.isEmpty() && unsentAnswers == 0;
    }

    /** Closing with input unread would reset the connection and lose the last answer, so the client closes first. */
    private void close() {
        if (inputEnded || !(channel instanceof DuplexChannel socket)) {
            var _ = channel.close();
        } else if (closeAtMs == NEVER) {
            closeAtMs = Elapsed.nowMs() + limits.slowMs();
            var _ = socket.shutdownOutput();
        }
    }

    private void check() {
        long nowMs = Elapsed.nowMs();
        boolean idle = isQuiet() && receiving == null && nowMs - activeAtMs > limits.idleMs();
        if (idle || nowMs >= closeAtMs || writer.isStalled(limits)) {
            var _ = channel.close();
        } else if (requestStartMs != NEVER
                && channel.config().isAutoRead()
                && nowMs - requestStartMs > limits.allowedMs(receiving == null ? 0 : receiving.receivedBytes)) {
            abandonRequest(new Problem(408, "too_slow", "the request's body came too slowly"));
            advance();
        }
    }

    private static Problem malformed(Throwable cause) {
        return switch (cause) {
            case TooLongHttpLineException _ -> new Problem(414, "too_large", "the request line is too long");
            case TooLongHttpHeaderException _ -> new Problem(431, "too_large", "the headers are too long");
            default -> Problem.invalid("the request is not valid HTTP/1.1");
        };
    }
}
