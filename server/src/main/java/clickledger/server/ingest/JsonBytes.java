package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import clickledger.server.http.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * Finds where JSON's values end, eight bytes at a time. Each method takes a position and gives a later one, or {@link #declined}
 * for anything that is rare or wrong. At the body's end and at {@code declined} lies a zero, which no JSON holds. So no step
 * looks out for the end, and a failure passes through all later steps and is tested for once.
 */
final class JsonBytes {
    /** Far below Jackson's limits, so that it alone enforces those. */
    static final int MAX_TEXT_BYTES = 8 << 10;

    private static final int MAX_NUMBER_BYTES = 100;
    private static final int MAX_LONG_DIGITS = 19;
    private static final int MAX_DEPTH = 16;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long TOPS = ONES << 7;
    private static final long SPACES = 1L << ' ' | 1L << '\t';
    private static final long LINE_ENDS = 1L << '\n' | 1L << '\r';
    private static final long[] POWERS_OF_TEN = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
    };

    /** The one position past the body's end. */
    final int declined;

    final boolean inOneLine;

    private final byte[] bytes;
    private final long blanks;
    private long digitsValue;

    /**
     * @param body has its {@link Bytes#SLACK}, which is overwritten
     * @param inOneLine whether a line's end is no blank
     */
    JsonBytes(Bytes body, boolean inOneLine) {
        this.inOneLine = inOneLine;
        bytes = body.array();
        declined = body.length() + 1;
        blanks = inOneLine ? SPACES : SPACES | LINE_ENDS;
        WORDS.set(bytes, body.length(), 0L);
    }

    byte[] array() {
        return bytes;
    }

    int byteAt(int at) {
        return bytes[at] & 0xFF;
    }

    /** Eight bytes, the first of them lowest. */
    long wordAt(int at) {
        return (long) WORDS.get(bytes, at);
    }

    int skipBlanks(int from) {
        int at = from;
        for (int next = byteAt(at); next <= ' ' && (blanks >>> next & 1) != 0; ) {
            next = byteAt(++at);
        }
        return at;
    }

    /** Passes the mark, and the blanks around it. */
    int skip(char mark, int from) {
        int at = skipBlanks(from);
        return byteAt(at) == mark ? skipBlanks(at + 1) : declined;
    }

    /** Stops at a quote, a backslash, or what is not printable ASCII. */
    int skipPlainText(int from) {
        for (int at = from; ; at += Long.BYTES) {
            long word = wordAt(at);
            // A carry or borrow only ever starts at a byte that stops, so the lowest mark is true.
            long stops = ((word - ' ' * ONES)
                            | (word + ONES)
                            | word
                            | ((word ^ '"' * ONES) - ONES)
                            | ((word ^ '\\' * ONES) - ONES))
                    & TOPS;
            if (stops != 0) {
                return at + (Long.numberOfTrailingZeros(stops) >>> 3);
            }
        }
    }

    String plainTextAt(int from) {
        return new String(bytes, from, skipPlainText(from) - from, ISO_8859_1);
    }

    int skipDigits(int from) {
        int at = from;
        int bits;
        do {
            bits = digitBits(wordAt(at) ^ '0' * ONES);
            at += bits >>> 3;
        } while (bits == Long.SIZE);
        return at;
    }

    /** Passes a whole number from 0 to {@link Long#MAX_VALUE} with no leading zero. */
    int skipPlainNumber(int from) {
        long digits = wordAt(from) ^ '0' * ONES;
        int bits = digitBits(digits);
        if (bits == 0 || ((byte) digits == 0 && bits > Byte.SIZE)) {
            return declined;
        }
        long value = valueOf(digits << -bits);
        int at = from + (bits >>> 3);
        // Written out, since a loop costs more than the usual numbers do.
        if (bits == Long.SIZE) {
            digits = wordAt(at) ^ '0' * ONES;
            bits = digitBits(digits);
            value = followedBy(value, digits, bits);
            at += bits >>> 3;
            if (bits == Long.SIZE) {
                digits = wordAt(at) ^ '0' * ONES;
                bits = digitBits(digits);
                value = followedBy(value, digits, bits);
                at = value < 0 || at + (bits >>> 3) - from > MAX_LONG_DIGITS ? declined : at + (bits >>> 3);
            }
        }
        digitsValue = value;
        return at;
    }

    /** Of the plain number that was skipped last. */
    long digitsValue() {
        return digitsValue;
    }

    /** How many of the lowest bits hold digits' values, at a byte each. */
    private static int digitBits(long digits) {
        return Long.numberOfTrailingZeros(((digits + (0x80 - 10) * ONES) | digits) & TOPS) & ~7;
    }

    private static long followedBy(long value, long digits, int bits) {
        return bits == 0 ? value : value * POWERS_OF_TEN[bits >>> 3] + valueOf(digits << -bits);
    }

    /** Takes one digit in each byte. */
    private static long valueOf(long digits) {
        long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF_00FF_00FF_00FFL;
        long fours = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000_FFFF_0000_FFFFL;
        return (fours * (1 + (10_000L << 32))) >>> 32;
    }

    /** Passes a field's name, if it is plain, and its colon. */
    int skipName(int from) {
        int quote = byteAt(from) == '"' ? skipPlainText(from + 1) : declined;
        return byteAt(quote) == '"' && quote - from < MAX_TEXT_BYTES ? skip(':', quote + 1) : declined;
    }

    int skipValue(int from) {
        return skipValue(from, 0);
    }

    private int skipValue(int from, int depth) {
        return switch (byteAt(from)) {
            case '"' -> skipString(from);
            case '{' -> skipMembers(from, '}', depth + 1);
            case '[' -> skipMembers(from, ']', depth + 1);
            case 't' -> skipWord("true", from);
            case 'f' -> skipWord("false", from);
            case 'n' -> skipWord("null", from);
            default -> skipNumber(from);
        };
    }

    private int skipMembers(int from, char closing, int depth) {
        int at = depth > MAX_DEPTH ? declined : skipBlanks(from + 1);
        for (boolean first = true; at != declined && byteAt(at) != closing; first = false) {
            int member = first ? at : skip(',', at);
            at = skipBlanks(skipValue(closing == '}' ? skipName(member) : member, depth));
        }
        return at == declined ? declined : at + 1;
    }

    private int skipString(int from) {
        int at = skipPlainText(from + 1);
        while (at != declined && byteAt(at) != '"') {
            at = skipPlainText(byteAt(at) == '\\' ? skipEscape(at) : skipWideCharacter(at));
        }
        return at != declined && at - from < MAX_TEXT_BYTES ? at + 1 : declined;
    }

    private int skipEscape(int from) {
        if (byteAt(from + 1) != 'u') {
            return "\"\\/bfnrt".indexOf(byteAt(from + 1)) < 0 ? declined : from + 2;
        }
        for (int at = from + 2; at < from + 6; at++) {
            if (!HexFormat.isHexDigit(byteAt(at))) {
                return declined;
            }
        }
        return from + 6;
    }

    /** Well-formed UTF-8 of two to four bytes. */
    private int skipWideCharacter(int from) {
        int lead = byteAt(from);
        int second = byteAt(from + 1);
        boolean sound = switch (lead) {
            case 0xE0 -> second >= 0xA0;
            case 0xED -> second < 0xA0;
            case 0xF0 -> second >= 0x90;
            case 0xF4 -> second < 0x90;
            default -> lead >= 0xC2 && lead < 0xF4;
        };
        int end = from + (lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4);
        for (int at = from + 1; sound && at < end; at++) {
            sound = (byteAt(at) & 0xC0) == 0x80;
        }
        return sound ? end : declined;
    }

    private int skipNumber(int from) {
        int start = byteAt(from) == '-' ? from + 1 : from;
        int at = byteAt(start) == '0' ? start + 1 : skipSomeDigits(start);
        if (byteAt(at) == '.') {
            at = skipSomeDigits(at + 1);
        }
        if (byteAt(at) == 'e' || byteAt(at) == 'E') {
            at = skipSomeDigits(byteAt(at + 1) == '+' || byteAt(at + 1) == '-' ? at + 2 : at + 1);
        }
        return at != declined && at - from < MAX_NUMBER_BYTES ? at : declined;
    }

    private int skipSomeDigits(int from) {
        int end = skipDigits(from);
        return end > from ? end : declined;
    }

    private int skipWord(String word, int from) {
        for (int i = 0; i < word.length(); i++) {
            if (byteAt(from + i) != word.charAt(i)) {
                return declined;
            }
        }
        return from + word.length();
    }
}
