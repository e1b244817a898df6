package clickledger.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Makes a {@link ColumnPage}. It takes the values of one row after another. */
public final class ColumnWriter {
    private final ByteWriter[] columns;
    private final long[] lastNumbers;
    private final @Nullable String[] lastTexts;
    private int column;
    private int rows;

    public ColumnWriter(int width) {
        columns = new ByteWriter[width];
        Arrays.setAll(columns, at -> new ByteWriter(1024));
        lastNumbers = new long[width];
        lastTexts = new String[width];
    }

    public ColumnWriter number(long value) {
        columns[column].writeSigned(value - lastNumbers[column]);
        lastNumbers[column] = value;
        return advance();
    }

    public ColumnWriter money(BigInteger value) {
        columns[column].writeMoney(value);
        return advance();
    }

    public ColumnWriter text(@Nullable String value) {
        if (value != null && value.equals(lastTexts[column])) {
            columns[column].writeUnsigned(ColumnPage.SAME_TEXT);
        } else {
            writeText(value, columns[column]);
            lastTexts[column] = value;
        }
        return advance();
    }

    public int rows() {
        return rows;
    }

    public byte[] finish(@Nullable String nextCursor) {
        return finish(nextCursor, null);
    }

    /** For a feed, which tells its watermark once it has caught up. */
    public byte[] finish(@Nullable String nextCursor, @Nullable Long watermarkMs) {
        if (column != 0) {
            throw new IllegalStateException("the last row has " + column + " of " + columns.length + " values");
        }
        ByteWriter page =
                new ByteWriter(Arrays.stream(columns).mapToInt(ByteWriter::size).sum() + (8 << 10));
        writeText(nextCursor, page);
        writeText(watermarkMs == null ? null : watermarkMs.toString(), page);
        page.writeUnsigned(rows);
        page.writeUnsigned(columns.length);
        for (ByteWriter values : columns) {
            page.writeUnsigned(values.size());
            page.write(values.array(), 0, values.size());
        }
        page.write(ColumnPage.checksum(page.array(), page.size()), 0, Integer.BYTES);
        return page.toArray();
    }

    private ColumnWriter advance() {
        if (++column == columns.length) {
            column = 0;
            rows++;
        }
        return this;
    }

    private static void writeText(@Nullable String value, ByteWriter into) {
        if (value == null) {
            into.writeUnsigned(ColumnPage.NO_TEXT);
        } else {
            byte[] utf8 = value.getBytes(UTF_8);
            into.writeUnsigned(ColumnPage.EMPTY_TEXT + (long) utf8.length);
            into.write(utf8, 0, utf8.length);
        }
    }
}
