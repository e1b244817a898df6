package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.duckdb.DuckDBColumnType.BIGINT;
import static org.duckdb.DuckDBColumnType.VARCHAR;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;

/**
 * A SQL function that gives a row's share of its file's digest, as docs/internals/archive.md specifies it, or null if its
 * id belongs to another shard. It is one function because each value that reaches Java costs more than all the arithmetic.
 */
final class RowDigests implements DuckDBScalarFunction {
    private record Column(long code, boolean isText) {}

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long CLICK_ID = code("click_id".getBytes(UTF_8));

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
            function.columns.add(new Column(code(column.getBytes(UTF_8)), isText));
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
            DuckDBReadableVector values = arguments.vector(next++);
            for (int row = 0; row < sums.length; row++) {
                if (!values.isNull(row)) {
                    long value = column.isText() ? code(values.getString(row).getBytes(UTF_8)) : values.getLong(row);
                    sums[row] += mix(column.code() + value);
                }
            }
        }
        DuckDBReadableVector positions = arguments.vector(0);
        DuckDBReadableVector ids = arguments.vector(1);
        for (int row = 0; row < sums.length; row++) {
            byte[] id = ids.getString(row).getBytes(UTF_8);
            CRC32C crc = new CRC32C();
            crc.update(id);
            if (shard.keysAtPosition(positions.getLong(row)).hold(crc.getValue())) {
                digests.setLong(row, (sums[row] + mix(CLICK_ID + code(id))) * (2 * positions.getLong(row) + 1));
            } else {
                digests.setNull(row);
            }
        }
    }

    private static long code(byte[] text) {
        int wholeBytes = text.length - text.length % Long.BYTES;
        long code = text.length;
        for (int at = 0; at < wholeBytes; at += Long.BYTES) {
            code = mix(code + (long) WORDS.get(text, at));
        }
        long rest = 0;
        for (int at = text.length - 1; at >= wholeBytes; at--) {
            rest = rest << Byte.SIZE | Byte.toUnsignedLong(text[at]);
        }
        return wholeBytes == text.length ? code : mix(code + rest);
    }

    private static long mix(long value) {
        long product = value * MULTIPLIER;
        return (product ^ product >>> 32) * MULTIPLIER;
    }
}
