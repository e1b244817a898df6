package clickledger.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.AttemptBlock;
import clickledger.blocks.AttemptPacker;
import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over packed attempts: the form in which they leave the gateway, and lie in the log and in a segment in memory. That is a
 * series of {@link AttemptBlock blocks} of columns. Blocks stand alone, so batches are joined by concatenation.
 *
 * <p>It stands on a <em>run</em> of rows of one block. Hot paths take long runs and read them a column at a time. The methods that give one
 * value give that of the run's first row.
 */
public final class AttemptRows {
    /** The source length of a row that has no source. */
    public static final int NO_SOURCE = AttemptBlock.NO_SOURCE;

    /** An attempt's numbers, in the order of a block's columns. */
    public enum Field {
        ADVERTISER_ID(AttemptBlock.ADVERTISER_ID),
        AD_ID(AttemptBlock.AD_ID),
        EVENT_TIME_MS(AttemptBlock.EVENT_TIME_MS),
        COST_MICROS(AttemptBlock.COST_MICROS);

        final int column;

        Field(int column) {
            this.column = column;
        }
    }

    private final byte[] bytes;
    private final int offset;
    private final int end;
    private final AttemptBlock block;
    private int row;
    private int nextRow;

    public AttemptRows(byte[] rows) {
        this(rows, 0, rows.length);
    }

    public AttemptRows(byte[] rows, int offset, int end) {
        this.offset = offset;
        this.end = end;
        bytes = rows;
        block = new AttemptBlock(rows, offset);
    }

    public static byte[] pack(List<Attempt> attempts) {
        AttemptPacker packer = new AttemptPacker(attempts.size());
        attempts.forEach(attempt -> attempt.addTo(packer));
        return packer.finish();
    }

    public static List<Attempt> unpack(byte[] packed) {
        List<Attempt> attempts = new ArrayList<>();
        for (AttemptRows row = new AttemptRows(packed); row.next(); ) {
            attempts.add(row.toAttempt());
        }
        return attempts;
    }

    /** Another cursor, before the first row. */
    public AttemptRows again() {
        return new AttemptRows(bytes, offset, end);
    }

    /** Moves to the next row, if there is one. */
    public boolean next() {
        return nextRun(1) > 0;
    }

    /** Moves to the next rows, up to the end of their block, and tells how many they are: 0 only at the end. */
    public int nextRun(int maxRows) {
        if (nextRow == block.rows() && block.end() < end) {
            block.open(block.end());
            nextRow = 0;
        }
        row = nextRow;
        nextRow += Math.min(maxRows, block.rows() - row);
        return nextRow - row;
    }

    /** Moves to one row, of the block that has that {@link #blockStart}. */
    public void moveTo(int blockStart, int rowInBlock) {
        if (blockStart != block.start()) {
            block.open(blockStart);
        }
        row = rowInBlock;
        nextRow = row + 1;
    }

    public byte[] array() {
        return bytes;
    }

    /** Where the first block starts. */
    public int offset() {
        return offset;
    }

    /** How many rows there are in all. */
    public int count() {
        int sum = 0;
        for (AttemptRows all = again(); all.nextRun(AttemptBlock.MAX_ROWS) > 0; ) {
            sum += all.block.rows();
        }
        return sum;
    }

    /** Of all the blocks. */
    public int sizeBytes() {
        return end - offset;
    }

    /**
     * At least what all the rows take as {@link VarintRows}, and usually little more. Limits count this, since rows that are alike pack into
     * next to nothing, and still cost memory and time.
     */
    public int plainBytes() {
        int sum = 0;
        for (AttemptRows all = again(); all.nextRun(AttemptBlock.MAX_ROWS) > 0; ) {
            sum += all.block.plainBytes();
        }
        return sum;
    }

    public int blockStart() {
        return block.start();
    }

    public int blockEnd() {
        return block.end();
    }

    /** Where the packed id starts in {@link #array}. */
    public int start() {
        return block.idStart(row);
    }

    public int idLength() {
        return ClickIds.packedLength(bytes, start());
    }

    public long advertiserId() {
        return block.value(Field.ADVERTISER_ID.column, row);
    }

    public long adId() {
        return block.value(Field.AD_ID.column, row);
    }

    public long eventTimeMs() {
        return block.value(Field.EVENT_TIME_MS.column, row);
    }

    public long costMicros() {
        return block.value(Field.COST_MICROS.column, row);
    }

    public @Nullable String source() {
        ByteWriter utf8 = new ByteWriter(0);
        int[] length = new int[1];
        block.readSources(row, 1, utf8, length);
        return length[0] == NO_SOURCE ? null : new String(utf8.array(), 0, length[0], UTF_8);
    }

    /** The name of the backfill that all the run's rows belong to, if any. */
    public @Nullable String backfill() {
        return block.backfill();
    }

    /** Whether any of its rows is backfilled. It doesn't move the cursor. */
    public boolean hasBackfilled() {
        for (AttemptRows run = again(); run.nextRun(Integer.MAX_VALUE) > 0; ) {
            if (run.backfill() != null) {
                return true;
            }
        }
        return false;
    }

    public Attempt toAttempt() {
        return new Attempt(
                ClickIds.unpack(bytes, start()),
                advertiserId(),
                adId(),
                eventTimeMs(),
                costMicros(),
                source(),
                backfill());
    }

    /** Gives that field of each of the run's rows, from {@code at} on. */
    public void read(Field field, long[] into, int at) {
        block.readValues(field.column, row, nextRow - row, into, at);
    }

    /** The same for {@link #start}. */
    public void readStarts(int[] into, int at) {
        block.readIdStarts(row, nextRow - row, into, at);
    }

    /** Appends the run's sources as UTF-8, and gives each one's length or {@link #NO_SOURCE}. */
    public void readSources(ByteWriter texts, int[] lengths) {
        block.readSources(row, nextRow - row, texts, lengths);
    }
}
