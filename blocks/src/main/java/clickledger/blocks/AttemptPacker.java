package clickledger.blocks;

import static clickledger.blocks.AttemptBlock.COLUMNS;
import static clickledger.blocks.AttemptBlock.MAX_PACKED_WIDTH;
import static clickledger.blocks.AttemptBlock.SOURCE_LENGTH;
import static clickledger.blocks.AttemptBlock.WORDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers attempts, and packs them as the blocks of columns that {@link AttemptBlock} reads. It can be used again and again. */
public final class AttemptPacker {
    private final ByteWriter blocks = new ByteWriter(0);

    // The rows that are in no block yet.
    private final ByteWriter ids = new ByteWriter(0);
    private final ByteWriter sources = new ByteWriter(0);
    private final long[] advertiserIds;
    private final long[] adIds;
    private final long[] eventTimesMs;
    private final long[] costsMicros;
    private final long[] sourceLengths;
    private final long[][] columns;
    private int rows;
    private int idLength;
    private @Nullable String backfill;

    private final long[] bases = new long[COLUMNS];
    private final int[] widths = new int[COLUMNS];

    public AttemptPacker() {
        this(AttemptBlock.MAX_ROWS);
    }

    public AttemptPacker(int expectedRows) {
        columns = new long[COLUMNS][Math.max(1, Math.min(expectedRows, AttemptBlock.MAX_ROWS))];
        advertiserIds = columns[AttemptBlock.ADVERTISER_ID];
        adIds = columns[AttemptBlock.AD_ID];
        eventTimesMs = columns[AttemptBlock.EVENT_TIME_MS];
        costsMicros = columns[AttemptBlock.COST_MICROS];
        sourceLengths = columns[SOURCE_LENGTH];
    }

    /**
     * Adds an attempt.
     *
     * @param texts holds the {@link ClickIds packed id} and the source
     * @param sourceLength in bytes, or {@link AttemptBlock#NO_SOURCE}
     */
    public void add(
            byte[] texts,
            int idStart,
            long advertiserId,
            long adId,
            long eventTimeMs,
            long costMicros,
            int sourceStart,
            int sourceLength) {
        int row = rows++;
        int length = ClickIds.packedLength(texts, idStart);
        idLength = row == 0 || length == idLength ? length : AttemptBlock.VARIED;
        ids.writeFew(texts, idStart, length);
        sources.writeFew(texts, sourceStart, Math.max(0, sourceLength));
        advertiserIds[row] = advertiserId;
        adIds[row] = adId;
        eventTimesMs[row] = eventTimeMs;
        costsMicros[row] = costMicros;
        sourceLengths[row] = sourceLength + 1L;
        if (rows == sourceLengths.length) {
            endBlock();
        }
    }

    /** Adds attempts that are packed already. */
    public void addBlocks(byte[] packed) {
        if (rows > 0) {
            endBlock();
        }
        blocks.write(packed, 0, packed.length);
    }

    /** The attempts that follow are rows of the backfill with this name, or of none. */
    public void setBackfill(@Nullable String name) {
        if (rows > 0 && !Objects.equals(backfill, name)) {
            endBlock();
        }
        backfill = name;
    }

    /** Gives the attempts since the last call. */
    public byte[] finish() {
        if (rows > 0) {
            endBlock();
        }
        backfill = null;
        byte[] packed = blocks.toArray();
        blocks.truncate(0);
        return packed;
    }

