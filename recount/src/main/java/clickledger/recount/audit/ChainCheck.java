package clickledger.recount.audit;

import clickledger.recount.Database;
import clickledger.recount.Hashing;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;

/** Hashes one ledger shard's entries again, as docs/internals/ledger.md specifies, up to the head in the seal. */
final class ChainCheck {
    private record Publish(long number, long watermarkMs, long recordedAtMs, long entries, String hash) {}

    private static final List<String> REASONS = List.of("on_time", "late", "fraud", "reinstated", "recount");
    private static final int LARGEST_RECORD_BYTES = 64;

    private final Export export;
    private final int shard;
    private final Deque<Publish> publishes = new ArrayDeque<>();
    private final MessageDigest digest = Hashing.digest();
    private final ByteBuffer bytes = ByteBuffer.allocate(LARGEST_RECORD_BYTES);
    private String head = "0".repeat(64);
    private long entriesHashed;

    ChainCheck(Export export, int shard) {
        this.export = export;
        this.shard = shard;
    }

    void run(Database database) {
        database.set("publishes", export.table(shard, Table.PUBLISHES));
        database.set("entries", export.table(shard, Table.ENTRIES));
        database.set("reasons", REASONS.stream().map(Database::literal).toList());
        database.query(
                "SELECT publish, watermark_ms, recorded_at_ms, entries, hash FROM ${publishes} ORDER BY publish",
                row -> publishes.add(
                        new Publish(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4), row.getString(5))));
        database.stream("""
                SELECT publish, advertiser_id, ad_id, window_start_ms, list_position(${reasons}, reason) AS code,
                    clicks_delta, voided_delta, cost_delta_micros::HUGEINT
                FROM ${entries}
                ORDER BY publish, advertiser_id, window_start_ms // 3600000, ad_id, window_start_ms, code
                """, this::add);
        if (!publishes.isEmpty()
                || !head.equals(export.seal().ledgerShards().get(shard).chainHead())) {
            throw Export.wrong(shard, Table.ENTRIES, "doesn't lead to the chain head in the seal");
        }
    }

    private void add(ResultSet entry) throws SQLException {
        Publish publish = publishes.peek();
        if (publish == null || publish.number() != entry.getLong(1)) {
            throw Export.wrong(shard, Table.ENTRIES, "has other entries than its publishes count");
        }
        long windowStartMs = entry.getLong(4);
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
        BigInteger costMicros = (BigInteger) entry.getObject(8);
        hash(bytes.putLong(entry.getLong(2))
                .putLong(entry.getLong(3))
                .putInt(minute)
                .put((byte) (entry.getInt(5) - 1))
                .putLong(entry.getLong(6))
                .putLong(entry.getLong(7))
                .putLong(costMicros.shiftRight(Long.SIZE).longValue())
                .putLong(costMicros.longValue()));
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
