package clickledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.cluster.machine.Elapsed;
import clickledger.cluster.machine.SharedBuffer;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.ChannelPromise;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one connection's answers, and knows how long the client has been leaving them untaken. */
final class ReplyWriter {
    /** Asks for a text at the end of a streamed body, which shows it to be whole across any proxies. */
    static final AsciiString END_MARK = AsciiString.cached("clickledger-end-mark");

    private static final Logger LOG = LoggerFactory.getLogger(ReplyWriter.class);
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
    private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

    private static final byte[] STORED_HEAD = usualHead(HttpResponseStatus.OK, Json.CONTENT_TYPE, "");

    /** By the seconds to wait. */
    private static final List<byte[]> OVERLOADED_HEADS = IntStream.rangeClosed(0, RetryAfter.LONGEST_SECONDS)
            .mapToObj(seconds -> usualHead(
                    HttpResponseStatus.TOO_MANY_REQUESTS, Problem.CONTENT_TYPE, "retry-after: " + seconds + "\r\n"))
            .toList();

    private final Channel channel;
    /** What is written here is not seen by Netty's encoder. */
    private final ChannelHandlerContext pastEncoder;

    private final SharedBuffer buffers;
    private final RetryAfter retryAfter;

    /** Null under TLS. */
    private final @Nullable SocketChannel bareSocket;

    private long untakenBytes;
    private long untakenSinceMs;
    private long queuedBytesAtCheck;

    /** The channel has its encoder, and any TLS, already. */
    ReplyWriter(Channel channel) {
        this.channel = channel;
        pastEncoder = channel.pipeline().context(HttpResponseEncoder.class);
        NetworkLoop loop = (NetworkLoop) channel.eventLoop();
        buffers = loop.writeBuffer();
        retryAfter = loop.retryAfter;
        bareSocket = channel.pipeline().get(SslHandler.class) == null
                ? (SocketChannel) ((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch()
                : null;
    }

    void writeContinue() {
        send(channel, new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE), 0)
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    /**
     * Completes when the whole answer has left. Unless it has, the caller flushes.
     *
     * @param moreFollow whether further answers can share that flush
     */
    ChannelFuture write(Exchange exchange, Reply reply, boolean moreFollow) {
        byte[] head = usualHeadOf(exchange, reply);
        if (head != null) {
            ByteBuf whole = encodeUsual(head, reply.body());
            return !moreFollow && leavesAtOnce(whole)
                    ? channel.newSucceededFuture()
                    : send(pastEncoder, whole, reply.body().length);
        }
        HttpResponseStatus status = HttpResponseStatus.valueOf(reply.status());
        Reply.Chunks rest = reply.rest();
        // HTTP/1.0 has no chunks, so there the end of the connection ends the body.
        boolean chunked = rest != null && exchange.version.isKeepAliveDefault();
        exchange.keepAlive &= rest == null || chunked;
        HttpHeaders headers = headersOf(exchange, reply);
        if (rest == null) {
            headers.setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length);
        }
        if (rest == null || exchange.headOnly) {
            var content = exchange.headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(reply.body());
            return send(
                    channel,
                    new DefaultFullHttpResponse(
                            HttpVersion.HTTP_1_1, status, content, headers, EmptyHttpHeaders.INSTANCE),
                    content.readableBytes());
        }
        ChannelPromise done = channel.newPromise();
        if (chunked) {
            headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        } else {
            ResetUnlessWhole.guard(channel, done);
        }
        byte[] end = new byte[0];
        if (exchange.endMark != null) {
            headers.set(END_MARK, exchange.endMark);
            end = exchange.endMark.getBytes(ISO_8859_1);
        }
        channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        stream(reply.body(), rest, end, done);
        return done;
    }

    /** Asked at intervals. What the client has taken since then earns it time, which it can't save up. */
    boolean isStalled(HttpLimits limits) {
        long queuedBytes = untakenBytes == 0 ? 0 : queuedBytesAfterFillingTheSocket();
        long takenBytes = Math.max(0, queuedBytesAtCheck - queuedBytes);
        queuedBytesAtCheck = queuedBytes;
        long nowMs = Elapsed.nowMs();
        untakenSinceMs = Math.min(nowMs, untakenSinceMs + HttpLimits.earnedMs(takenBytes));
        return untakenBytes > 0 && nowMs - untakenSinceMs > limits.allowedMs(untakenBytes);
    }

    /** The kernel asks for more only once a third of its buffer is free, which takes long on a slow link. */
    private long queuedBytesAfterFillingTheSocket() {
        if (channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) {
            socket.forceFlush();
        }
        ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
        return queue == null ? 0 : queue.totalPendingWriteBytes() - queue.currentProgress();
    }

    private void stream(byte[] piece, Reply.Chunks rest, byte[] end, ChannelPromise done) {
        send(channel, Unpooled.wrappedBuffer(piece), piece.length).addListener(sent -> {
            if (sent.isSuccess()) {
                pull(rest, end, done, System.nanoTime());
            } else {
                done.tryFailure(sent.cause());
            }
        });
        channel.flush();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next stage unwraps the nested future.
    private void pull(Reply.Chunks rest, byte[] end, ChannelPromise done, long wroteAtNs) {
        Futures.orLog(CompletableFuture.completedFuture(rest)
                .thenApply(Reply.Chunks::next)
                .thenCompose(Function.<CompletableFuture<Optional<byte[]>>>identity())
                .handleAsync(
                        (piece, failure) -> {
                            if (failure != null) {
                                logCut(failure);
                                done.tryFailure(failure);
                            } else if (piece.isEmpty()) {
                                channel.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(end)), done)
                                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                            } else if (piece.get().length > 0) {
                                stream(piece.get(), rest, end, done);
                            } else if (hasLeftSince(wroteAtNs)) {
                                done.tryFailure(new ClosedChannelException());
                            } else {
                                pull(rest, end, done, wroteAtNs);
                            }
                            return Done.DONE;
                        },
                        ((NetworkLoop) channel.eventLoop())::unlessStopped));
    }

