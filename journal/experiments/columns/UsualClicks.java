import clickledger.core.model.Partitions;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The floor of reading a click in Java: one straight pass over one constant layout, into a warm array. Its argument is 0 to read the values, 1 to add
 * the routing key, and 2 to add the digest. It prints the median and the least ns a click.
 */
final class UsualClicks {

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long TOPS = ONES << 7;
    private static final long ZEROS = '0' * ONES;
    private static final long[] TENS = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000};

    /** No read goes further from a line's start. */
    private static final int REACH = 216;

    private UsualClicks() {}

    /** Gives the start of the first line that it has not taken. */
    static int scan(byte[] body, int from, int end, long[] out, int mode) {
        int at = from, o = 0;
        while (at < end && at + REACH <= body.length) {
            long bad = ((word(body, at + 0) ^ 0x5F6B63696C63227BL) | (word(body, at + 5) ^ 0x223A2264695F6B63L));
            int id = at + 13;
            long first = word(body, id);
            long a = word(body, id + 8);
            long b = word(body, id + 10);
            long c = word(body, id + 18);
            long d = word(body, id + 20);
            long fourth = word(body, id + 28);
            bad |= ((a ^ 0x2D00_0000_002DL) | (c ^ 0x2D00_0000_002DL)) & 0xFF00_0000_00FFL;
            long second = (a >>> 8 & 0xFFFF_FFFFL) | (b & 0xFFFF_FFFF_0000_0000L);
            long third = (c >>> 8 & 0xFFFF_FFFFL) | (d & 0xFFFF_FFFF_0000_0000L);
            long n1 = nibbles(first);
            long n2 = nibbles(second);
            long n3 = nibbles(third);
            long n4 = nibbles(fourth);
            bad |= (text(n1) ^ first) | (text(n2) ^ second) | (text(n3) ^ third) | (text(n4) ^ fourth);
            long high = bytes(n1) | bytes(n2) << 32;
            long low = bytes(n3) | bytes(n4) << 32;
            int p = id + 36;
            long digits;
            int count;
            // ","advertiser_id":
            bad |= ((word(body, p + 0) ^ 0x7265766461222C22L)
                    | (word(body, p + 8) ^ 0x64695F7265736974L)
                    | (word(body, p + 10) ^ 0x3A2264695F726573L));
            p += 18;
            digits = word(body, p) ^ ZEROS;
            count = countOf(digits);
            bad |= ((digits & 0xFF) - 1 | count - 1) >>> 63;
            long advertiser = valueOf(digits << (64 - 8 * count));
            p += count;
            if (count == 8) {
                digits = word(body, p) ^ ZEROS;
                count = countOf(digits);
                advertiser = advertiser * TENS[count] + valueOf(digits << (32 - 4 * count) << (32 - 4 * count));
                p += count;
            }
            // ,"ad_id":
            bad |= ((word(body, p + 0) ^ 0x2264695F6461222CL) | (word(body, p + 1) ^ 0x3A2264695F646122L));
            p += 9;
            digits = word(body, p) ^ ZEROS;
            count = countOf(digits);
            bad |= ((digits & 0xFF) - 1 | count - 1) >>> 63;
            long ad = valueOf(digits << (64 - 8 * count));
            p += count;
            if (count == 8) {
                digits = word(body, p) ^ ZEROS;
                count = countOf(digits);
                ad = ad * TENS[count] + valueOf(digits << (32 - 4 * count) << (32 - 4 * count));
                p += count;
            }
            // ,"event_time":
            bad |= ((word(body, p + 0) ^ 0x5F746E657665222CL) | (word(body, p + 6) ^ 0x3A22656D69745F74L));
            p += 14;
            digits = word(body, p) ^ ZEROS;
            count = countOf(digits);
            bad |= ((digits & 0xFF) - 1 | count - 1) >>> 63;
            long time = valueOf(digits << (64 - 8 * count));
            p += count;
            if (count == 8) {
                digits = word(body, p) ^ ZEROS;
                count = countOf(digits);
                time = time * TENS[count] + valueOf(digits << (32 - 4 * count) << (32 - 4 * count));
                p += count;
            }
            // ,"cost_micros":
            bad |= ((word(body, p + 0) ^ 0x6D5F74736F63222CL) | (word(body, p + 7) ^ 0x3A22736F7263696DL));
            p += 15;
            digits = word(body, p) ^ ZEROS;
            count = countOf(digits);
            bad |= ((digits & 0xFF) - 1 | count - 1) >>> 63;
            long cost = valueOf(digits << (64 - 8 * count));
            p += count;
            if (count == 8) {
                digits = word(body, p) ^ ZEROS;
                count = countOf(digits);
                cost = cost * TENS[count] + valueOf(digits << (32 - 4 * count) << (32 - 4 * count));
                p += count;
            }
            bad |= ((word(body, p + 0) ^ 0x656372756F73222CL) | (word(body, p + 3) ^ 0x223A22656372756FL));
            int source = p + 11;
            int length = plainBytes(word(body, source));
            if (length == 8) {
                length += plainBytes(word(body, source + 8));
            }
            p = source + length;
            bad |= (word(body, p) & 0xFF_FFFF) ^ 0x0A7D22;
            p += 3;
            if (bad != 0
                    || p > end
                    || time < 100_000_000_000L
                    || time > 253_402_300_799_999L
                    || cost > 1_000_000_000_000L) {
                break;
            }
            out[o] = advertiser;
            out[o + 1] = ad;
            out[o + 2] = time;
            out[o + 3] = cost;
            out[o + 4] = high;
            out[o + 5] = low;
            out[o + 6] = word(body, source);
            if (mode > 0) out[o + 7] = Partitions.keyOfClickId(body, id, 36);
            if (mode > 1)
                out[o + 7] += clickledger.core.clicks.archive.EntryDigest.ofId(body, id, 36)
                        + clickledger.core.clicks.archive.EntryDigest.ofNumbers(advertiser, ad, time, cost)
                        + clickledger.core.clicks.archive.EntryDigest.ofSource(body, source, length);
            o += 8;
            at = p;
        }
        return at;
    }

    private static long word(byte[] body, int at) {
        return (long) WORDS.get(body, at);
    }

    private static long nibbles(long characters) {
        return ((characters & 0xF * ONES) + 9 * (characters >>> 6 & ONES)) & 0xF * ONES;
    }

    private static long text(long digits) {
        return digits + ZEROS + ('a' - '0' - 10) * ((digits + 6 * ONES) >>> 4 & ONES);
    }

    private static long bytes(long nibbles) {
        long pairs = (nibbles << 4 | nibbles >>> 8) & 0x00FF_00FF_00FF_00FFL;
        long fours = (pairs | pairs >>> 8) & 0x0000_FFFF_0000_FFFFL;
        return (fours | fours >>> 16) & 0xFFFF_FFFFL;
    }

    private static int countOf(long digits) {
        return Long.numberOfTrailingZeros(((digits + (0x80 - 10) * ONES) | digits) & TOPS) >>> 3;
    }

    private static long valueOf(long digits) {
        long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF_00FF_00FF_00FFL;
        long fours = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000_FFFF_0000_FFFFL;
        return (fours * (1 + (10_000L << 32))) >>> 32;
    }

    private static int plainBytes(long word) {
        long stops = ((word - ' ' * ONES)
                        | (word + ONES)
                        | word
                        | ((word ^ '"' * ONES) - ONES)
                        | ((word ^ '\\' * ONES) - ONES))
                & TOPS;
        return Long.numberOfTrailingZeros(stops) >>> 3;
    }

    public static void main(String[] a) {
        int mode = Integer.parseInt(a[0]);
        var r = new java.util.Random(1);
        byte[][] b = new byte[60][];
        for (int i = 0; i < 60; i++) {
            var s = new StringBuilder();
            for (int k = 0; k < 100; k++) {
                long ad = r.nextInt(10) < 4 ? 3000001 : (long) Math.pow(3e6, r.nextDouble());
                s.append("{\"click_id\":\"" + java.util.UUID.randomUUID() + "\",\"advertiser_id\":" + (1 + ad % 400000)
                        + ",\"ad_id\":" + ad + ",\"event_time\":" + (1799107200000L + r.nextInt(2000))
                        + ",\"cost_micros\":" + r.nextInt(10000, 2000000) + ",\"source\":\"pub-" + r.nextInt(1000)
                        + "\"}\n");
            }
            b[i] = (s + " ".repeat(300)).getBytes();
        }
        long[] out = new long[800];
        double[] ns = new double[500];
        for (int q = 0; q < 500; q++) {
            long t = System.nanoTime();
            for (int p = 0; p < 10; p++)
                for (byte[] x : b) if (scan(x, 0, x.length - 300, out, mode) != x.length - 300) throw new Error();
            ns[q] = (System.nanoTime() - t) / 60000.0;
        }
        java.util.Arrays.sort(ns);
        System.out.println(mode + " " + ns[250] + " " + ns[0]);
    }
}