    private void endBlock() {
        int sourceBytes = sources.extend(Long.BYTES);
        int prefixLength = commonPrefixLength();
        blocks.writeByte(rows - 1);
        blocks.writeByte(idLength);
        if (idLength == AttemptBlock.VARIED) {
            blocks.writeUnsigned(ids.size());
        }
        blocks.writeUnsigned(prefixLength);
        blocks.writeUnsigned(sourceBytes - prefixLength * rowsWithSources());
        for (int column = 0; column < COLUMNS; column++) {
            measure(column);
            blocks.writeUnsigned(bases[column]);
            blocks.writeByte(
                    widths[column] + (column == SOURCE_LENGTH && backfill != null ? AttemptBlock.BACKFILLED : 0));
        }
        if (backfill != null) {
            byte[] name = backfill.getBytes(UTF_8);
            blocks.writeUnsigned(name.length);
            blocks.write(name, 0, name.length);
        }
        for (int column = 0; column < COLUMNS; column++) {
            writeColumn(columns[column], bases[column], widths[column]);
        }
        writeSources(prefixLength);
        blocks.write(ids.array(), 0, ids.size());
        for (int size = ids.size(); size < AttemptBlock.paddedBytes(ids.size()); size++) {
            blocks.writeByte(0);
        }
        ids.truncate(0);
        sources.truncate(0);
        rows = 0;
    }

    private void measure(int column) {
        long[] values = columns[column];
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = 0; row < rows; row++) {
            min = Math.min(min, values[row]);
            max = Math.max(max, values[row]);
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(max - min);
        bases[column] = min;
        widths[column] = width > MAX_PACKED_WIDTH ? Long.SIZE : width;
    }

    private void writeColumn(long[] values, long base, int width) {
        int count = rows;
        int size = AttemptBlock.columnBytes(count, width);
        int start = blocks.extend(size + Long.BYTES);
        byte[] into = blocks.array();
        if (width == Long.SIZE) {
            for (int row = 0; row < count; row++) {
                WORDS.set(into, start + row * Long.BYTES, values[row] - base);
            }
        } else if (width > 0) {
            int bit = 0;
            int row = 0;
            long word = 0;
            for (int pairsEnd = 2 * width <= MAX_PACKED_WIDTH ? count - 1 : 0;
                    row < pairsEnd;
                    row += 2, bit += 2 * width) {
                word = put(word, (values[row] - base) | (values[row + 1] - base) << width, 2 * width, into, start, bit);
            }
            for (; row < count; row++, bit += width) {
                word = put(word, values[row] - base, width, into, start, bit);
            }
        }
        blocks.truncate(start + size);
    }

    /**
     * Stores a whole word each time, because a test for a full one would be mispredicted. It takes and returns the bits of the byte that is begun.
     */
    private static long put(long begun, long value, int width, byte[] into, int start, int bit) {
        long word = begun | value << (bit & 7);
        WORDS.set(into, start + (bit >>> 3), word);
        return word >>> (((bit & 7) + width) & ~7);
    }

    private long rowsWithSources() {
        long[] lengths = sourceLengths;
        long count = 0;
        for (int row = 0; row < rows; row++) {
            count += -lengths[row] >>> (Long.SIZE - 1);
        }
        return count;
    }

    /** Of the rows that have a source. The sources must be followed by a spare word. */
    private int commonPrefixLength() {
        long[] lengths = sourceLengths;
        byte[] texts = sources.array();
        long first = (long) WORDS.get(texts, 0);
        long differences = 0;
        int common = sources.size() - Long.BYTES;
        for (int row = 0, at = 0; row < rows; row++) {
            int length = (int) lengths[row] - 1;
            if (length != AttemptBlock.NO_SOURCE) {
                common = Math.min(common, length);
                differences |= first ^ (long) WORDS.get(texts, at);
                if (common > Long.BYTES && differences == 0) {
                    int mismatch = Arrays.mismatch(texts, 0, common, texts, at, at + common);
                    common = mismatch < 0 ? common : mismatch;
                }
                at += length;
            }
        }
        return differences == 0 ? common : Math.min(common, Long.numberOfTrailingZeros(differences) / Byte.SIZE);
    }

    private void writeSources(int prefixLength) {
        long[] lengths = sourceLengths;
        byte[] texts = sources.array();
        blocks.write(texts, 0, prefixLength);
        int end = blocks.extend(sources.size());
        byte[] into = blocks.array();
        for (int row = 0, at = prefixLength; row < rows; row++) {
            int length = (int) lengths[row] - 1;
            if (length != AttemptBlock.NO_SOURCE) {
                end = AttemptBlock.copy(texts, at, length - prefixLength, into, end);
                at += length;
            }
        }
        blocks.truncate(end);
    }
}
