package clickledger.bench.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.LocalDate;

/** A reusable line of ASCII text, written without a string per value. */
final class TrafficLine {
    private static final long DAY_MS = 86_400_000;
    private static final byte[] HEX = ascii("0123456789abcdef");

    final byte[] bytes = new byte[512];
    int length;

    private long cachedDay = Long.MIN_VALUE;
    private byte[] cachedDate = {};

    static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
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
        int digits = 1;
        for (long limit = 10; digits < 19 && value >= limit; limit *= 10) {
            digits++;
        }
        return digits(value, digits);
    }

    /** The low {@code digits} hexadecimal digits of a value. */
    TrafficLine hex(long value, int digits) {
        for (int shift = 4 * (digits - 1); shift >= 0; shift -= 4) {
            bytes[length++] = HEX[(int) (value >>> shift) & 15];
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

    private TrafficLine digits(long value, int digits) {
        long rest = value;
        for (int i = length + digits - 1; i >= length; i--) {
            bytes[i] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        length += digits;
        return this;
    }
}
