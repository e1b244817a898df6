package clickledger.storage.archive;

import static clickledger.blocks.ClickIds.UUID_LENGTH;
import static clickledger.storage.archive.BitPacking.WORDS;
import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.blocks.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;

/**
 * A full page of lower-case UUIDs as a zstd frame (RFC 8878), made straight from their bits. To any other reader it is
 * compressed text. Random digits leave zstd nothing but a Huffman code to find, and nearly the same one each time, so
 * this frame has a fixed one:
 *
 * <pre>
 *   e 00000    f 00001    - 0001    0 0010    1 0011   ...   9 1011    a 1100   ...   d 1111
 * </pre>
 *
 * <p>A digit's code is its value plus 2, without the carry, and takes a fifth bit if there is one. A quarter of the ids
 * make a stream, which is read from its end: the first id has the highest bits, behind a set bit that marks their start.
 */
final class UuidPage {
    static final int ROWS = 256;

    private static final int STREAMS = 4;
    private static final int STREAM_IDS = ROWS / STREAMS;

    /** The ids' lengths, as {@link DeltaWriter} has them. */
    private static final String LENGTHS = "800104800248" + "0000000000" + "0000000000";

    static final int CONTENT_BYTES = LENGTHS.length() / 2 + ROWS * UUID_LENGTH;

    /** The magic number, the content's size less 256, and a raw block with the lengths. */
    private static final byte[] HEAD = HexFormat.of().parseHex("28b52ffd" + "601023" + "800000" + LENGTHS);

    /** The code, as zstd itself describes it for text in which e and f are half as frequent as the other characters. */
    private static final byte[] TREE = HexFormat.of().parseHex("0cb075266f485ad85afe307a02");

    // A compressed block follows the head: its header, that of its literals, the tree, the sizes of all streams but the
    // last, the streams, and a zero that says that there are no matches.
    private static final int LITERALS_AT = HEAD.length + 3;
    private static final int TREE_AT = LITERALS_AT + 4;
    private static final int SIZES_AT = TREE_AT + TREE.length;
    private static final int STREAMS_AT = SIZES_AT + (STREAMS - 1) * Short.BYTES;
    private static final int LAST_COMPRESSED_BLOCK = 0b10_1;
    private static final int HUFFMAN_IN_FOUR_STREAMS = 0b10_10;

    /** A shift looks at only so many bits of its distance. */
    private static final int LENGTH_BITS = 6;

    /**
     * The code of each two digits, above its length. {@code Long.compress} needs no table and half the time, but takes
     * hundreds of cycles on some processors.
     */
    private static final int[] PAIRS =
            IntStream.range(0, 256).map(UuidPage::codeOf).toArray();

    /** The code of a hyphen. It also goes before a group's codes as a set bit, which tells how long they are. */
    private static final int ONE = 1;

    private static final long NIBBLES = 0x1111_1111_1111_1111L;
    private static final int NIBBLES_AT_ONCE = 13;
    private static final byte[] CHARACTERS = "ef-0123456789abcd".getBytes(US_ASCII);

    private UuidPage() {}

    /** Replaces the content of {@code frame}. {@code halves} are the high and the low bits of each id. */
    static void write(long[] halves, ByteWriter frame) {
        frame.truncate(0);
        frame.extend(STREAMS_AT + CONTENT_BYTES);
        byte[] bytes = frame.array();
        int end = STREAMS_AT;
        for (int stream = 0; stream < STREAMS; stream++) {
            int start = end;
            end = writeStream(halves, stream * STREAM_IDS, bytes, start);
            if (stream < STREAMS - 1) {
                put(bytes, SIZES_AT + stream * Short.BYTES, Short.BYTES, end - start);
            }
        }
        int literalsBytes = end - TREE_AT;
        bytes[end++] = 0;
        System.arraycopy(HEAD, 0, bytes, 0, HEAD.length);
        put(bytes, HEAD.length, 3, (end - LITERALS_AT) << 3 | LAST_COMPRESSED_BLOCK);
        put(bytes, LITERALS_AT, 4, literalsBytes << 18 | (ROWS * UUID_LENGTH) << 4 | HUFFMAN_IN_FOUR_STREAMS);
        System.arraycopy(TREE, 0, bytes, TREE_AT, TREE.length);
        frame.truncate(end);
    }

    /** Whether {@link #write} made the frame. zstd never begins with so short a raw block. */
    static boolean is(byte[] bytes, int start, int end) {
        return end - start > STREAMS_AT && Arrays.equals(bytes, start, start + HEAD.length, HEAD, 0, HEAD.length);
    }

