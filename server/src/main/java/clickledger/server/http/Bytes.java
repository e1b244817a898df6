package clickledger.server.http;

import java.util.Arrays;

/** The start of an array, whose rest may hold anything. */
public record Bytes(byte[] array, int length) {
    /** The room behind a body that lets a parser read whole words up to its end, and mark that end. */
    public static final int SLACK = 32;

    public static Bytes of(byte[] whole) {
        return new Bytes(whole, whole.length);
    }

    /** It is a copy only if the array has no {@link #SLACK}. */
    public Bytes withSlack() {
        return array.length - length >= SLACK ? this : new Bytes(Arrays.copyOf(array, length + SLACK), length);
    }

    public byte[] copy() {
        return Arrays.copyOf(array, length);
    }
}
