package clickledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Netty's decoder, which is passed by when a request's head repeats the connection's {@link KnownHead}. */
final class RequestDecoder extends HttpRequestDecoder {
    private static final int MAX_LINE_BYTES = 8 << 10;
    private static final int MAX_HEADER_BYTES = 12 << 10;
    /** Each line becomes several objects, and {@link HttpLimits} reckons 64 KiB for a connection. */
    private static final int MAX_HEADER_LINES = 200;

    private static final int MAX_CHUNK_BYTES = 64 << 10;
    /** A sender with an id or a date in each head is not worth watching. */
    private static final int MAX_UNUSED_HEADS = 4;

    private final KnownHead.Table heads;
    private final Runnable bytesArrived;

    private @Nullable KnownHead known;
    private int unusedHeads;
    private int headerLines;
    /** Whether Netty has no part of a request. */
    private boolean nettyIsIdle = true;
    /** Of a request that Netty has not seen. */
    private int bodyBytesLeft;

    RequestDecoder(KnownHead.Table heads, Runnable bytesArrived) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES));
        this.heads = heads;
        this.bytesArrived = bytesArrived;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        bytesArrived.run();
        ByteBuf in = (ByteBuf) bytes;
        try {
            while (in.isReadable()) {
                HttpObject part = actualReadableBytes() == 0 ? decodeKnown(in) : null;
                if (part != null) {
                    context.fireChannelRead(part);
                } else {
                    // Netty keeps what it can't decode yet, and all connections of the loop read into this buffer.
                    int length = Math.min(in.readableBytes(), MAX_CHUNK_BYTES);
                    super.channelRead(context, context.alloc().buffer(length).writeBytes(in, length));
                }
            }
        } finally {
            in.release();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        HttpObject part = decodeKnown(in);
        if (part == null) {
            decodeByNetty(context, in, out);
        } else {
            out.add(part);
        }
    }

    @Override
    protected HttpMessage createMessage(String[] requestLine) throws Exception {
        headerLines = 0;
        return super.createMessage(requestLine);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++headerLines > MAX_HEADER_LINES) {
            throw new TooLongHttpHeaderException();
        }
        return super.splitHeaderName(line, start, length);
    }

    /** The next part of a request with the known head, or null if the bytes are for Netty. */
    private @Nullable HttpObject decodeKnown(ByteBuf in) {
        if (bodyBytesLeft > 0) {
            return readBody(in);
        }
        KnownHead.Repeat repeat = nettyIsIdle && known != null ? known.readRepeat(in) : null;
        if (repeat != null) {
            unusedHeads = 0;
            bodyBytesLeft = repeat.bodyBytes;
        }
        return repeat;
    }

    private HttpContent readBody(ByteBuf in) {
        int length = Math.min(Math.min(bodyBytesLeft, MAX_CHUNK_BYTES), in.readableBytes());
        bodyBytesLeft -= length;
        ByteBuf piece = in.readRetainedSlice(length);
        return bodyBytesLeft > 0
                ? new DefaultHttpContent(piece)
                : new DefaultLastHttpContent(piece, EmptyHttpHeaders.INSTANCE);
    }

    private void decodeByNetty(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        int start = in.readerIndex();
        super.decode(context, in, out);
        if (nettyIsIdle
                && unusedHeads < MAX_UNUSED_HEADS
                && !out.isEmpty()
                && out.getFirst() instanceof HttpRequest head) {
            KnownHead learned = heads.learn(head, in.slice(start, in.readerIndex() - start));
            if (learned != null) {
                known = learned;
                unusedHeads++;
            }
        }
        nettyIsIdle = !out.isEmpty()
                && out.getLast() instanceof LastHttpContent last
                && last.decoderResult().isSuccess();
    }
}