    /** A client may leave at any time, and a shard may refuse. Anything else is a bug, and gets its stack trace. */
    private void logCut(Throwable failure) {
        Throwable cause = Refusal.unwrap(failure);
        if (!(cause instanceof Refusal || cause instanceof Problem)) {
            LOG.error("A streamed answer was cut off", cause);
        } else if (channel.isActive() && !(channel instanceof DuplexChannel duplex && duplex.isInputShutdown())) {
            LOG.warn("A streamed answer was cut off: {}", cause.getMessage());
        }
    }

    /** While a body has nothing to write, no failed write can tell that its client has gone. */
    private boolean hasLeftSince(long wroteAtNs) {
        return !channel.isActive()
                || (channel instanceof DuplexChannel duplex
                        && duplex.isInputShutdown()
                        && System.nanoTime() - wroteAtNs > Exchange.HALF_CLOSED_PATIENCE_NS);
    }

    private ChannelFuture send(ChannelOutboundInvoker to, Object message, int contentBytes) {
        long bytes = contentBytes + 1L;
        if (untakenBytes == 0) {
            untakenSinceMs = Elapsed.nowMs();
        }
        untakenBytes += bytes;
        return to.write(message).addListener(_ -> {
            untakenBytes -= bytes;
            untakenSinceMs = Elapsed.nowMs();
        });
    }

    /** Goes past Netty's queue while that is empty. Whatever the socket doesn't take stays in the buffer. */
    private boolean leavesAtOnce(ByteBuf answer) {
        if (bareSocket == null || untakenBytes > 0) {
            return false;
        }
        try {
            answer.readBytes(bareSocket, answer.readableBytes());
        } catch (IOException _) {
            // Netty's own write meets the same failure, and closes the channel.
            return false;
        }
        return !answer.isReadable() && answer.release();
    }

    /** Null unless it is one of the two answers that batches get by the thousand. */
    private byte @Nullable [] usualHeadOf(Exchange exchange, Reply reply) {
        boolean plain = exchange.takesBatches()
                && exchange.keepAlive
                && exchange.version.isKeepAliveDefault()
                && reply.rest() == null
                && reply.headers().isEmpty();
        if (plain && reply.status() == 200 && reply.contentType().equals(Json.CONTENT_TYPE)) {
            return STORED_HEAD;
        }
        return plain && reply.status() == 429 && reply.contentType().equals(Problem.CONTENT_TYPE)
                ? OVERLOADED_HEADS.get(exchange.modest ? 1 : retryAfter.secondsForRefusalAt(Elapsed.nowMs()))
                : null;
    }

    /** It ends where the body's length is to follow. */
    private static byte[] usualHead(HttpResponseStatus status, String contentType, String moreLines) {
        return ("HTTP/1.1 " + status + "\r\ncontent-type: " + contentType + "\r\n" + moreLines + "content-length: ")
                .getBytes(US_ASCII);
    }

    /** One buffer that the socket takes as it is. */
    private ByteBuf encodeUsual(byte[] head, byte[] body) {
        byte[] length = (body.length + "\r\n\r\n").getBytes(US_ASCII);
        return buffers.take(channel.alloc(), head.length + length.length + body.length)
                .writeBytes(head)
                .writeBytes(length)
                .writeBytes(body);
    }

    private static HttpHeaders headersOf(Exchange exchange, Reply reply) {
        HttpHeaders headers = DefaultHttpHeadersFactory.headersFactory().newHeaders();
        headers.set(HttpHeaderNames.CONTENT_TYPE, reply.contentType());
        if (!exchange.takesBatches()) {
            headers.set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
            headers.set(CONTENT_TYPE_OPTIONS, NO_SNIFF);
        }
        switch (reply.status()) {
            case 401 -> headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            case 429, 503 -> headers.set(HttpHeaderNames.RETRY_AFTER, "1");
            default -> {}
        }
        if (!exchange.keepAlive) {
            headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else if (!exchange.version.isKeepAliveDefault()) {
            headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        }
        reply.headers().forEach(headers::set);
        return headers;
    }
}
