package clickledger.recount.audit;

import clickledger.recount.Database;
import clickledger.recount.Hashing;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;

/**
 * Hashes one ledger shard's entries again, as docs/internals/ledger.md specifies, up to the head in the seal. It does so in stretches
 * of publishes. Each begins with the hash that the one before it must end with.
 */
final class ChainCheck {
    private record Publish(long number, long watermarkMs, long recordedAtMs, long entries, String hash) {}

    private static final List<String> REASONS = List.of("on_time", "late", "fraud", "reinstated", "recount");
    private static final int LARGEST_RECORD_BYTES = 64;

    /** So many are sorted in the memory of one thread. */
    private static final int ENTRIES_A_STRETCH = 400_000;

    private final Export export;
    private final int shard;
    private final Deque<Publish> publishes;
    private final MessageDigest digest = Hashing.digest();
    private final ByteBuffer bytes = ByteBuffer.allocate(LARGEST_RECORD_BYTES);
    private String head;
    private long entriesHashed;

    private ChainCheck(Export export, int shard, String head, List<Publish> publishes) {
        this.export = export;
        this.shard = shard;
        this.head = head;
        this.publishes = new ArrayDeque<>(publishes);
    }

    /** The stretches cover every number that an entry could have. */
    static void addTo(Checks checks, Export export, int shard, Database database) {
        List<Publish> all = new ArrayList<>();
        database.set("publishes", export.table(shard, Table.PUBLISHES));
        database.query(
                "SELECT publish, watermark_ms, recorded_at_ms, entries, hash FROM ${publishes} ORDER BY publish",
                row -> all.add(
                        new Publish(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4), row.getString(5))));
        int end = 0;
        do {
            int first = end;
            for (long entries = 0; end < all.size() && entries < ENTRIES_A_STRETCH; end++) {
                entries += all.get(end).entries();
            }
            boolean isLast = end == all.size();
            String range = (first == 0 ? "true" : "publish >= " + all.get(first).number())
                    + (isLast ? "" : " AND publish < " + all.get(end).number());
            ChainCheck stretch = new ChainCheck(
                    export,
                    shard,
                    first == 0 ? "0".repeat(64) : all.get(first - 1).hash(),
                    all.subList(first, end));
            checks.add(own -> stretch.run(own, range, isLast));
        } while (end < all.size());
    }

    private void run(Database database, String range, boolean isLast) {
        database.set("entries", export.table(shard, Table.ENTRIES));
        database.set("reasons", REASONS.stream().map(Database::literal).toList());
        database.set("range", range);
        // DuckDB takes 250 ns to cast a wide decimal to an integer, so only the few large costs go that way.
        database.streamChunks("""
                SELECT publish, advertiser_id, ad_id, window_start_ms, coalesce(list_position(${reasons}, reason), 0)::BIGINT AS code,
                    clicks_delta, voided_delta, TRY_CAST(cost_delta_micros AS DECIMAL(12, 0))::BIGINT AS small_cost,
                    CASE WHEN small_cost IS NULL THEN cost_delta_micros::HUGEINT END
                FROM ${entries} WHERE ${range}
                ORDER BY publish, advertiser_id, window_start_ms // 3600000, ad_id, window_start_ms, code
                """, this::addAll);
        if (!publishes.isEmpty()
                || (isLast
                        && !head.equals(export.seal().ledgerShards().get(shard).chainHead()))) {
            throw Export.wrong(shard, Table.ENTRIES, "doesn't lead to the chain head in the seal");
        }
    }

    private void addAll(DuckDBDataChunkReader chunk) {
        DuckDBReadableVector[] columns = new DuckDBReadableVector[(int) chunk.columnCount()];
        Arrays.setAll(columns, chunk::vector);
        for (int row = 0; row < chunk.rowCount(); row++) {
            add(columns, row);
        }
    }

    private void add(DuckDBReadableVector[] columns, int row) {
        Publish publish = publishes.peek();
        if (publish == null || publish.number() != columns[0].getLong(row)) {
            throw Export.wrong(shard, Table.ENTRIES, "has other entries than its publishes count");
        }
        long windowStartMs = columns[3].getLong(row);
        int minute = (int) (windowStartMs / 60_000);
        if (minute * 60_000L != windowStartMs) {
            throw Export.wrong(shard, Table.ENTRIES, "has a window that starts on no minute: " + windowStartMs);
        }
        if (entriesHashed == 0) {
            hash(bytes.put(HexFormat.of().parseHex(head))
                    .putInt((int) export.seal().period().toEpochDay())
                    .putLong(publish.number())
                    .putLong(publish.watermarkMs())
                    .putLong(publish.recordedAtMs()));
        }
        bytes.putLong(columns[1].getLong(row))
                .putLong(columns[2].getLong(row))
                .putInt(minute)
                .put((byte) (columns[4].getLong(row) - 1))
                .putLong(columns[5].getLong(row))
                .putLong(columns[6].getLong(row));
        if (columns[7].isNull(row)) {
            BigInteger costMicros = columns[8].getHugeInt(row);
            hash(bytes.putLong(costMicros.shiftRight(Long.SIZE).longValue()).putLong(costMicros.longValue()));
        } else {
            long costMicros = columns[7].getLong(row);
            hash(bytes.putLong(costMicros >> (Long.SIZE - 1)).putLong(costMicros));
        }
        if (++entriesHashed == publish.entries()) {
            head = HexFormat.of().formatHex(digest.digest());
            if (!head.equals(publish.hash())) {
                throw Export.wrong(shard, Table.ENTRIES, "breaks the hash chain at publish " + publish.number());
            }
            publishes.remove();
            entriesHashed = 0;
        }
    }

    private void hash(ByteBuffer filled) {
        digest.update(filled.flip());
        filled.clear();
    }
}
