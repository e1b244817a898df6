package clickledger.cluster.net;

import clickledger.core.io.FormatException;
import clickledger.core.io.Wire;
import clickledger.core.replica.Refusal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One message between nodes. {@link FrameWriter} puts it on a connection.
 *
 * @param head the call's number, and the record as {@link Wire} encodes it
 * @param payloads the record's long byte arrays, for which the head has only their positions in this list. They are the
 *     record's own arrays at both ends, so bulk data is copied once into a socket's buffer and once out of it.
 */
public record Frame(byte[] head, List<byte[]> payloads) {
    static final int MAX_BYTES = 128 << 20;

    public static Frame of(long callId, Object message) {
        List<byte[]> payloads = new ArrayList<>();
        byte[] encoded = message instanceof Hello hello ? hello.encode() : Wire.encode(message, payloads);
        ByteBuffer head =
                ByteBuffer.allocate(Long.BYTES + encoded.length).putLong(callId).put(encoded);
        Frame frame = new Frame(head.array(), payloads);
        if (frame.sizeBytes() > MAX_BYTES) {
            throw new Refusal(
                    Refusal.Code.INVALID, message.getClass().getName() + " is too large to send: " + frame.sizeBytes());
        }
        return frame;
    }

    long callId() {
        return ByteBuffer.wrap(head).getLong();
    }

    /** A message that this release cannot read is refused as {@code UNAVAILABLE}, since another node may serve it. */
    public Object message() {
        try {
            Hello hello = Hello.decode(head, Long.BYTES);
            return hello != null ? hello : Wire.decode(head, Long.BYTES, Object.class, payloads);
        } catch (FormatException e) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    long sizeBytes() {
        long bytes = head.length;
        for (byte[] payload : payloads) {
            bytes += payload.length;
        }
        return bytes;
    }
}
