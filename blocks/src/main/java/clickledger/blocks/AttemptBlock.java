package clickledger.blocks;

import static clickledger.blocks.MalformedBodyException.require;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Reads one block of up to {@value #MAX_ROWS} attempts where it lies. {@link AttemptPacker} writes it, and
 * docs/internals/click-shard.md has the layout. Numbers cost the same in any order; texts are cheapest in the order of their rows.
 */
public final class AttemptBlock {
    public static final int MAX_ROWS = 256;

    /** The source length of a row that has no source. */
    public static final int NO_SOURCE = -1;

    // The columns of numbers.
    public static final int ADVERTISER_ID = 0;
    public static final int AD_ID = 1;
    public static final int EVENT_TIME_MS = 2;
    public static final int COST_MICROS = 3;

    /** A source's length plus one, or 0 for none. */
    static final int SOURCE_LENGTH = 4;

    static final int COLUMNS = 5;

    /** So many bits fit in a word, wherever in a byte they start. A wider column takes whole words. */
    static final int MAX_PACKED_WIDTH = Long.SIZE - Byte.SIZE;

    /** In place of the length that all the ids have. */
    static final int VARIED = 0;

    /** Added to the last frame's width if the name of a backfill follows it. */
    static final int BACKFILLED = 128;

    static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    private final long[] bases = new long[COLUMNS];
    private final int[] widths = new int[COLUMNS];
    private final int[] columnStarts = new int[COLUMNS];
    private int start = -1;
    private int rows;
    private int idLength;
    private int idBytes;
    private int suffixBytes;
    private int prefixStart;
    private int prefixLength;
    private int idsStart;
    private @Nullable String backfill;
    private int end;

    // How far the ids and the sources have been walked.
    private int idRow;
    private int idAt;
    private int suffixRow;
    private int suffixAt;

    /** It has no rows until it is opened, and ends at {@code offset}. */
    public AttemptBlock(byte[] bytes, int offset) {
        this.bytes = bytes;
        end = offset;
    }

    public void open(int offset) {
        ByteReader header = new ByteReader(bytes, offset, bytes.length);
        start = offset;
        rows = header.readByte() + 1;
        idLength = header.readByte();
        idBytes = idLength == VARIED ? (int) header.readUnsigned() : rows * idLength;
        prefixLength = (int) header.readUnsigned();
        suffixBytes = (int) header.readUnsigned();
        for (int column = 0; column < COLUMNS; column++) {
            bases[column] = header.readUnsigned();
            widths[column] = header.readByte();
        }
        backfill = widths[SOURCE_LENGTH] < BACKFILLED ? null : readBackfill(header);
        int at = header.position();
        for (int column = 0; column < COLUMNS; column++) {
            columnStarts[column] = at;
            at += columnBytes(rows, widths[column]);
        }
        prefixStart = at;
        idsStart = at + prefixLength + suffixBytes;
        end = idsStart + paddedBytes(idBytes);
        idRow = suffixRow = MAX_ROWS;
    }

    /**
     * For a block from outside, which has been opened: once this has returned, no reader can leave it. Tells the bytes of its texts.
     *
     * @throws MalformedBodyException unless every length is what the rows need
     */
    int checkWithin(int limit) {
        require(backfill == null, "a block names a backfill");
        for (int width : widths) {
            require(width <= MAX_PACKED_WIDTH || width == Long.SIZE, "a column has an impossible width");
        }
        require((idBytes | prefixLength | suffixBytes) >= 0, "a length is impossible");
        require((long) prefixStart + prefixLength + suffixBytes + paddedBytes(idBytes) <= limit, "it ends early");
        int sourceBytes = 0;
        int suffixes = 0;
        int idTextBytes = 0;
        int at = idsStart;
        for (int row = 0; row < rows; row++) {
            long length = value(SOURCE_LENGTH, row) - 1;
            if (length != NO_SOURCE) {
                require(
                        length >= prefixLength && length <= ClickRow.MAX_SOURCE_BYTES,
                        "a source has an impossible length");
                sourceBytes += (int) length;
                suffixes += (int) length - prefixLength;
            }
            int packedLength = ClickIds.packedLength(bytes, at);
            require(idLength == VARIED || idLength == packedLength, "an id has another length than its block says");
            idTextBytes += ClickIds.isUuid(bytes, at) ? ClickIds.UUID_LENGTH : packedLength - 1;
            at += packedLength;
        }
        require(suffixes == suffixBytes && at == idsStart + idBytes, "the lengths of a block's texts don't add up");
        require(prefixLength <= sourceBytes, "a block has a prefix and no source");
        return sourceBytes + idTextBytes;
    }

    /** Whether an id has a UUID's length, and is packed as text. */
    boolean mayHaveUuidAsText() {
        for (int row = 0; row < (idLength == VARIED ? rows : 1); row++) {
            if (bytes[idStart(row)] == ClickIds.UUID_LENGTH) {
                return true;
            }
        }
        return false;
    }

    private String readBackfill(ByteReader header) {
        widths[SOURCE_LENGTH] -= BACKFILLED;
        int length = (int) header.readUnsigned();
        header.seek(header.position() + length);
        return new String(bytes, header.position() - length, length, StandardCharsets.UTF_8);
    }

    public @Nullable String backfill() {
        return backfill;
    }

    static int columnBytes(int rows, int width) {
        return (rows * width + Byte.SIZE - 1) >>> 3;
    }

    /** The ids take a word at least, so that all before them can be read a word at a time. */
    static int paddedBytes(int idBytes) {
        return Math.max(idBytes, Long.BYTES);
    }

    public int start() {
        return start;
    }

    public int end() {
        return end;
    }

    public int rows() {
        return rows;
    }

    public long value(int column, int row) {
        int bit = row * widths[column];
        long word = (long) WORDS.get(bytes, columnStarts[column] + (bit >>> 3));
        return bases[column] + (word >>> (bit & 7) & maskOf(column));
    }

    public void readValues(int column, int firstRow, int count, long[] into, int at) {
        byte[] from = bytes;
        int width = widths[column];
        int columnStart = columnStarts[column];
        long base = bases[column];
        long mask = maskOf(column);
        for (int i = at, bit = firstRow * width; i < at + count; i++, bit += width) {
            into[i] = base + ((long) WORDS.get(from, columnStart + (bit >>> 3)) >>> (bit & 7) & mask);
        }
    }

    public int idStart(int row) {
        if (idLength != VARIED) {
            return idsStart + row * idLength;
        }
        if (row < idRow) {
            idRow = 0;
            idAt = idsStart;
        }
        for (; idRow < row; idRow++) {
            idAt += ClickIds.packedLength(bytes, idAt);
        }
        return idAt;
    }

    public void readIdStarts(int firstRow, int count, int[] into, int at) {
        int next = idStart(firstRow);
        int length = idLength;
        for (int i = at; i < at + count; i++) {
            into[i] = next;
            next += length == VARIED ? ClickIds.packedLength(bytes, next) : length;
        }
    }

    private int sourceLength(int row) {
        return (int) value(SOURCE_LENGTH, row) - 1;
    }

    public void readSources(int firstRow, int count, ByteWriter texts, int[] lengths) {
        if (firstRow < suffixRow) {
            suffixRow = 0;
            suffixAt = prefixStart + prefixLength;
        }
        for (; suffixRow < firstRow; suffixRow++) {
            suffixAt += Math.max(0, sourceLength(suffixRow) - prefixLength);
        }
        int room = Long.BYTES + count;
        for (int i = 0; i < count; i++) {
            lengths[i] = sourceLength(firstRow + i);
            room += lengths[i];
        }
        int to = texts.extend(room);
        byte[] into = texts.array();
        int from = suffixAt;
        for (int i = 0; i < count; i++) {
            if (lengths[i] != NO_SOURCE) {
                to = copy(
                        bytes, from, lengths[i] - prefixLength, into, copy(bytes, prefixStart, prefixLength, into, to));
                from += lengths[i] - prefixLength;
            }
        }
        texts.truncate(to);
        suffixRow += count;
        suffixAt = from;
    }

    /** It reads and writes a word at least, and tells where the copy ends. */
    static int copy(byte[] from, int start, int length, byte[] into, int at) {
        if (length <= Long.BYTES) {
            WORDS.set(into, at, (long) WORDS.get(from, start));
        } else {
            System.arraycopy(from, start, into, at, length);
        }
        return at + length;
    }

    /** At least what the rows take with their numbers as variable-length integers, and usually little more. */
    public int plainBytes() {
        int rowBytes = prefixLength;
        for (int column = 0; column < COLUMNS; column++) {
            long most = bases[column] < 0 ? -1 : (bases[column] + maskOf(column)) | maskOf(column);
            rowBytes += (Long.SIZE - Long.numberOfLeadingZeros(most | 1) + 6) / 7;
        }
        return rows * rowBytes + end - prefixStart - prefixLength;
    }

    private long maskOf(int column) {
        return widths[column] == Long.SIZE ? -1 : (1L << widths[column]) - 1;
    }
}
