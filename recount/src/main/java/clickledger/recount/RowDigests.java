package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.duckdb.DuckDBColumnType.BIGINT;
import static org.duckdb.DuckDBColumnType.VARCHAR;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;

/**
 * A SQL function that gives a row's share of its file's digest, as docs/internals/archive.md specifies it, or null if its
 * id belongs to another shard.
 */
final class RowDigests implements DuckDBScalarFunction {
    private record Column(long code, boolean isText) {}

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long CLICK_ID = code("click_id");

    private final ShardShare shard;

    /** Those after the position and the id. */
    private final List<Column> columns = new ArrayList<>();

    private RowDigests(ShardShare shard) {
        this.shard = shard;
    }

    /** Defines it for the columns of <code>${rows}</code>, and returns the SQL that calls it. */
    static String define(Database database, String name, ShardShare shard) {
        RowDigests function = new RowDigests(shard);
        List<String> arguments = new ArrayList<>(List.of("position", "click_id"));
        List<DuckDBColumnType> types = new ArrayList<>(List.of(BIGINT, VARCHAR));
        database.query("DESCRIBE SELECT * EXCLUDE (position, click_id) FROM ${rows}", described -> {
            String column = described.getString("column_name");
            String quoted = '"' + column.replace("\"", "\"\"") + '"';
            boolean isText = described.getString("column_type").equals("VARCHAR");
            function.columns.add(new Column(code(column), isText));
            arguments.add(quoted);
            types.add(isText ? VARCHAR : BIGINT);
        });
        database.define(name, BIGINT, function, types.toArray(DuckDBColumnType[]::new));
        return name + "(" + String.join(", ", arguments) + ")";
    }

    @Override
    public void apply(DuckDBDataChunkReader arguments, DuckDBWritableVector digests) {
        long[] sums = new long[(int) arguments.rowCount()];
        int next = 2;
        for (Column column : columns) {
            if (column.isText()) {
                addTexts(column.code(), arguments.vector(next++), sums);
            } else {
                addNumbers(column.code(), arguments.vector(next++), sums);
            }
        }
        DuckDBReadableVector positions = arguments.vector(0);
        DuckDBReadableVector idColumn = arguments.vector(1);
        TextVector ids = new TextVector(idColumn);
        CRC32C crc = new CRC32C();
        for (int row = 0; row < sums.length; row++) {
            if (idColumn.isNull(row)) {
                digests.setNull(row);
                continue;
            }
            long position = positions.getLong(row);
            int length = ids.read(row);
            crc.reset();
            crc.update(ids.bytes(), 0, length);
            if (shard.keysAtPosition(position).hold(crc.getValue())) {
                digests.setLong(row, (sums[row] + mix(CLICK_ID + code(ids.bytes(), 0, length))) * (2 * position + 1));
            } else {
                digests.setNull(row);
            }
        }
    }

    private static void addNumbers(long columnCode, DuckDBReadableVector values, long[] sums) {
        for (int row = 0; row < sums.length; row++) {
            if (!values.isNull(row)) {
                sums[row] += mix(columnCode + values.getLong(row));
            }
        }
    }

    private static void addTexts(long columnCode, DuckDBReadableVector values, long[] sums) {
        TextVector texts = new TextVector(values);
        for (int row = 0; row < sums.length; row++) {
            if (!values.isNull(row)) {
                int length = texts.read(row);
                sums[row] += mix(columnCode + code(texts.bytes(), 0, length));
            }
        }
    }

    static long code(String name) {
        byte[] text = name.getBytes(UTF_8);
        return code(Arrays.copyOf(text, text.length + Long.BYTES), 0, text.length);
    }

    /** The array must have 8 bytes after the text. */
    static long code(byte[] text, int start, int length) {
        long code = length;
        int tail = start + (length & -Long.BYTES);
        for (int at = start; at < tail; at += Long.BYTES) {
            code = mix(code + (long) WORDS.get(text, at));
        }
        return tail == start + length
                ? code
                : mix(code + ((long) WORDS.get(text, tail) & (1L << (Byte.SIZE * length)) - 1));
    }

    static long mix(long value) {
        long product = value * MULTIPLIER;
        return (product ^ product >>> 32) * MULTIPLIER;
    }
}
