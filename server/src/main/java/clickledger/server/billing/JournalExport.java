package clickledger.server.billing;

import clickledger.core.credits.GivenCredit;
import clickledger.core.io.FormatGate;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.ExportedRows;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.server.billing.CreditRoutes.CreditLine;
import clickledger.server.http.Caller;
import clickledger.server.http.Csv;
import clickledger.server.http.Download;
import clickledger.server.http.NodeServices;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a sealed period bills, by service day and reason, as CSV. No row is written unless all add up to the seal. */
final class JournalExport {
    private static final int PAGE_ROWS = 10_000;
    private static final int SUMMED_AT_ONCE = 500_000;
    private static final int SHARDS_AT_ONCE = 12;
    private static final List<String> COLUMNS = List.of(
            "type",
            "period",
            "service_period",
            "reason",
            "currency",
            "clicks",
            "voided",
            "cost_micros",
            "credits_micros",
            "rows",
            "overdelivery_micros");

    private record CreditKey(@Nullable LocalDate servicePeriod, GivenCredit.Kind kind) {}

    private record Unread(ShardId shard, @Nullable String cursor) {}

    private final Queue<Unread> unread = new ArrayDeque<>();
    private final NodeServices node;
    private final Seal seal;
    private final BillingCalendar calendar;

    /** A period from before the first campaign keeps the columns that it had. */
    private final int width;

    /** By the campaigns' own days. */
    private final Map<Integer, BigInteger> overdelivery = new TreeMap<>();

    private final Map<Integer, Map<Reason, Sum>> days = new TreeMap<>();
    private final Map<CreditKey, CreditSum> credits =
            new TreeMap<>(Comparator.comparing((CreditKey key) -> String.valueOf(key.servicePeriod()))
                    .thenComparing(CreditKey::kind));

    JournalExport(NodeServices node, Seal seal) {
        this.node = node;
        this.seal = seal;
        width = COLUMNS.size() - (seal.hasBudgets() ? 0 : 1);
        calendar = node.spec().calendar();
    }

    Download download(Caller caller) {
        Download download = new Download().add(() -> Csv.rows(List.of(COLUMNS.subList(0, width))));
        node.shardMap().ledgerShards().forEach(shard -> unread.add(new Unread(shard, null)));
        download.add(_ -> readSome(), _ -> unread.isEmpty() ? null : "more", this::addPages);
        if (seal.creditSum().count() > 0) {
            download.add(
                    cursor -> CreditPage.billed(node, caller, seal.period(), null, new Page(PAGE_ROWS, cursor)),
                    CreditPage::nextCursor,
                    this::addCredits);
        }
        SealedInvoices.addOverdelivery(download, node, seal, lines -> {
            lines.forEach(line -> overdelivery.merge(line.day(), line.micros(), BigInteger::add));
            return new byte[0];
        });
        return download.add(this::rows);
    }

    /** A page of each of the first unread shards, in their order. */
    private CompletableFuture<List<Sealing.ExportedEntries>> readSome() {
        List<CompletableFuture<Sealing.ExportedEntries>> reads = unread.stream()
                .limit(SHARDS_AT_ONCE)
                .map(at -> node.allows(FormatGate.SUMMED_ENTRIES)
                        ? node.ask(at.shard, new Sealing.SumEntries(seal.period(), new Page(SUMMED_AT_ONCE, at.cursor)))
                        : node.ask(at.shard, new Sealing.ExportEntries(seal.period(), new Page(PAGE_ROWS, at.cursor))))
                .toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> reads.stream().map(CompletableFuture::resultNow).toList());
    }

    private byte[] addPages(List<Sealing.ExportedEntries> pages) {
        for (Sealing.ExportedEntries page : pages) {
            ShardId shard = unread.remove().shard;
            addEntries(page);
            if (page.nextCursor() != null) {
                unread.add(new Unread(shard, page.nextCursor()));
            }
        }
        return new byte[0];
    }

    private void addEntries(Sealing.ExportedEntries page) {
        for (ExportedRows entries = new ExportedRows(page.rows()); entries.next(); ) {
            Row entry = entries.row();
            days.computeIfAbsent(calendar.periodOf(entry.windowStartMs()), _ -> new EnumMap<>(Reason.class))
                    .computeIfAbsent(Reason.ofCode(entry.reason), _ -> new Sum())
                    .add(entry);
        }
    }

    private byte[] addCredits(CreditPage page) {
        page.entries().stream()
                .map(entry -> CreditLine.of(entry, calendar, true))
                .forEach(line -> credits.merge(
                        new CreditKey(line.servicePeriod(), line.kind()),
                        CreditSum.of(line.amountMicros()),
                        CreditSum::plus));
        return new byte[0];
    }

    private byte[] rows() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        days.forEach((day, reasons) -> reasons.forEach((reason, sum) -> rows.add(row(
                "clicks", LocalDate.ofEpochDay(day), reason, sum.amounts(), BigInteger.ZERO, BigInteger.ZERO, null))));
        credits.forEach((key, sum) -> rows.add(
                row("credits", key.servicePeriod, key.kind, Amounts.ZERO, sum.micros(), BigInteger.ZERO, null)));
        overdelivery.forEach((day, micros) -> rows.add(
                row("overdelivery", LocalDate.ofEpochDay(day), null, Amounts.ZERO, BigInteger.ZERO, micros, null)));
        BigInteger excess = overdelivery.values().stream().reduce(BigInteger.ZERO, BigInteger::add);
        InvoiceExport.requireOverdelivery(List.of(seal), excess);
        Amounts total = days.values().stream()
                .flatMap(reasons -> reasons.values().stream())
                .map(Sum::amounts)
                .reduce(Amounts.ZERO, Amounts::plus);
        InvoiceExport.requireSealed(List.of(seal), total.clicks(), total.costMicros());
        BigInteger credited =
                InvoiceExport.sealedCredits(seal, credits.values().stream().reduce(CreditSum.ZERO, CreditSum::plus));
        rows.add(row("total", null, null, total, credited, excess, rows.size()));
        return Csv.rows(rows);
    }

    private List<@Nullable Object> row(
            String type,
            @Nullable LocalDate servicePeriod,
            @Nullable Enum<?> reason,
            Amounts sum,
            BigInteger creditsMicros,
            BigInteger overdeliveryMicros,
            @Nullable Integer rowsAbove) {
        return Arrays.<@Nullable Object>asList(
                        type,
                        LocalDate.ofEpochDay(seal.period()),
                        servicePeriod,
                        reason,
                        seal.currency(),
                        sum.clicks(),
                        sum.voided(),
                        sum.costMicros(),
                        creditsMicros,
                        rowsAbove,
                        overdeliveryMicros)
                .subList(0, width);
    }
}
