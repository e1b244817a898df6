package clickledger.server.http;

import java.util.Arrays;

/** The start of an array, whose rest may hold anything. */
public record Bytes(byte[] array, int length) {
    public static Bytes of(byte[] whole) {
        return new Bytes(whole, whole.length);
    }

    public byte[] copy() {
        return Arrays.copyOf(array, length);
    }
}
