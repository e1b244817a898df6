package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.recount.Database;
import clickledger.recount.Hashing;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Checks one ledger shard's evidence for its {@code recount} entries. */
record EvidenceCheck(Export export, int shard) {
    void run(Database database) {
        database.set("adjustments", export.table(shard, Table.ADJUSTMENTS));
        if (export.seal().commitsToTables()) {
            checkHash(database);
        } else {
            checkFigures(database);
        }
    }

    /** docs/internals/sealing.md specifies the bytes. */
    private void checkHash(Database database) {
        MessageDigest digest = Hashing.digest();
        database.stream("""
                SELECT concat_ws(',', publish, round, advertiser_id, ad_id, window_start_ms, sha256(evidence))
                FROM ${adjustments} ORDER BY publish, advertiser_id, ad_id, window_start_ms
                """, row -> digest.update((row.getString(1) + "\n").getBytes(UTF_8)));
        if (!HexFormat.of()
                .formatHex(digest.digest())
                .equals(export.seal().ledgerShards().get(shard).evidenceSha256())) {
            throw Export.wrong(shard, Table.ADJUSTMENTS, "is not the evidence that was sealed");
        }
    }

    /** A seal of format 1 has no hash of the evidence. But all of it, except the nodes' numbers, follows from the entries. */
    private void checkFigures(Database database) {
        database.set("entries", export.table(shard, Table.ENTRIES));
        database.query(Database.script("audit-evidence"), row -> {
            throw Export.wrong(
                    shard, Table.ADJUSTMENTS, "doesn't follow from the entries of publish " + row.getLong(1));
        });
    }
}
