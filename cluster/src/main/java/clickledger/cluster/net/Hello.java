package clickledger.cluster.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first message on a connection. It keeps a node from answering for another node, or for another cluster. Its bytes
 * are laid out as in the first release, so that any release can say why it refuses any other.
 *
 * @param toGeneration the highest that the caller has heard of
 */
@Format("hello")
public record Hello(
        int protocol,
        String clusterId,
        int fromNode,
        int toNode,
        @Since(1) int fromGeneration,
        @Since(1) int toGeneration) {
    /** Of the frames and headers. A change of a message raises the format version, and not this. */
    static final int PROTOCOL = 3;

    private static final byte[] LABEL = "\035clickledger.cluster.net.Hello".getBytes(US_ASCII);

    byte[] encode() {
        byte[] body = Wire.pack(this);
        return ByteBuffer.allocate(LABEL.length + body.length)
                .put(LABEL)
                .put(body)
                .array();
    }

    /** Null for any other message. */
    static @Nullable Hello decode(byte[] bytes, int offset) {
        int end = offset + LABEL.length;
        return end <= bytes.length && Arrays.equals(bytes, offset, end, LABEL, 0, LABEL.length)
                ? Wire.unpack(Arrays.copyOfRange(bytes, end, bytes.length), Hello.class)
                : null;
    }
}
