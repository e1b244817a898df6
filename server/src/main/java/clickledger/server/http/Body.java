package clickledger.server.http;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A request's body. It takes memory only as its bytes arrive or are unpacked, so a promise of length costs nothing. */
final class Body {
    private static final int FIRST_BYTES = 32 << 10;
    private static final byte[] EMPTY = {};

    private final MemoryBudget.Lease lease;
    private final int maxBytes;
    private final ContentEncoding encoding;
    private final int expectedBytes;
    private final @Nullable Spare spare;
    private byte[] bytes = EMPTY;
    private int size;

    /** A network thread's array for one body after another, which stays in the processor's cache. */
    static final class Spare {
        private static final int MAX_BYTES = 256 << 10;

        private byte[] bytes = EMPTY;
    }

    /** @param declared the length that the head gives, or -1 */
    Body(String encoding, long declared, int maxBytes, MemoryBudget.Lease lease, @Nullable Spare spare) {
        this.spare = spare;
        this.lease = lease;
        this.maxBytes = maxBytes;
        this.encoding = ContentEncoding.of(encoding);
        if (declared > maxBytes) {
            throw tooLarge();
        }
        lease.requireRoom(Math.max(0, declared));
        expectedBytes = declared < 0 ? maxBytes : (int) declared;
    }

    void append(ByteBuf content) {
        int length = content.readableBytes();
        if (length > maxBytes - size) {
            throw tooLarge();
        }
        if (bytes.length == 0 && length > 0 && spare != null && spare.bytes.length >= expectedBytes + Bytes.SLACK) {
            lease.charge(spare.bytes.length);
            bytes = spare.bytes;
            spare.bytes = EMPTY;
        }
        if (length > 0 && length + Bytes.SLACK > bytes.length - size) {
            bytes = grow(bytes, Math.max(size + length, Math.min(expectedBytes, doubled(size))) + Bytes.SLACK);
        }
        content.getBytes(content.readerIndex(), bytes, size, length);
        size += length;
    }

    /** The whole body, or null if it unpacks to more than {@code effortBytes} and may still be within its limit. */
    @Nullable
    Bytes unpack(int effortBytes) {
        if (encoding == ContentEncoding.IDENTITY) {
            return size > effortBytes ? null : new Bytes(bytes, size);
        }
        int wanted = Math.min(effortBytes, maxBytes) + 1;
        byte[] unpacked = EMPTY;
        int length = 0;
        try (InputStream in = encoding.unpacking(new ByteArrayInputStream(bytes, 0, size))) {
            while (length == unpacked.length && length < wanted) {
                unpacked = grow(unpacked, Math.min(wanted, doubled(length)));
                length += in.readNBytes(unpacked, length, unpacked.length - length);
            }
        } catch (IOException e) {
            String name = Values.nameOf(encoding);
            throw Problem.invalid(
                    "Content-Encoding is " + name + ", but the body is not valid " + name + ": " + Gzip.describe(e));
        }
        if (length > maxBytes) {
            throw tooLarge();
        }
        return length > effortBytes ? null : new Bytes(unpacked, length);
    }

    /** Leaves the array to the next body. Called on the network thread, once nothing reads this one. */
    void recycle() {
        if (spare != null && bytes.length > spare.bytes.length && bytes.length <= Spare.MAX_BYTES) {
            spare.bytes = bytes;
        }
        lease.charge(size - bytes.length);
        bytes = EMPTY;
    }

    private byte[] grow(byte[] old, int capacity) {
        lease.take(capacity - old.length);
        return Arrays.copyOf(old, capacity);
    }

    private Problem tooLarge() {
        String limit = maxBytes >= 1 << 20 ? (maxBytes >> 20) + " MiB" : (maxBytes >> 10) + " KiB";
        return Problem.tooLarge("the body is larger than the limit of " + limit + " unpacked");
    }

    private static int doubled(int length) {
        return Math.max(FIRST_BYTES, 2 * length);
    }
}
