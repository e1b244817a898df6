package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.duckdb.DuckDBColumnType.BIGINT;
import static org.duckdb.DuckDBColumnType.VARCHAR;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long CLICK_ID = code("click_id".getBytes(UTF_8));
    private static final int MAX_KNOWN_TEXTS = 1 << 16;

    private final ShardShare shard;

    /** Those after the position and the id. A text comes with its hash. */
    private final List<Column> columns = new ArrayList<>();

    /** Codes by DuckDB's hash. Sources and reasons repeat, and fetching a text takes ten times as long as a number. */
    private final Map<Long, Long> knownTexts = new ConcurrentHashMap<>();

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
            arguments.add(isText ? quoted + ", (hash(" + quoted + ") >> 1)::BIGINT" : quoted);
            types.addAll(isText ? List.of(VARCHAR, BIGINT) : List.of(BIGINT));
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
            DuckDBReadableVector hashes = column.isText() ? arguments.vector(next++) : values;
            for (int row = 0; row < sums.length; row++) {
                if (!values.isNull(row)) {
                    long number = hashes.getLong(row);
                    sums[row] += mix(column.code() + (column.isText() ? codeAt(values, row, number) : number));
                }
            }
        }
        DuckDBReadableVector positions = arguments.vector(0);
        DuckDBReadableVector ids = arguments.vector(1);
        for (int row = 0; row < sums.length; row++) {
            byte[] id = ids.getString(row).getBytes(UTF_8);
            CRC32C crc = new CRC32C();
            crc.update(id);
            if (shard.holds(crc.getValue())) {
                digests.setLong(row, (sums[row] + mix(CLICK_ID + code(id))) * (2 * positions.getLong(row) + 1));
            } else {
                digests.setNull(row);
            }
        }
    }

    private long codeAt(DuckDBReadableVector texts, int row, long hash) {
        Long code = knownTexts.get(hash);
        if (code == null) {
            code = code(texts.getString(row).getBytes(UTF_8));
            if (knownTexts.size() < MAX_KNOWN_TEXTS) {
                knownTexts.put(hash, code);
            }
        }
        return code;
    }

    private static long code(byte[] text) {
        ByteBuffer words = ByteBuffer.wrap(Arrays.copyOf(text, Math.ceilDiv(text.length, Long.BYTES) * Long.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        long code = text.length;
        while (words.hasRemaining()) {
            code = mix(code + words.getLong());
        }
        return code;
    }

    private static long mix(long value) {
        long product = value * MULTIPLIER;
        return (product ^ product >>> 32) * MULTIPLIER;
    }
}
