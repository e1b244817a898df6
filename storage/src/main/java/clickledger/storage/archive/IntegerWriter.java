package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;
import clickledger.core.model.AttemptRows;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Writes a column of 64-bit integers. */
class IntegerWriter extends ParquetColumnWriter {
    private long groupMin = Long.MAX_VALUE;
    private long groupMax = Long.MIN_VALUE;
    private long fileMin = Long.MAX_VALUE;
    private long fileMax = Long.MIN_VALUE;

    IntegerWriter(ParquetColumn column, int pageRows, PageEncoder encoder) {
        super(column, pageRows, encoder);
    }

    void add(long value) {
        numbers[count++] = value;
    }

    void addSeries(long first, int step, int rows) {
        for (int row = 0; row < rows; row++) {
            numbers[count + row] = first + (long) row * step;
        }
        count += rows;
    }

    void addRun(AttemptRows run, AttemptRows.Field field, int rows) {
        run.read(field, numbers, count);
        count += rows;
    }

    void addOrNull(@Nullable Long value) {
        if (value == null) {
            addNull();
        } else {
            add(value);
        }
    }

    /** Of the row groups that have ended. */
    long min() {
        return fileMin;
    }

    long max() {
        return fileMax;
    }

    @Override
    void endPage(int rows) {
        noteRange();
        writePage(rows);
    }

    @Override
    Encoding writeValues(ByteWriter content) {
        writeDeltas(content);
        return column.encoding();
    }

    /** Of the distance between the row group's least and greatest values so far. */
    final int rangeBits() {
        return BitPacking.widthOf(groupMax - groupMin);
    }

    final void noteRange() {
        long min = groupMin;
        long max = groupMax;
        for (int i = 0; i < count; i++) {
            min = Math.min(min, numbers[i]);
            max = Math.max(max, numbers[i]);
        }
        groupMin = min;
        groupMax = max;
    }

    @Override
    void endGroup(Statistics statistics) {
        if (groupMin <= groupMax) {
            statistics.setMin_value(plain(groupMin)).setMax_value(plain(groupMax));
        }
        fileMin = Math.min(fileMin, groupMin);
        fileMax = Math.max(fileMax, groupMax);
        groupMin = Long.MAX_VALUE;
        groupMax = Long.MIN_VALUE;
    }

    private static byte[] plain(long value) {
        return littleEndian(new byte[Long.BYTES]).putLong(value).array();
    }
}
