package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * A cursor over the plain JSON that nearly all senders write: ASCII strings with no escapes, and unsigned integers. It
 * reads eight bytes at a time. At anything else, valid or not, it only {@link #giveUp gives up}, and the full parser
 * takes over. So it must never accept what that parser would refuse or read differently.
 */
final class PlainJson {
    static final int UNKNOWN_NAME = -1;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int MAX_DIGITS = 19;
    private static final int MAX_NAME_BYTES = 128;
    private static final long[] POWERS_OF_TEN = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
    };
    private static final List<byte[]> LITERALS =
            List.of("true".getBytes(US_ASCII), "false".getBytes(US_ASCII), "null".getBytes(US_ASCII));

    private final byte[] bytes;
    private final boolean lineEndsAreBlank;
    private int at;
    private int stringStart;
    private int stringLength;
    private boolean gaveUp;

    /** A field's name with its quotes, at most 16 bytes, as two words and the masks of the bytes that it fills. */
    record Name(int length, long first, long firstMask, long second, long secondMask) {
        static Name of(String name) {
            byte[] quoted = ('"' + name + '"').getBytes(US_ASCII);
            byte[] mask = new byte[2 * Long.BYTES];
            Arrays.fill(mask, 0, quoted.length, (byte) -1);
            byte[] text = Arrays.copyOf(quoted, mask.length);
            return new Name(
                    quoted.length,
                    (long) WORDS.get(text, 0),
                    (long) WORDS.get(mask, 0),
                    (long) WORDS.get(text, Long.BYTES),
                    (long) WORDS.get(mask, Long.BYTES));
        }
    }

    PlainJson(byte[] bytes, int start, boolean lineEndsAreBlank) {
        this.bytes = bytes;
        this.at = start;
        this.lineEndsAreBlank = lineEndsAreBlank;
    }

    /** From now on nothing more can be taken, so every loop over the input ends. */
    void giveUp() {
        gaveUp = true;
        at = bytes.length;
    }

    boolean gaveUp() {
        return gaveUp;
    }

    void require(boolean condition) {
        if (!condition) {
            giveUp();
        }
    }

    boolean atEnd() {
        skipBlanks();
        return at == bytes.length;
    }

    /** Steps over the next character if it is this one. */
    boolean take(char expected) {
        boolean found = (at < bytes.length && bytes[at] == expected) || peek() == expected;
        if (found) {
            at++;
        }
        return found;
    }

    /** Steps over line ends and blank lines, and tells whether there were any. */
    boolean takeLineEnds() {
        boolean found = false;
        while (take('\n') || take('\r')) {
            found = true;
        }
        return found;
    }

    boolean atString() {
        return peek() == '"';
    }

    /** Reads a name and its colon, and returns its index or {@link #UNKNOWN_NAME}. It tries {@code likely} first. */
    int name(Name[] names, int likely) {
        peek();
        long first = wordAt(at);
        long second = wordAt(at + Long.BYTES);
        for (int tried = likely; tried < likely + names.length; tried++) {
            int index = tried < names.length ? tried : tried - names.length;
            Name name = names[index];
            if ((first & name.firstMask()) == name.first() && (second & name.secondMask()) == name.second()) {
                at += name.length();
                require(take(':'));
                return index;
            }
        }
        string();
        require(stringLength <= MAX_NAME_BYTES && take(':'));
        return UNKNOWN_NAME;
    }

    /** Copies a string of at most {@code maxLength} bytes, and returns its length. */
    int string(byte[] into, int maxLength) {
        string();
        require(stringLength <= maxLength);
        int length = Math.min(stringLength, maxLength);
        System.arraycopy(bytes, stringStart, into, 0, length);
        return length;
    }

    /** Copies a string that fits, and returns its length. */
    int string(char[] into) {
        string();
        require(stringLength <= into.length);
        int length = Math.min(stringLength, into.length);
        for (int i = 0; i < length; i++) {
            into[i] = (char) bytes[stringStart + i];
        }
        return length;
    }

    /** A number from 0 to {@link Long#MAX_VALUE}, with or without quotes. */
    long numberOrItsString() {
        if (!take('"')) {
            return number();
        }
        long value = digits();
        closeString();
        return value;
    }

    /** What follows is checked by whoever expects a comma or a brace there. */
    long number() {
        skipBlanks();
        return digits();
    }

    /** Steps over the value of an unknown field, if it is a scalar with no exponent. */
    void skipScalar() {
        int first = peek();
        if (first == '"') {
            string();
        } else if (first <= '9') {
            take('-');
            digits();
            if (at < bytes.length && bytes[at] == '.') {
                int fractionStart = ++at;
                digitRun();
                require(at > fractionStart && at - fractionStart <= MAX_DIGITS);
            }
        } else {
            skipLiteral();
        }
    }

    private void skipLiteral() {
        for (byte[] literal : LITERALS) {
            int end = Math.min(bytes.length, at + literal.length);
            if (Arrays.equals(bytes, at, end, literal, 0, literal.length)) {
                at = end;
                return;
            }
        }
        giveUp();
    }

    private void string() {
        require(take('"'));
        stringStart = at;
        int end = at;
        long stops = stopsIn(wordAt(end));
        while (stops == 0) {
            end += Long.BYTES;
            stops = stopsIn(wordAt(end));
        }
        at = end + Long.numberOfTrailingZeros(stops) / Byte.SIZE;
        stringLength = at - stringStart;
        closeString();
    }

    private void closeString() {
        require(at < bytes.length && bytes[at++] == '"');
    }

    private long digits() {
        int start = at;
        long value = digitRun();
        int count = at - start;
        // Nineteen digits stay below 2^64, so one that is too large shows as negative.
        require(count > 0 && count <= MAX_DIGITS && value >= 0 && (bytes[start] != '0' || count == 1));
        return value;
    }

    private long digitRun() {
        long value = 0;
        int count;
        do {
            long digits = wordAt(at) ^ ('0' * EACH_BYTE);
            count = Long.numberOfTrailingZeros((digits | (digits + (0x80 - 10) * EACH_BYTE)) & HIGH_BITS) / Byte.SIZE;
            if (count > 0) {
                value = value * POWERS_OF_TEN[count] + eightDigits(digits << (Long.SIZE - count * Byte.SIZE));
                at += count;
            }
        } while (count == Long.BYTES);
        return value;
    }

    /** The next character that is not blank, or -1 at the end. */
    private int peek() {
        if (at < bytes.length && bytes[at] > ' ') {
            return bytes[at];
        }
        skipBlanks();
        return at < bytes.length ? bytes[at] : -1;
    }

    private void skipBlanks() {
        for (; at < bytes.length; at++) {
            byte next = bytes[at];
            if (next != ' ' && next != '\t' && !(lineEndsAreBlank && (next == '\n' || next == '\r'))) {
                return;
            }
        }
    }

    /** Past the end, the body reads as zeros, which end any string or number. */
    private long wordAt(int position) {
        if (position <= bytes.length - Long.BYTES) {
            return (long) WORDS.get(bytes, position);
        }
        long word = 0;
        for (int i = bytes.length - 1; i >= position; i--) {
            word = (word << Byte.SIZE) | (bytes[i] & 0xFF);
        }
        return word;
    }

    /**
     * Marks each byte that is a quote, a backslash or not printable ASCII. Carries may mark wrongly, but only after a
     * right mark, and only the first is used.
     */
    private static long stopsIn(long word) {
        long quote = (word ^ ('"' * EACH_BYTE)) - EACH_BYTE;
        long backslash = (word ^ ('\\' * EACH_BYTE)) - EACH_BYTE;
        long control = word - ' ' * EACH_BYTE;
        long deleteOrAbove = word | (word + EACH_BYTE);
        return (quote | backslash | control | deleteOrAbove) & HIGH_BITS;
    }

    /** Joins one digit a byte, the first in the lowest, into pairs, then fours, then all eight. */
    private static long eightDigits(long digits) {
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
        long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
        return (fours * 10_000 + (fours >>> 32)) & 0xFFFFFFFFL;
    }
}
