package clickledger.core.io;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;

/**
 * The start of every message, log entry and checkpoint: the length of the {@link Format}'s id in a byte, the id, and a
 * byte with the oldest {@link FormatVersion} that can read what follows.
 */
public record Header(String id, int version) {
    /** Refuses a version that is too new. */
    public static Header read(byte[] bytes, int offset) {
        int length = offset < bytes.length ? bytes[offset] : 0;
        if (length <= 0 || offset + length + 2 > bytes.length) {
            throw new FormatException("a record doesn't start with a format's id");
        }
        Header header = new Header(
                new String(bytes, offset + 1, length, US_ASCII), Byte.toUnsignedInt(bytes[offset + 1 + length]));
        if (header.version > FormatVersion.newest()) {
            throw new FormatException(header.id + " has format version " + header.version
                    + ", which needs a newer release; this one reads up to " + FormatVersion.newest());
        }
        return header;
    }

    /** A buffer that holds this header, and has room for a body of that size. */
    public ByteBuffer start(int bodyBytes) {
        return ByteBuffer.allocate(sizeBytes() + bodyBytes)
                .put((byte) id.length())
                .put(id.getBytes(US_ASCII))
                .put((byte) version);
    }

    public byte[] before(byte[] body) {
        return start(body.length).put(body).array();
    }

    public int sizeBytes() {
        return id.length() + 2;
    }
}
