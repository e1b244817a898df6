package clickledger.server.billing;

import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Page;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.server.billing.InvoiceRoutes.Invoice;
import clickledger.server.http.Csv;
import clickledger.server.http.Download;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Every advertiser's statement of one month, as CSV. It merges the days' invoices, and holds at most a page of each day. */
final class StatementExport {
    private static final int PAGE_ROWS = 2000;
    private static final List<String> COLUMNS = List.of(
            "type",
            "month",
            "sealed_through",
            "final",
            "advertiser_id",
            "currency",
            "invoice_count",
            "clicks",
            "voided",
            "cost_micros",
            "credits_micros",
            "amount_due",
            "amount",
            "rows",
            "overdelivery_micros");

    /** One day's invoices in one ledger shard, which have been read up to an advertiser. */
    private record Unread(
            Seal seal, long afterAdvertiserId, @Nullable String cursor) {}

    private final NodeServices node;
    private final SealedMonth month;
    private final List<Seal> seals;

    /** A month from before the first campaign keeps the columns that it had. */
    private final int width;

    private final NavigableMap<Long, InvoiceSum> unwritten = new TreeMap<>();
    private InvoiceSum total = InvoiceSum.ZERO;
    private long rows;

    StatementExport(NodeServices node, SealedMonth month, List<Seal> seals) {
        this.node = node;
        this.month = month;
        this.seals = seals;
        width = COLUMNS.size() - (seals.stream().anyMatch(Seal::hasBudgets) ? 0 : 1);
    }

    Download download() {
        Download download = new Download().add(() -> Csv.rows(List.of(COLUMNS.subList(0, width))));
        for (ShardId shard : node.shardMap().ledgerShards()) {
            Queue<Unread> days = new PriorityQueue<>(Comparator.comparingLong(Unread::afterAdvertiserId));
            seals.stream()
                    .filter(seal -> seal.ledgers().get(shard).invoices() > 0)
                    .forEach(seal -> days.add(new Unread(seal, 0, null)));
            if (!days.isEmpty()) {
                download.add(
                        _ -> read(shard, days.element()),
                        _ -> days.isEmpty() ? null : "more",
                        page -> take(page, days));
            }
        }
        return download.add(() -> {
            InvoiceExport.requireSealed(seals, total.clicks(), total.costMicros());
            InvoiceExport.requireOverdelivery(seals, total.overdeliveryOrZero());
            return Csv.rows(List.of(row("total", null, total, rows)));
        });
    }

    private CompletableFuture<InvoiceReads.Invoices> read(ShardId shard, Unread day) {
        long firstNumber = day.seal.ledgers().get(shard).firstInvoiceNumber();
        return node.ask(
                shard, new InvoiceReads.ListInvoices(day.seal.period(), firstNumber, new Page(PAGE_ROWS, day.cursor)));
    }

    /** Adds the page of the day that was furthest behind, and writes the advertisers that every day has passed. */
    private byte[] take(InvoiceReads.Invoices page, Queue<Unread> days) {
        Seal seal = days.remove().seal;
        page.invoices()
                .forEach(invoice -> unwritten.merge(
                        invoice.advertiserId(), InvoiceSum.of(Invoice.of(invoice, seal)), InvoiceSum::plus));
        if (page.nextCursor() != null) {
            days.add(new Unread(seal, page.invoices().getLast().advertiserId(), page.nextCursor()));
        }
        NavigableMap<Long, InvoiceSum> whole =
                days.isEmpty() ? unwritten : unwritten.headMap(days.element().afterAdvertiserId, true);
        List<List<@Nullable Object>> written = new ArrayList<>();
        whole.forEach((advertiserId, sum) -> {
            written.add(row("statement", new Id(advertiserId), sum, null));
            total = total.plus(sum);
        });
        rows += written.size();
        whole.clear();
        return Csv.rows(written);
    }

    private List<@Nullable Object> row(
            String type, @Nullable Id advertiserId, InvoiceSum sum, @Nullable Long rowsAbove) {
        return Arrays.<@Nullable Object>asList(
                        type,
                        month.name(),
                        month.sealedThrough(),
                        month.isFinal(),
                        advertiserId,
                        node.spec().currency(),
                        sum.invoiceCount(),
                        sum.clicks(),
                        sum.voided(),
                        sum.costMicros(),
                        sum.creditsMicros(),
                        sum.amountDue(),
                        new BigDecimal(sum.amountDue(), node.spec().currencyDigits()),
                        rowsAbove,
                        sum.overdeliveryOrZero())
                .subList(0, width);
    }
}
