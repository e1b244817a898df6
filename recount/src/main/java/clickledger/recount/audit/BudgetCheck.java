package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.Hashing;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works one ledger shard's campaigns out again, from the entries that the recount has vouched for and the budget changes.
 * {@link InvoiceCheck} finds their overdelivery on the invoices.
 */
final class BudgetCheck {
    /** A retraction reaches a void of 60 days before, and that a click of 60 days before it. */
    private static final int MOST_EARLIER = 125;

    private final Export export;
    private final int shard;
    private final List<Export> earlier;

    /** {@code earlier} are the exports of the periods just before it, with no gap, oldest first. */
    BudgetCheck(Export export, int shard, List<Export> earlier) {
        this.export = export;
        this.shard = shard;
        this.earlier = List.copyOf(earlier.subList(Math.max(0, earlier.size() - MOST_EARLIER), earlier.size()));
    }

    /** The seal's sum is that of its shards. */
    static void checkSum(SealedPeriod seal) {
        Optional<BigInteger> sum = seal.ledgerShards().stream()
                .map(SealedPeriod.LedgerShard::budgets)
                .filter(Objects::nonNull)
                .map(SealedPeriod.Budgets::overdeliveryMicros)
                .reduce(BigInteger::add);
        if (!sum.equals(Optional.ofNullable(seal.overdeliveryMicros()))) {
            throw new BrokenArchiveException(Export.SEAL, "has another overdelivery than its ledger shards");
        }
    }

    /** The tables are those that the seal names. */
    static void checkHashes(Export export, int shard, Database database) {
        SealedPeriod.LedgerShard sealed = export.seal().ledgerShards().get(shard);
        for (Table table : Table.ofBudgets(sealed)) {
            List<String> columns = table.columns();
            MessageDigest digest = Hashing.digest();
            database.stream(
                    "SELECT concat_ws(',', %s) || chr(10) FROM %s ORDER BY %s%s"
                            .formatted(
                                    String.join(", ", columns),
                                    export.table(shard, table),
                                    String.join(", ", columns.subList(0, 3)),
                                    columns.contains("number") ? " DESC" : ""),
                    row -> digest.update(row.getString(1).getBytes(UTF_8)));
            if (!HexFormat.of()
                    .formatHex(digest.digest())
                    .equals(Objects.requireNonNull(sealed.budgets()).sha256().get(table.label()))) {
                throw Export.wrong(shard, table, "doesn't lead to its hash in the seal");
            }
        }
    }

    void run(Database database) {
        SealedPeriod.Budgets sealed = budgetsOf(export);
        SealedPeriod.Budgets before = earlier.isEmpty() ? null : budgetsOf(earlier.getLast());
        if (sealed == null) {
            if (before != null) {
                throw new BrokenArchiveException(
                        Export.SEAL, "lacks the budgets that ledger-" + shard + " had the day before");
            }
            return;
        }
        checkHashes(export, shard, database);
        name(database);
        checkNumbers(database, sealed, before);
        database.inParts(
                "advertiser_id",
                () -> database.query(Database.script("audit-budgets"), row -> {
                    throw Export.wrong(
                            shard,
                            Table.valueOf(row.getString(1)),
                            "is wrong for advertiser " + row.getLong(2) + ", " + row.getString(3));
                }));
        database.query("SELECT coalesce(sum(overdelivery_micros), 0) FROM ${days}", row -> {
            if (!row.getBigDecimal(1).toBigIntegerExact().equals(sealed.overdeliveryMicros())) {
                throw Export.wrong(shard, Table.CAMPAIGN_DAYS, "doesn't add up to the overdelivery in the seal");
            }
        });
    }

    private void name(Database database) {
        SealedPeriod seal = export.seal();
        List<Export> withBudgets =
                earlier.stream().filter(each -> budgetsOf(each) != null).toList();
        database.set("entries", export.table(shard, Table.ENTRIES));
        database.set("days", export.table(shard, Table.CAMPAIGN_DAYS));
        database.set("totals", export.table(shard, Table.CAMPAIGN_TOTALS));
        database.set("campaigns", export.table(shard, Table.CAMPAIGNS));
        database.set("ads", export.table(shard, Table.CAMPAIGN_ADS));
        database.set("earlier_days", rowsOf(withBudgets, Table.CAMPAIGN_DAYS));
        database.set("earlier_campaigns", rowsOf(withBudgets, Table.CAMPAIGNS));
        database.set("earlier_ads", rowsOf(withBudgets, Table.CAMPAIGN_ADS));
        database.set(
                "previous_totals",
                rowsOf(withBudgets.isEmpty() ? List.of() : List.of(withBudgets.getLast()), Table.CAMPAIGN_TOTALS));
        database.set("knows_previous", !earlier.isEmpty());
        // No earlier period than the one in which a day begins has a row of it.
        database.set(
                "knows_days_from_ms",
                withBudgets.size() < earlier.size()
                        ? 0L
                        : (earlier.isEmpty() ? export : earlier.getFirst())
                                .seal()
                                .startMs());
        database.set("from_ms", seal.startMs() + seal.cutMs() - seal.endMs());
        database.set("cut_ms", seal.cutMs());
    }

    /** The period's own changes go on from the earlier ones' numbers to the seal's count. */
    private void checkNumbers(Database database, SealedPeriod.Budgets sealed, SealedPeriod.@Nullable Budgets before) {
        database.query("""
                SELECT count(*) FILTER (is_own), count(*) = count(DISTINCT number) AND coalesce(max(stamp_ms), 0) < ${cut_ms},
                    min(number) FILTER (is_own), max(number) FILTER (is_own)
                FROM (SELECT *, stamp_ms >= ${from_ms} AS is_own FROM (
                    SELECT number, stamp_ms FROM ${campaigns} UNION ALL SELECT number, stamp_ms FROM ${ads}))
                """, row -> {
            long own = row.getLong(1);
            boolean follows = earlier.isEmpty() || sealed.changes() - own == (before == null ? 0 : before.changes());
            if (!row.getBoolean(2)
                    || !follows
                    || (own > 0
                            && (row.getLong(3) != sealed.changes() - own + 1 || row.getLong(4) != sealed.changes()))) {
                throw Export.wrong(
                        shard,
                        Table.CAMPAIGNS,
                        "has a gap or a repeat in the numbers of its changes, or one of a later period");
            }
        });
    }

    /** SQL for their rows, each with the {@code place} of its export. */
    private String rowsOf(List<Export> exports, Table table) {
        return IntStream.range(0, exports.size())
                .mapToObj(place -> " UNION ALL SELECT *, " + place + " FROM "
                        + exports.get(place).table(shard, table))
                .collect(Collectors.joining(
                        "", "(SELECT *, 0 AS place FROM " + export.table(shard, table) + " WHERE false", ")"));
    }

    private SealedPeriod.@Nullable Budgets budgetsOf(Export of) {
        return of.seal().ledgerShards().get(shard).budgets();
    }
}
