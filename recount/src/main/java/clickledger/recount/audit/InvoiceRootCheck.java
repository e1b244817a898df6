package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.recount.Database;
import clickledger.recount.Hashing;
import java.security.MessageDigest;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Builds the Merkle tree of one ledger shard's invoices, as docs/internals/sealing.md specifies, up to the sealed root. */
final class InvoiceRootCheck {
    private static final byte LEAF = 0;
    private static final byte NODE = 1;
    private static final String NO_DAYS =
            "(SELECT 0 AS advertiser_id, 0 AS campaign_id, NULL::DATE AS day, 0 AS overdelivery_micros)";

    private final Export export;
    private final int shard;
    private final MessageDigest digest = Hashing.digest();

    /** The roots of the complete subtrees so far, largest first. */
    private final List<byte[]> roots = new ArrayList<>();

    private long leaves;

    InvoiceRootCheck(Export export, int shard) {
        this.export = export;
        this.shard = shard;
    }

    void run(Database database) {
        database.set("invoices", export.table(shard, Table.INVOICES));
        database.set("lines", export.table(shard, Table.LINES));
        database.set(
                "days",
                export.seal().ledgerShards().get(shard).budgets() == null
                        ? NO_DAYS
                        : export.table(shard, Table.CAMPAIGN_DAYS));
        database.stream("""
                SELECT ad_id IS NULL, text FROM (
                    SELECT advertiser_id, 0 AS part, NULL AS ad_id, NULL AS service_period, concat_ws(',', salt, series, number,
                        advertiser_id, clicks, voided, cost_micros, earlier_cost_micros, amount_due, rounding_micros) AS text
                    FROM ${invoices}
                    UNION ALL
                    SELECT advertiser_id, 1, ad_id, service_period, concat_ws(',', ad_id, service_period, clicks, voided, cost_micros)
                    FROM ${lines}
                    UNION ALL
                    SELECT advertiser_id, 2, campaign_id, day, concat_ws(',', 'overdelivery', campaign_id, day, overdelivery_micros)
                    FROM ${days} WHERE overdelivery_micros <> 0)
                ORDER BY advertiser_id, part, ad_id, service_period
                """, this::add);
        endLeaf();
        while (roots.size() > 1) {
            joinLastTwo();
        }
        byte[] root = roots.isEmpty() ? digest.digest() : roots.getFirst();
        if (!HexFormat.of()
                .formatHex(root)
                .equals(export.seal().ledgerShards().get(shard).invoicesRoot())) {
            throw Export.wrong(shard, Table.INVOICES, "doesn't lead to the invoices' root in the seal");
        }
    }

    private void add(ResultSet row) throws SQLException {
        if (row.getBoolean(1)) {
            endLeaf();
            leaves++;
            digest.update(LEAF);
        }
        digest.update((row.getString(2) + "\n").getBytes(UTF_8));
    }

    private void endLeaf() {
        if (leaves > 0) {
            roots.add(digest.digest());
            for (int joins = Long.numberOfTrailingZeros(leaves); joins > 0; joins--) {
                joinLastTwo();
            }
        }
    }

    private void joinLastTwo() {
        byte[] right = roots.removeLast();
        digest.update(NODE);
        digest.update(roots.removeLast());
        roots.add(digest.digest(right));
    }
}
