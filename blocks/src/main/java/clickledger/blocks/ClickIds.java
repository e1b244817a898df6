package clickledger.blocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The packed form of a click id. A lower-case UUID is a zero and its 16 bytes; any other id is its length and its
 * text. Two ids are equal exactly when their packed forms are.
 */
public final class ClickIds {
    public static final int MAX_LENGTH = 128;
    public static final int UUID_LENGTH = 36;

    private static final int PARTITION_BITS = 9;
    private static final int UUID_BYTES = 16;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private ClickIds() {}

    /** Appends the packed form of a well-formed id. */
    public static void pack(byte[] text, int offset, int length, ByteWriter into) {
        if (length != UUID_LENGTH || !packUuid(text, offset, into)) {
            into.writeByte(length);
            into.write(text, offset, length);
        }
    }

    private static boolean packUuid(byte[] text, int at, ByteWriter into) {
        if (text[at + 8] != '-' || text[at + 13] != '-' || text[at + 18] != '-' || text[at + 23] != '-') {
            return false;
        }
        long first = hexValue((long) LONGS.get(text, at));
        long second = hexValue(twoGroups(text, at + 9));
        long third = hexValue(twoGroups(text, at + 19));
        long fourth = hexValue((long) LONGS.get(text, at + 28));
        if ((first | second | third | fourth) < 0) {
            return false;
        }
        int start = into.extend(1 + UUID_BYTES);
        byte[] packed = into.array();
        packed[start] = 0;
        LONGS.set(packed, start + 1, first << 32 | second);
        LONGS.set(packed, start + 1 + Long.BYTES, third << 32 | fourth);
        return true;
    }

    /** The four characters on each side of a hyphen. */
    private static long twoGroups(byte[] text, int at) {
        return (long) (int) INTS.get(text, at) << 32 | Integer.toUnsignedLong((int) INTS.get(text, at + 5));
    }

    /** The value of eight lower-case hexadecimal digits, or -1: they must be what their values are written as. */
    private static long hexValue(long characters) {
        long digits = ((characters & 0xF * EACH_BYTE) + 9 * (characters >>> 6 & EACH_BYTE)) & 0xF * EACH_BYTE;
        if (charactersOf(digits) != characters) {
            return -1;
        }
        long bytes = (digits | digits >>> 4) & 0x00FF_00FF_00FF_00FFL;
        long shorts = (bytes | bytes >>> 8) & 0x0000_FFFF_0000_FFFFL;
        return (shorts | shorts >>> 16) & 0xFFFF_FFFFL;
    }

    private static void putTwoGroups(byte[] text, int at, long characters) {
        INTS.set(text, at, (int) (characters >>> 32));
        INTS.set(text, at + 5, (int) characters);
    }

    /** The eight characters of a 32-bit value, the first in the highest byte. */
    public static long hexDigits(long value) {
        long shorts = (value | value << 16) & 0x0000_FFFF_0000_FFFFL;
        long bytes = (shorts | shorts << 8) & 0x00FF_00FF_00FF_00FFL;
        return charactersOf((bytes | bytes << 4) & 0xF * EACH_BYTE);
    }

    /** Takes one digit in each byte. */
    private static long charactersOf(long digits) {
        long letters = (digits + 6 * EACH_BYTE) >>> 4 & EACH_BYTE;
        return digits + '0' * EACH_BYTE + ('a' - '0' - 10) * letters;
    }

    public static byte[] pack(String clickId) {
        ByteWriter packed = new ByteWriter(1 + clickId.length());
        pack(clickId.getBytes(US_ASCII), 0, clickId.length(), packed);
        return packed.toArray();
    }

    /** The size of the packed id at {@code offset}, its first byte included. */
    public static int packedLength(byte[] packed, int offset) {
        int tag = packed[offset] & 0xFF;
        return 1 + (tag == 0 ? UUID_BYTES : tag);
    }

    public static int likelyPackedLength(int textLength) {
        return 1 + (textLength == UUID_LENGTH ? UUID_BYTES : textLength);
    }

    /** Writes the id's text at {@code intoOffset} and returns its length. */
    public static int unpack(byte[] packed, int offset, byte[] into, int intoOffset) {
        int tag = packed[offset] & 0xFF;
        if (tag != 0) {
            System.arraycopy(packed, offset + 1, into, intoOffset, tag);
            return tag;
        }
        return unpackUuid(uuidHigh(packed, offset), uuidLow(packed, offset), into, intoOffset);
    }

    /** The 32 bits by which an id is routed: its text's CRC-32C modulo 512, and then the CRC's other bits. It never changes. */
    public static long key(byte[] text, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(text, offset, length);
        return Integer.toUnsignedLong(Integer.rotateRight((int) crc.getValue(), PARTITION_BITS));
    }

    public static boolean isUuid(byte[] packed, int offset) {
        return packed[offset] == 0;
    }

    /** The first 16 digits of a packed UUID. */
    public static long uuidHigh(byte[] packed, int offset) {
        return (long) LONGS.get(packed, offset + 1);
    }

    public static long uuidLow(byte[] packed, int offset) {
        return (long) LONGS.get(packed, offset + 1 + Long.BYTES);
    }

    /** Writes the UUID's text at {@code intoOffset} and returns its length. */
    public static int unpackUuid(long high, long low, byte[] into, int intoOffset) {
        LONGS.set(into, intoOffset, hexDigits(high >>> 32));
        putTwoGroups(into, intoOffset + 9, hexDigits(high & 0xFFFF_FFFFL));
        putTwoGroups(into, intoOffset + 19, hexDigits(low >>> 32));
        LONGS.set(into, intoOffset + 28, hexDigits(low & 0xFFFF_FFFFL));
        into[intoOffset + 8] = into[intoOffset + 13] = into[intoOffset + 18] = into[intoOffset + 23] = '-';
        return UUID_LENGTH;
    }

    public static String unpack(byte[] packed, int offset) {
        byte[] text = new byte[MAX_LENGTH];
        return new String(text, 0, unpack(packed, offset, text, 0), US_ASCII);
    }
}
