package clickledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The head of a write, as Netty decoded it. A sender's next head is nearly always the same bytes but for the digits of its
 * {@code Content-Length}, and then it means the same. Only its decoding is saved: each request's token is checked afresh.
 */
final class KnownHead {
    private static final int MAX_BYTES = 1 << 10;
    private static final int MAX_DIGITS = 8;
    private static final Pattern LENGTH =
            Pattern.compile("\r\ncontent-length: ?([1-9][0-9]*)\r\n", Pattern.CASE_INSENSITIVE);

    private final ByteBuf beforeDigits;
    private final ByteBuf afterDigits;
    private final String uri;
    private final RequestHead head;

    /** A request with a known head. Its headers are shared, so they lack the length, and must not be changed. */
    static final class Repeat extends DefaultHttpRequest {
        final RequestHead head;
        final int bodyBytes;

        private Repeat(KnownHead known, int bodyBytes) {
            super(HttpVersion.HTTP_1_1, HttpMethod.POST, known.uri, known.head.headers(), false);
            head = known.head;
            this.bodyBytes = bodyBytes;
        }
    }

    /** Lets the connections of one network thread share their heads, which then stay in the processor's cache. */
    static final class Table {
        private static final int MAX_HEADS = 256;

        private final Map<List<String>, KnownHead> heads = new HashMap<>();

        /** Null unless it is a plain write, whose length is given in the usual way. */
        @Nullable
        KnownHead learn(HttpRequest head, ByteBuf bytes) {
            if (bytes.readableBytes() > MAX_BYTES || !isPlainWrite(head)) {
                return null;
            }
            String text = bytes.toString(ISO_8859_1);
            Matcher length = LENGTH.matcher(text);
            if (!text.startsWith("POST ") || !length.find()) {
                return null;
            }
            if (heads.size() == MAX_HEADS) {
                heads.clear();
            }
            return heads.computeIfAbsent(
                    List.of(text.substring(0, length.start(1)), text.substring(length.end(1))),
                    halves -> new KnownHead(halves.getFirst(), halves.getLast(), head));
        }

        private static boolean isPlainWrite(HttpRequest head) {
            return head.decoderResult().isSuccess()
                    && head.method().equals(HttpMethod.POST)
                    && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
                    && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
                    && head.headers().getAll(HttpHeaderNames.CONTENT_LENGTH).size() == 1;
        }
    }

    private KnownHead(String beforeDigits, String afterDigits, HttpRequest first) {
        this.beforeDigits = Unpooled.wrappedBuffer(beforeDigits.getBytes(ISO_8859_1));
        this.afterDigits = Unpooled.wrappedBuffer(afterDigits.getBytes(ISO_8859_1));
        uri = first.uri();
        HttpHeaders headers = first.headers().copy().remove(HttpHeaderNames.CONTENT_LENGTH);
        head = RequestHead.of(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, uri, headers, false));
    }

    /** The length that any request declares, or -1. */
    static long contentLength(HttpRequest head) {
        return head instanceof Repeat repeat ? repeat.bodyBytes : HttpUtil.getContentLength(head, -1L);
    }

    /** Takes a whole repeat of this head from the input, with a body that is not empty, or else takes nothing. */
    @Nullable
    Repeat readRepeat(ByteBuf in) {
        if (!isAt(in, in.readerIndex(), beforeDigits)) {
            return null;
        }
        int at = in.readerIndex() + beforeDigits.capacity();
        int bodyBytes = 0;
        for (int end = Math.min(at + MAX_DIGITS, in.writerIndex()); at < end; at++) {
            int digit = in.getByte(at) - '0';
            if (digit < 0 || digit > 9) {
                break;
            }
            bodyBytes = 10 * bodyBytes + digit;
        }
        if (bodyBytes == 0 || !isAt(in, at, afterDigits)) {
            return null;
        }
        in.readerIndex(at + afterDigits.capacity());
        return new Repeat(this, bodyBytes);
    }

    private static boolean isAt(ByteBuf in, int at, ByteBuf expected) {
        return ByteBufUtil.equals(in, at, expected, 0, expected.capacity());
    }
}