    /** Decodes one id, and only counts the characters that come before it in its stream. */
    static String idAt(byte[] bytes, int start, int end, int row) {
        int streamEnd = start + STREAMS_AT;
        for (int stream = 0; stream <= row / STREAM_IDS; stream++) {
            int size = (int) (long) WORDS.get(bytes, start + SIZES_AT + stream * Short.BYTES) & 0xFFFF;
            streamEnd = stream == STREAMS - 1 ? end - 1 : streamEnd + size;
        }
        int top = (streamEnd - 1) * Byte.SIZE + BitPacking.widthOf(bytes[streamEnd - 1] & 0xFF) - 1;
        for (int left = row % STREAM_IDS * UUID_LENGTH; left > 0; ) {
            long bits = bitsBelow(bytes, top);
            long longCodes = ~(bits | bits >>> 1 | bits >>> 2 | bits >>> 3) & NIBBLES;
            int shortCodes = Math.min(Long.numberOfLeadingZeros(longCodes) >>> 2, Math.min(left, NIBBLES_AT_ONCE) - 1);
            // The last character of the step is of either length.
            top -= 4 * shortCodes + 4 + (int) (longCodes << (4 * shortCodes + 3) >>> 63);
            left -= shortCodes + 1;
        }
        byte[] id = new byte[UUID_LENGTH];
        for (int i = 0; i < UUID_LENGTH; i++) {
            int code = (int) (bitsBelow(bytes, top) >>> (Long.SIZE - 5));
            id[i] = CHARACTERS[code < 2 ? code : 1 + (code >>> 1)];
            top -= code < 2 ? 5 : 4;
        }
        return new String(id, US_ASCII);
    }

    /** At least 57 bits, at the top of the word. */
    private static long bitsBelow(byte[] bytes, int top) {
        return (long) WORDS.get(bytes, ((top + 7) >>> 3) - Long.BYTES) << (-top & 7);
    }

    private static int writeStream(long[] halves, int firstId, byte[] into, int start) {
        Stream stream = new Stream(into, start);
        for (int id = firstId + STREAM_IDS - 1; id >= firstId; id--) {
            long high = halves[2 * id];
            long low = halves[2 * id + 1];
            stream.add(fourDigits(fourDigits(ONE, low >>> 16), low));
            stream.add(twoGroups(low >>> 32));
            stream.add(twoGroups(high));
            stream.add(fourDigits(fourDigits(ONE, high >>> 48), high >>> 32));
        }
        return stream.finish();
    }

    /** The eight lowest digits, as "-dddd-dddd". */
    private static long twoGroups(long digits) {
        return fourDigits(fourDigits(ONE << 4 | ONE, digits >>> 16) << 4 | ONE, digits);
    }

    /** Appends the codes of the four lowest digits. */
    private static long fourDigits(long codes, long digits) {
        int first = PAIRS[(int) (digits >>> 8) & 0xFF];
        int second = PAIRS[(int) digits & 0xFF];
        return (codes << first | first >>> LENGTH_BITS) << second | second >>> LENGTH_BITS;
    }

    private static int codeOf(int pair) {
        int code = 0;
        int length = 0;
        for (int shift = 0; shift < Byte.SIZE; shift += 4) {
            int sum = (pair >>> shift & 0xF) + 2;
            code |= (sum & 0xF) << length;
            length += 4 + (sum >>> 4);
        }
        return code << LENGTH_BITS | length;
    }

    private static void put(byte[] bytes, int at, int length, int value) {
        for (int i = 0; i < length; i++) {
            bytes[at + i] = (byte) (value >>> (i * Byte.SIZE));
        }
    }

    /** Takes characters from the last to the first. */
    private static final class Stream {
        private final byte[] into;
        private int at;
        private long word;
        private int bits;

        Stream(byte[] into, int at) {
            this.into = into;
            this.at = at;
        }

        /** Takes codes behind a set bit. */
        void add(long marked) {
            int length = BitPacking.widthOf(marked) - 1;
            word |= (marked ^ 1L << length) << bits;
            bits += length;
            WORDS.set(into, at, word);
            at += bits >>> 3;
            word >>>= bits & ~7;
            bits &= 7;
        }

        /** Tells where the stream ends. */
        int finish() {
            into[at] = (byte) (word | 1L << bits);
            return at + 1;
        }
    }
}
