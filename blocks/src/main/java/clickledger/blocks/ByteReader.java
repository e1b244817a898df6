package clickledger.blocks;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. */
public final class ByteReader {
    private final byte[] bytes;
    private final int end;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int end) {
        this.bytes = bytes;
        this.position = offset;
        this.end = end;
    }

    public boolean hasMore() {
        return position < end;
    }

    public int remaining() {
        return end - position;
    }

    public int readByte() {
        return bytes[position++] & 0xFF;
    }

    public long readUnsigned() {
        if (position <= bytes.length - Long.BYTES) {
            long word = Varints.wordAt(bytes, position);
            int length = Varints.lengthIn(word);
            if (length <= Long.BYTES) {
                position += length;
                return Varints.valueIn(word);
            }
        }
        return readByteByByte();
    }

    private long readByteByByte() {
        int at = position;
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                position = at;
                return value;
            }
        }
    }

    public BigInteger readMoney() {
        int length = readByte();
        return length == 0 ? BigInteger.valueOf(readSigned()) : new BigInteger(readBytes(length));
    }

    public long readSigned() {
        long value = readUnsigned();
        return (value >>> 1) ^ -(value & 1);
    }

    /** It fails rather than reach past the end, so a wrong length costs no memory. */
    public byte[] readBytes(int length) {
        position = Objects.checkFromIndexSize(position, length, end) + length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    public byte[] array() {
        return bytes;
    }

    public int position() {
        return position;
    }

    public void seek(int newPosition) {
        position = newPosition;
    }
}
