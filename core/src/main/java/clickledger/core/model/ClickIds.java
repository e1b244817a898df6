package clickledger.core.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.core.io.ByteWriter;
import java.util.Arrays;

/**
 * The packed form of a click id. A lower-case UUID is a zero and its 16 bytes; any other id is its length and its
 * text. Two ids are equal exactly when their packed forms are.
 */
public final class ClickIds {
    public static final int MAX_LENGTH = 128;

    private static final int UUID_LENGTH = 36;
    private static final int UUID_BYTES = 16;
    private static final int[] UUID_PAIRS = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};
    private static final byte[] DIGITS = "0123456789abcdef".getBytes(US_ASCII);
    private static final byte[] DIGIT_VALUES = new byte[256];

    static {
        Arrays.fill(DIGIT_VALUES, (byte) -1);
        for (byte value = 0; value < DIGITS.length; value++) {
            DIGIT_VALUES[DIGITS[value]] = value;
        }
    }

    private ClickIds() {}

    /** Appends the packed form of a well-formed id. */
    public static void pack(byte[] text, int offset, int length, ByteWriter into) {
        int start = into.size();
        into.writeByte(length);
        into.write(text, offset, length);
        if (length != UUID_LENGTH
                || text[offset + 8] != '-'
                || text[offset + 13] != '-'
                || text[offset + 18] != '-'
                || text[offset + 23] != '-') {
            return;
        }
        byte[] packed = into.array();
        int all = 0;
        for (int i = 0; i < UUID_BYTES; i++) {
            int at = offset + UUID_PAIRS[i];
            int value = DIGIT_VALUES[text[at] & 0xFF] << 4 | DIGIT_VALUES[text[at + 1] & 0xFF];
            packed[start + 1 + i] = (byte) value;
            all |= value;
        }
        if (all < 0) {
            System.arraycopy(text, offset, packed, start + 1, UUID_BYTES);
        } else {
            packed[start] = 0;
            into.truncate(start + 1 + UUID_BYTES);
        }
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

    /** Writes the id's text at {@code intoOffset} and returns its length. */
    public static int unpack(byte[] packed, int offset, byte[] into, int intoOffset) {
        int tag = packed[offset] & 0xFF;
        if (tag != 0) {
            System.arraycopy(packed, offset + 1, into, intoOffset, tag);
            return tag;
        }
        into[intoOffset + 8] = into[intoOffset + 13] = into[intoOffset + 18] = into[intoOffset + 23] = '-';
        for (int i = 0; i < UUID_BYTES; i++) {
            int value = packed[offset + 1 + i];
            into[intoOffset + UUID_PAIRS[i]] = DIGITS[value >> 4 & 0xF];
            into[intoOffset + UUID_PAIRS[i] + 1] = DIGITS[value & 0xF];
        }
        return UUID_LENGTH;
    }

    public static String unpack(byte[] packed, int offset) {
        byte[] text = new byte[MAX_LENGTH];
        return new String(text, 0, unpack(packed, offset, text, 0), US_ASCII);
    }
}
