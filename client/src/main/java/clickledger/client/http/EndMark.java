package clickledger.client.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A text that a node is asked to put at the end of a streamed body. A proxy that speaks HTTP/1.0 on any hop can pass a
 * body that was cut off for a whole one, but can't add this.
 */
final class EndMark {
    private static final String HEADER = "clickledger-end-mark";
    private static final String TEXT = UUID.randomUUID().toString();
    private static final ByteBuf BYTES = Unpooled.wrappedBuffer(TEXT.getBytes(US_ASCII));

    private EndMark() {}

    static void askFor(HttpHeaders request) {
        request.set(HEADER, TEXT);
    }

    /** The body without the mark, or null if the node announced one that has not come. */
    static byte @Nullable [] wholeBody(FullHttpResponse answer) {
        ByteBuf body = answer.content();
        int length = body.readableBytes() - TEXT.length();
        if (length >= 0 && ByteBufUtil.equals(body, body.readerIndex() + length, BYTES, 0, TEXT.length())) {
            return ByteBufUtil.getBytes(body, body.readerIndex(), length);
        }
        return answer.headers().contains(HEADER) ? null : ByteBufUtil.getBytes(body);
    }
}
