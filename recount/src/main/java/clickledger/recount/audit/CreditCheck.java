package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.Hashing;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;

/** Checks a period's credits and charges against the rules and the seal. {@link InvoiceCheck} finds them on the invoices. */
final class CreditCheck {
    private static final String NO_ROWS = "(SELECT 0::BIGINT AS advertiser_id, 0::BIGINT AS amount_micros WHERE false)";

    private final SealedPeriod.Credits sealed;
    private final MessageDigest digest = Hashing.digest();
    private long count;
    private BigInteger amountMicros = BigInteger.ZERO;

    private CreditCheck(SealedPeriod.Credits sealed) {
        this.sealed = sealed;
    }

    static void run(Export export, Database database) {
        SealedPeriod seal = export.seal();
        if (seal.credits() == null) {
            return;
        }
        CreditCheck check = new CreditCheck(seal.credits());
        database.set("credits", rows(export));
        database.set("from_ms", Long.toString(seal.startMs() + seal.cutMs() - seal.endMs()));
        database.set("cut_ms", Long.toString(seal.cutMs()));
        database.stream("""
                SELECT number, amount_micros, stamp_ms >= ${from_ms} AND stamp_ms < ${cut_ms},
                    concat_ws(',', number, stamp_ms, advertiser_id, amount_micros, kind, ad_id, service_period,
                        strlen(credit_id) || ':' || credit_id, strlen(author) || ':' || author,
                        strlen(reason) || ':' || reason, strlen(public_reason) || ':' || public_reason),
                    contains(kind || service_period, ',')
                FROM ${credits} ORDER BY number
                """, check::add);
        check.compareWithSeal();
    }

    /** SQL for what lowers the bill of each advertiser that has credits, or overdelivery in that shard, as {@code credits_micros}. */
    static String sums(Export export, int shard) {
        String overdelivery = export.seal().ledgerShards().get(shard).budgets() == null
                ? ""
                : " UNION ALL SELECT advertiser_id, overdelivery_micros FROM "
                        + export.table(shard, Table.CAMPAIGN_DAYS) + " WHERE overdelivery_micros <> 0";
        return "(SELECT advertiser_id, sum(amount_micros)::DECIMAL(38,0) AS credits_micros FROM (SELECT advertiser_id, amount_micros FROM "
                + rows(export) + overdelivery + ") GROUP BY advertiser_id)";
    }

    /** The numbers run on from one period to the next. */
    static void checkFollows(SealedPeriod earlier, SealedPeriod later) {
        long next = earlier.credits() == null
                ? 1
                : earlier.credits().firstNumber() + earlier.credits().count();
        if (next != (later.credits() == null ? 1 : later.credits().firstNumber())) {
            throw new BrokenArchiveException(Export.SEAL, "has a gap in its credits' numbers at " + next);
        }
    }

    static List<Path> filesOf(Export export) {
        return export.seal().credits() == null
                ? List.of()
                : export.parts(0, Table.CREDITS).stream().map(export::path).toList();
    }

    /** No id is billed twice in these files, which may be of many periods. A repeat that was reversed has the amount 0 there. */
    static void checkIdsDiffer(List<Path> files, Database database) {
        database.set("credits", Database.parquet(files));
        database.inParts(
                "credit_id",
                () -> database.query(
                        "SELECT max(number) FROM ${credits} WHERE ${in_part} AND amount_micros <> 0 GROUP BY credit_id HAVING count(*) > 1 LIMIT 1",
                        row -> {
                            throw wrong("has credit " + row.getLong(1) + ", which repeats an earlier credit_id");
                        }));
    }

    private static String rows(Export export) {
        return export.seal().credits() == null ? NO_ROWS : export.table(0, Table.CREDITS);
    }

    private void add(ResultSet row) throws SQLException {
        if (row.getLong(1) != sealed.firstNumber() + count) {
            throw wrong("has a gap or a repeat in its numbers at " + (sealed.firstNumber() + count));
        }
        if (!row.getBoolean(3) || row.getBoolean(5)) {
            throw wrong("has credit " + row.getLong(1) + ", which is malformed or belongs to another period");
        }
        count++;
        amountMicros = amountMicros.add(BigInteger.valueOf(row.getLong(2)));
        digest.update((row.getString(4) + "\n").getBytes(UTF_8));
    }

    private void compareWithSeal() {
        if (count != sealed.count() || !amountMicros.equals(sealed.amountMicros())) {
            throw wrong("doesn't add up to the credits in the seal");
        }
        if (!HexFormat.of().formatHex(digest.digest()).equals(sealed.sha256())) {
            throw wrong("doesn't lead to the credits' hash in the seal");
        }
    }

    private static BrokenArchiveException wrong(String problem) {
        return Export.wrong(0, Table.CREDITS, problem);
    }
}
