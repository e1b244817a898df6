package clickledger.bench.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.stream.IntStream;

/** A reusable line of ASCII text, written without a string per value. */
final class TrafficLine {
    private static final long DAY_MS = 86_400_000;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    // The text of each number of four decimal digits, and of two hexadecimal ones.
    private static final int[] DECIMAL = IntStream.range(0, 10_000)
            .map(n -> 0x3030_3030 | (n / 1000) << 24 | (n / 100 % 10) << 16 | (n / 10 % 10) << 8 | (n % 10))
            .toArray();
    private static final int[] HEX = IntStream.range(0, 256)
            .map(n -> Character.forDigit(n / 16, 16) << 8 | Character.forDigit(n % 16, 16))
            .toArray();

    final byte[] bytes = new byte[512];
    int length;

    private long cachedDay = Long.MIN_VALUE;
    private byte[] cachedDate = {};

    static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }

    String between(int start, int end) {
        return new String(bytes, start, end - start, US_ASCII);
    }

    TrafficLine text(byte[] text) {
        System.arraycopy(text, 0, bytes, length, text.length);
        length += text.length;
        return this;
    }

    TrafficLine text(char character) {
        bytes[length++] = (byte) character;
        return this;
    }

    /** A number that is not negative. */
    TrafficLine number(long value) {
        if (value < 10_000) {
            int small = (int) value;
            return digits(small, 1 + ((9 - small) >>> 31) + ((99 - small) >>> 31) + ((999 - small) >>> 31));
        }
        return number(value / 10_000).digits(value % 10_000, 4);
    }

    /** The low {@code digits} hexadecimal digits of a value. */
    TrafficLine hex(long value, int digits) {
        for (int left = digits; left > 0; ) {
            int count = (left - 1) % 4 + 1;
            left -= count;
            int bits = (int) (value >>> (4 * left));
            lastOf(HEX[(bits >> 8) & 255] << 16 | HEX[bits & 255], count);
        }
        return this;
    }

    TrafficLine rfc3339(long epochMs) {
        long day = Math.floorDiv(epochMs, DAY_MS);
        if (day != cachedDay) {
            cachedDay = day;
            cachedDate = ascii(LocalDate.ofEpochDay(day) + "T");
        }
        long ms = epochMs - day * DAY_MS;
        text(cachedDate).digits(ms / 3_600_000, 2).text(':').digits(ms / 60_000 % 60, 2);
        return text(':')
                .digits(ms / 1000 % 60, 2)
                .text('.')
                .digits(ms % 1000, 3)
                .text('Z');
    }

    /** Up to four. */
    private TrafficLine digits(long value, int digits) {
        return lastOf(DECIMAL[(int) value], digits);
    }

    private TrafficLine lastOf(int fourCharacters, int count) {
        WORDS.set(bytes, length, fourCharacters << (8 * (4 - count)));
        length += count;
        return this;
    }
}
