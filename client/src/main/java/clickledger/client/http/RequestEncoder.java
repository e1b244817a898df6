package clickledger.client.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** Makes each request to a node one buffer. Most have the head of the one before, which is kept. For one thread. */
final class RequestEncoder {
    private final Connector connector;
    private final BaseUrl url;
    private @Nullable Kind lastKind;
    private byte[] head = {};

    /** All that a head says of its request, but for the length. */
    private record Kind(
            String method,
            String path,
            String contentType,
            boolean hasBody,
            @Nullable String key) {}

    RequestEncoder(Connector connector, BaseUrl url) {
        this.connector = connector;
        this.url = url;
    }

    ByteBuf encode(ApiRequest request, ByteBufAllocator buffers) {
        byte[] body = request.body();
        Kind kind = new Kind(
                request.method(), request.path(), request.contentType(), body.length > 0, request.idempotencyKey());
        if (!kind.equals(lastKind)) {
            head = connector.encodeHead(url, request);
            lastKind = kind;
        }
        byte[] length = (body.length + "\r\n\r\n").getBytes(US_ASCII);
        int size = head.length + length.length + body.length;
        // The JDK's ciphers work on arrays.
        ByteBuf whole = url.secure() ? buffers.heapBuffer(size) : buffers.ioBuffer(size);
        return whole.writeBytes(head).writeBytes(length).writeBytes(body);
    }
}
