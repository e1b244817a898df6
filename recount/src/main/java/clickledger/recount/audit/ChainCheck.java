package clickledger.recount.audit;

import clickledger.recount.Database;
import clickledger.recount.Hashing;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;

/**
 * Hashes one ledger shard's entries again, as docs/internals/ledger.md specifies, up to the head in the seal. The files hold each
 * publish's entries in the order that was hashed, so it reads them once, with a digest open for every publish. Each begins with the
 * listed hash of the one before, which that one must end with.
 */
final class ChainCheck {
    private static final List<String> REASONS = List.of("on_time", "late", "fraud", "reinstated", "recount");
    private static final int LARGEST_RECORD_BYTES = 64;
    private static final String MISCOUNTED = "has other entries than its publishes count";
    private static final String ASTRAY = "doesn't lead to the chain head in the seal";
    private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

    private final Export export;
    private final int shard;
    private final Map<Long, Publish> publishes = new LinkedHashMap<>();
    private final ByteBuffer bytes = ByteBuffer.allocate(LARGEST_RECORD_BYTES);
    private String head = "0".repeat(64);

    private static final class Publish {
        final MessageDigest digest = Hashing.digest();
        final String hash;
        long entriesLeft;

        Publish(long entries, String hash) {
            this.entriesLeft = entries;
            this.hash = hash;
        }
    }

    ChainCheck(Export export, int shard) {
        this.export = export;
        this.shard = shard;
    }

    /** Call it once. */
    void run(Database database) {
        database.set("publishes", export.table(shard, Table.PUBLISHES));
        database.query(
                "SELECT publish, watermark_ms, recorded_at_ms, entries, hash FROM ${publishes} ORDER BY publish",
                this::open);
        database.set("entries", export.table(shard, Table.ENTRIES));
        database.set("reasons", REASONS.stream().map(Database::literal).toList());
        long rows = database.number("SELECT count(*) FROM ${entries}");
        // DuckDB takes 250 ns to cast a wide decimal to an integer, so only the few large costs go that way.
        database.inOrder(() -> database.streamChunks("""
                SELECT publish, advertiser_id, ad_id, window_start_ms, coalesce(list_position(${reasons}, reason), 0)::BIGINT,
                    clicks_delta, voided_delta, small_cost, CASE WHEN small_cost IS NULL THEN cost_delta_micros::HUGEINT END
                FROM (SELECT *, TRY_CAST(cost_delta_micros AS DECIMAL(12, 0))::BIGINT AS small_cost FROM ${entries})
                """, rows, this::addAll));
        publishes.forEach((number, publish) -> {
            require(publish.entriesLeft == 0, MISCOUNTED);
            require(
                    HexFormat.of().formatHex(publish.digest.digest()).equals(publish.hash),
                    "breaks the hash chain at publish " + number);
        });
        require(head.equals(export.seal().ledgerShards().get(shard).chainHead()), ASTRAY);
        publishes.clear();
    }

    private void open(ResultSet row) throws SQLException {
        long number = row.getLong(1);
        Publish publish = new Publish(row.getLong(4), row.getString(5));
        require(publish.entriesLeft > 0 && publishes.put(number, publish) == null, MISCOUNTED);
        require(HASH.matcher(publish.hash).matches(), ASTRAY);
        bytes.put(HexFormat.of().parseHex(head))
                .putInt((int) export.seal().period().toEpochDay())
                .putLong(number)
                .putLong(row.getLong(2))
                .putLong(row.getLong(3));
        hashInto(publish);
        head = publish.hash;
    }

    private void addAll(DuckDBDataChunkReader chunk) {
        DuckDBReadableVector[] columns = new DuckDBReadableVector[(int) chunk.columnCount()];
        Arrays.setAll(columns, chunk::vector);
        for (int row = 0; row < chunk.rowCount(); row++) {
            add(columns, row);
        }
    }

    private void add(DuckDBReadableVector[] columns, int row) {
        Publish publish = publishes.get(columns[0].getLong(row));
        if (publish == null) {
            throw Export.wrong(shard, Table.ENTRIES, MISCOUNTED);
        }
        long windowStartMs = columns[3].getLong(row);
        int minute = (int) (windowStartMs / 60_000);
        if (minute * 60_000L != windowStartMs) {
            throw Export.wrong(shard, Table.ENTRIES, "has a window that starts on no minute: " + windowStartMs);
        }
        bytes.putLong(columns[1].getLong(row))
                .putLong(columns[2].getLong(row))
                .putInt(minute)
                .put((byte) (columns[4].getLong(row) - 1))
                .putLong(columns[5].getLong(row))
                .putLong(columns[6].getLong(row));
        if (columns[7].isNull(row)) {
            BigInteger costMicros = columns[8].getHugeInt(row);
            bytes.putLong(costMicros.shiftRight(Long.SIZE).longValue()).putLong(costMicros.longValue());
        } else {
            long costMicros = columns[7].getLong(row);
            bytes.putLong(costMicros >> (Long.SIZE - 1)).putLong(costMicros);
        }
        hashInto(publish);
        publish.entriesLeft--;
    }

    private void hashInto(Publish publish) {
        publish.digest.update(bytes.flip());
        bytes.clear();
    }

    private void require(boolean holds, String problem) {
        if (!holds) {
            throw Export.wrong(shard, Table.ENTRIES, problem);
        }
    }
}
