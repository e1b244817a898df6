package clickledger.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A page of a long list as the command and the Java client fetch it, which docs/internals/columns.md specifies. Each read gives a column's next
 * value, and the reader knows from the route what each column holds.
 */
public final class ColumnPage {
    public static final String CONTENT_TYPE = "application/vnd.clickledger.columns";

    static final int NO_TEXT = 0;
    static final int SAME_TEXT = 1;
    static final int EMPTY_TEXT = 2;

    private final @Nullable String nextCursor;
    private final @Nullable String watermarkMs;
    private final int rows;
    private final ByteReader[] columns;
    private final long[] lastNumbers;
    private final @Nullable String[] lastTexts;

    public ColumnPage(byte[] page) {
        int end = page.length - Integer.BYTES;
        if (end < 0 || !Arrays.equals(checksum(page, end), Arrays.copyOfRange(page, end, page.length))) {
            throw new IllegalArgumentException("a page from the cluster is damaged or cut short");
        }
        ByteReader head = new ByteReader(page);
        nextCursor = readText(head, null);
        watermarkMs = readText(head, null);
        rows = (int) head.readUnsigned();
        columns = new ByteReader[(int) head.readUnsigned()];
        for (int column = 0; column < columns.length; column++) {
            int length = (int) head.readUnsigned();
            columns[column] = new ByteReader(page, head.position(), head.position() + length);
            head.seek(head.position() + length);
        }
        lastNumbers = new long[columns.length];
        lastTexts = new String[columns.length];
    }

    public int rows() {
        return rows;
    }

    public @Nullable String nextCursor() {
        return nextCursor;
    }

    /** Null unless this is a feed's page with which it has caught up. */
    public @Nullable Long watermarkMs() {
        return watermarkMs == null ? null : Long.valueOf(watermarkMs);
    }

    public long number(int column) {
        lastNumbers[column] += columns[column].readSigned();
        return lastNumbers[column];
    }

    public BigInteger money(int column) {
        return columns[column].readMoney();
    }

    public String text(int column) {
        return Objects.requireNonNull(optionalText(column));
    }

    public @Nullable String optionalText(int column) {
        lastTexts[column] = readText(columns[column], lastTexts[column]);
        return lastTexts[column];
    }

    static byte[] checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
    }

    private static @Nullable String readText(ByteReader from, @Nullable String last) {
        int code = (int) from.readUnsigned();
        if (code < EMPTY_TEXT) {
            return code == SAME_TEXT ? last : null;
        }
        int start = from.position();
        from.seek(start + code - EMPTY_TEXT);
        return new String(from.array(), start, code - EMPTY_TEXT, UTF_8);
    }
}
