package clickledger.recount.audit;

import clickledger.recount.Database;
import clickledger.recount.ShardShare;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Checks one ledger shard's invoices: that they sum their lines, credits and overdelivery, and their numbers, their rounding and their total. */
final class InvoiceCheck {
    private static final int MICRO_DIGITS = 6;

    private final Export export;
    private final int shard;
    private final SealedPeriod.LedgerShard sealed;
    private boolean hasSeries;
    private long invoices;
    private long clicks;
    private BigDecimal costMicros = BigDecimal.ZERO;

    InvoiceCheck(Export export, int shard) {
        this.export = export;
        this.shard = shard;
        this.sealed = export.seal().ledgerShards().get(shard);
    }

    void run(Database database) {
        database.set("invoices", export.table(shard, Table.INVOICES));
        database.set("lines", export.table(shard, Table.LINES));
        database.set("credits", CreditCheck.sums(export, shard));
        hasSeries = ShapeCheck.columns(database, "${invoices}").size()
                == Table.INVOICES.columns().size();
        checkLines(database);
        database.stream("""
                SELECT i.* REPLACE (advertiser_id AS advertiser_id),
                    coalesce(c.credits_micros, 0) AS credits_micros, i.number IS NULL AND l.clicks IS NULL AS is_only_credited,
                    coalesce(i.clicks = coalesce(l.clicks, 0) AND i.voided = coalesce(l.voided, 0)
                        AND i.cost_micros = coalesce(l.cost_micros, 0)
                        AND (l.clicks IS NOT NULL OR c.credits_micros IS NOT NULL), false) AS sums
                FROM ${invoices} i FULL JOIN (
                    SELECT advertiser_id, sum(clicks) AS clicks, sum(voided) AS voided, sum(cost_micros) AS cost_micros
                    FROM ${lines} GROUP BY advertiser_id) l USING (advertiser_id)
                    FULL JOIN ${credits} c USING (advertiser_id)
                ORDER BY advertiser_id
                """, this::check);
        if (invoices != sealed.invoices()
                || clicks != sealed.clicks()
                || !costMicros.toBigInteger().equals(sealed.costMicros())) {
            throw Export.wrong(shard, Table.INVOICES, "doesn't add up to the totals in the seal");
        }
    }

    /** Lines that repeat or bill nothing would leave every sum as it is. */
    private void checkLines(Database database) {
        database.inParts(
                "advertiser_id, ad_id",
                () -> database.query("""
                SELECT advertiser_id, ad_id FROM ${lines} WHERE ${in_part} GROUP BY advertiser_id, ad_id, service_period
                HAVING count(*) > 1 OR bool_or(clicks = 0 AND voided = 0 AND cost_micros = 0) LIMIT 1
                """, row -> {
                    throw Export.wrong(
                            shard,
                            Table.LINES,
                            "has a repeated or empty line for advertiser " + row.getLong(1) + ", ad " + row.getLong(2));
                }));
    }

    /** An advertiser who has an invoice in both periods carries the earlier one's total into the later one. */
    static void checkCarriedOver(Export earlier, Export later, int shard, Database database) {
        database.set("earlier", earlier.table(shard, Table.INVOICES));
        database.set("credits", CreditCheck.sums(earlier, shard));
        database.set("later", later.table(shard, Table.INVOICES));
        database.query("""
                SELECT advertiser_id FROM ${earlier} e JOIN ${later} l USING (advertiser_id)
                    LEFT JOIN ${credits} c USING (advertiser_id)
                WHERE l.earlier_cost_micros <> e.earlier_cost_micros + e.cost_micros - coalesce(c.credits_micros, 0) LIMIT 1
                """, row -> {
            throw Export.wrong(shard, Table.INVOICES, "doesn't carry over the total of advertiser " + row.getLong(1));
        });
    }

    private void check(ResultSet invoice) throws SQLException {
        boolean isOwn = new ShardShare(shard, export.seal().ledgerShards().size())
                .holdsAdvertiser(invoice.getLong("advertiser_id"));
        if (invoice.getBoolean("is_only_credited")) {
            require(!isOwn, invoice, "is missing, though it has credits or overdelivery");
            return;
        }
        require(invoice.getBoolean("sums"), invoice, "is not the sum of its lines");
        require(
                invoice.getLong("number") == sealed.firstInvoiceNumber() + invoices,
                invoice,
                "is numbered out of turn");
        require(isOwn, invoice, "belongs to another shard");
        // The files of 0.2.0 end before these two columns.
        require(
                !hasSeries
                        || (invoice.getString("series").equals(export.seal().series())
                                && invoice.getString("salt")
                                        .matches(export.seal().commitsToTables() ? "[0-9a-f]{64}" : "")),
                invoice,
                "has another series than its seal, or a strange salt");
        BigDecimal cost = invoice.getBigDecimal("cost_micros");
        BigDecimal earlier = invoice.getBigDecimal("earlier_cost_micros");
        BigDecimal billed = cost.subtract(invoice.getBigDecimal("credits_micros"));
        BigDecimal due = minorUnits(earlier.add(billed)).subtract(minorUnits(earlier));
        BigDecimal rounding = due.movePointRight(MICRO_DIGITS - export.seal().currencyDigits())
                .subtract(billed);
        require(
                due.compareTo(invoice.getBigDecimal("amount_due")) == 0
                        && rounding.compareTo(invoice.getBigDecimal("rounding_micros")) == 0,
                invoice,
                "is rounded wrongly");
        invoices++;
        clicks += invoice.getLong("clicks");
        costMicros = costMicros.add(cost);
    }

    private BigDecimal minorUnits(BigDecimal micros) {
        return micros.movePointLeft(MICRO_DIGITS - export.seal().currencyDigits())
                .setScale(0, RoundingMode.HALF_EVEN);
    }

    private void require(boolean holds, ResultSet invoice, String problem) throws SQLException {
        if (!holds) {
            throw Export.wrong(
                    shard,
                    Table.INVOICES,
                    "is wrong: the invoice of advertiser " + invoice.getLong("advertiser_id") + " " + problem);
        }
    }
}
