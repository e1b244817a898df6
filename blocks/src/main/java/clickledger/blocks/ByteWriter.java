package clickledger.blocks;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing buffer of bytes and variable-length integers, for packed rows. {@link ByteReader} reads them. */
public final class ByteWriter {
    private static final int MAX_VARLONG_BYTES = 10;
    private static final int FEW_BYTES = 3 * Long.BYTES;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int size;

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    public void write(byte[] from, int offset, int length) {
        reserve(length);
        System.arraycopy(from, offset, bytes, size, length);
        size += length;
    }

    /** As {@link #write}, and quicker for the few bytes of an id or a source, whose lengths are not predicted. */
    public void writeFew(byte[] from, int offset, int length) {
        byte[] into = bytes;
        int at = size;
        if (length > FEW_BYTES || offset > from.length - FEW_BYTES || at > into.length - FEW_BYTES) {
            write(from, offset, length);
            return;
        }
        WORDS.set(into, at, (long) WORDS.get(from, offset));
        WORDS.set(into, at + Long.BYTES, (long) WORDS.get(from, offset + Long.BYTES));
        WORDS.set(into, at + 2 * Long.BYTES, (long) WORDS.get(from, offset + 2 * Long.BYTES));
        size = at + length;
    }

    /** Adds bytes for the caller to fill in {@link #array}, and tells where they start. */
    public int extend(int length) {
        reserve(length);
        size += length;
        return size - length;
    }

    /** Seven bits a byte, lowest first. A negative value takes ten bytes; see {@link #writeSigned}. */
    public void writeUnsigned(long value) {
        reserve(MAX_VARLONG_BYTES);
        if (Varints.fitsInWord(value)) {
            size += Varints.put(bytes, size, value);
        } else {
            writeByteByByte(value);
        }
    }

    private void writeByteByByte(long value) {
        byte[] into = bytes;
        int at = size;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            into[at++] = (byte) (rest | 0x80);
        }
        into[at++] = (byte) rest;
        size = at;
    }

    public void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    /** The length in bytes and then those, or 0 and a sum that fits 64 bits. */
    public void writeMoney(BigInteger money) {
        if (money.bitLength() < Long.SIZE) {
            writeByte(0);
            writeSigned(money.longValue());
        } else {
            byte[] digits = money.toByteArray();
            writeByte(digits.length);
            write(digits, 0, digits.length);
        }
    }

    public int size() {
        return size;
    }

    /** The buffer itself, valid up to {@link #size} and until the next write. */
    public byte[] array() {
        return bytes;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    private void reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), bytes.length * 2));
        }
    }
}
