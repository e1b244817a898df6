package clickledger.core.clicks.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The digests of one segment's rows, which tie its files to the log. Each is a wrapping sum over all values, weighted by
 * their rows' positions, so it adds up in any order and from any encoding. It guards against bugs and flipped bits, not
 * against an adversary. docs/internals/archive.md specifies it, and it never changes.
 */
public record RowsDigest(long attempts, long verdicts) {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The digest of one value that is not null. The column, and a text, are given by their codes. */
    public static long ofValue(long column, long value) {
        long mixed = (value + column) * MULTIPLIER;
        return (mixed ^ mixed >>> 32) * MULTIPLIER;
    }

    /** Odd, so that no wrong value is multiplied away. */
    public static long weight(long position) {
        return 2 * position + 1;
    }

    public static long code(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return code(utf8, 0, utf8.length);
    }

    public static long code(byte[] utf8, int offset, int length) {
        long code = length;
        int end = offset + length;
        int at = offset;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            code = ofValue(code, (long) WORDS.get(utf8, at));
        }
        return at == end ? code : ofValue(code, lastWord(utf8, at, end));
    }

    /** The one to seven bytes that are left, filled up with zeros. */
    private static long lastWord(byte[] bytes, int at, int end) {
        if (end >= Long.BYTES) {
            return (long) WORDS.get(bytes, end - Long.BYTES) >>> (Long.SIZE - Byte.SIZE * (end - at));
        }
        return (long) WORDS.get(Arrays.copyOf(Arrays.copyOfRange(bytes, at, end), Long.BYTES), 0);
    }
}
