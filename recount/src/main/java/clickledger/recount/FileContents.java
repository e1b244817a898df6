package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.duckdb.DuckDBColumnType.BIGINT;
import static org.duckdb.DuckDBColumnType.VARCHAR;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/**
 * What an archive file holds, by reading all of it. docs/internals/archive.md specifies the digest.
 *
 * @param positionsHash stands for the set of its positions
 * @param strays how many rows have an id of another shard
 */
record FileContents(long rows, long positionsHash, long firstStampMs, long lastStampMs, long digest, long strays) {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Call it once for a database, before {@link #read}. */
    static void defineFunctions(Database database) {
        database.define("text_code", BIGINT, FileContents::textCodes, VARCHAR);
        database.define("value_digest", BIGINT, FileContents::valueDigests, BIGINT, BIGINT, BIGINT);
    }

    /** By the files' places in {@code table}, which is SQL for their rows. */
    static Map<Integer, FileContents> read(Database database, String table, ShardShare shard) {
        database.set("rows", table);
        List<String> numbers = new ArrayList<>();
        List<String> digests = new ArrayList<>();
        database.query("DESCRIBE FROM ${rows}", column -> {
            String name = column.getString("column_name");
            String quoted = '"' + name.replace("\"", "\"\"") + '"';
            boolean isText = column.getString("column_type").equals("VARCHAR");
            numbers.add(isText ? "text_code(" + quoted + ") AS " + quoted : quoted);
            if (!name.equals("position")) {
                digests.add("sum(value_digest(position, " + quoted + ", " + code(name) + "))");
            }
        });
        database.set("numbers", String.join(", ", numbers));
        database.set("digest", String.join(" + ", digests));
        database.set("in_shard", shard.holds("click_id"));
        Map<Integer, FileContents> files = new HashMap<>();
        database.query(
                Database.script("file-contents"),
                row -> files.put(
                        row.getInt(1),
                        new FileContents(
                                row.getLong(2),
                                row.getLong(3),
                                row.getLong(4),
                                row.getLong(5),
                                ((BigInteger) row.getObject(6)).longValue(),
                                row.getLong(7))));
        return files;
    }

    private static void textCodes(DuckDBDataChunkReader arguments, DuckDBWritableVector codes) {
        DuckDBReadableVector texts = arguments.vector(0);
        for (int row = 0; row < texts.rowCount(); row++) {
            if (texts.isNull(row)) {
                codes.setNull(row);
            } else {
                codes.setLong(row, code(texts.getString(row)));
            }
        }
    }

    private static void valueDigests(DuckDBDataChunkReader arguments, DuckDBWritableVector digests) {
        DuckDBReadableVector positions = arguments.vector(0);
        DuckDBReadableVector values = arguments.vector(1);
        long columnCode = arguments.vector(2).getLong(0);
        for (int row = 0; row < values.rowCount(); row++) {
            long mixed = values.isNull(row) ? 0 : (values.getLong(row) + columnCode) * MULTIPLIER;
            digests.setLong(row, (mixed ^ mixed >>> 32) * MULTIPLIER * (2 * positions.getLong(row) + 1));
        }
    }

    private static long code(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        CRC32C crc = new CRC32C();
        crc.update(utf8);
        return (long) utf8.length << 32 | crc.getValue();
    }
}
