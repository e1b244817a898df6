package clickledger.server.billing;

import clickledger.core.credits.CreditEntry;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Page;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.server.http.Caller;
import clickledger.server.http.CampaignId;
import clickledger.server.http.Csv;
import clickledger.server.http.CsvGuard;
import clickledger.server.http.Download;
import clickledger.server.http.Id;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All of a sealed period's invoices, lines, credits or overdelivery, as one file. It holds nothing but sealed facts, so its bytes
 * are the same every time. The last row is a control total, which is written only if the rows add up to the seal.
 */
public final class InvoiceExport {
    private static final int PAGE_ROWS = 10_000;
    private static final List<String> INVOICE_COLUMNS = List.of(
            "type",
            "period",
            "number",
            "advertiser_id",
            "currency",
            "clicks",
            "voided",
            "cost_micros",
            "rounding_micros",
            "amount_due",
            "amount",
            "rows",
            "series",
            "credits_micros",
            "overdelivery_micros");
    private static final List<String> OVERDELIVERY_COLUMNS =
            List.of("type", "period", "advertiser_id", "campaign_id", "day", "currency", "amount_micros", "rows");
    private static final List<String> LINE_COLUMNS = List.of(
            "type",
            "period",
            "advertiser_id",
            "ad_id",
            "service_period",
            "currency",
            "clicks",
            "voided",
            "cost_micros",
            "rows");

    public static final List<String> CREDIT_COLUMNS = List.of(
            "type",
            "period",
            "number",
            "credit_id",
            "advertiser_id",
            "kind",
            "ad_id",
            "service_period",
            "currency",
            "amount_micros",
            "reason",
            "public_reason",
            "author",
            "received_at",
            "rows");

    private final NodeServices node;
    private final Seal seal;
    private final Format format;
    private final LocalDate period;
    private Amounts total = Amounts.ZERO;
    private BigInteger roundingMicros = BigInteger.ZERO;
    private BigInteger amountDue = BigInteger.ZERO;
    private CreditSum credited = CreditSum.ZERO;
    private BigInteger overdeliveryMicros = BigInteger.ZERO;
    private long rows;

    enum Format {
        CSV(Csv.CONTENT_TYPE),
        NDJSON("application/x-ndjson");

        final String contentType;

        Format(String contentType) {
            this.contentType = contentType;
        }
    }

    InvoiceExport(NodeServices node, Seal seal, Format format) {
        this.node = node;
        this.seal = seal;
        this.format = format;
        period = LocalDate.ofEpochDay(seal.period());
    }

    Download invoices() {
        // A period from before the first credit or campaign keeps the bytes that it had.
        List<String> columns = INVOICE_COLUMNS.subList(
                0, INVOICE_COLUMNS.size() - (seal.hasBudgets() ? 0 : seal.credits() != null ? 1 : 2));
        Download download = start(columns);
        for (ShardId shard : node.shardMap().ledgerShards()) {
            long firstNumber = seal.ledgers().get(shard).firstInvoiceNumber();
            download.add(
                    cursor -> node.ask(
                            shard,
                            new InvoiceReads.ListInvoices(seal.period(), firstNumber, new Page(PAGE_ROWS, cursor))),
                    InvoiceReads.Invoices::nextCursor,
                    page -> render(
                            columns, page.invoices().stream().map(this::row).toList()));
        }
        return download.add(() -> end(
                columns,
                Arrays.asList(
                        "total",
                        period,
                        null,
                        null,
                        seal.currency(),
                        total.clicks(),
                        total.voided(),
                        total.costMicros(),
                        roundingMicros,
                        amountDue,
                        amount(amountDue),
                        rows,
                        ClusterSpec.seriesOf(seal.clusterId()),
                        sealedCredits(seal, credited),
                        sealedOverdelivery())));
    }

    Download overdelivery() {
        Download download = start(OVERDELIVERY_COLUMNS);
        SealedInvoices.addOverdelivery(
                download,
                node,
                seal,
                lines -> render(
                        OVERDELIVERY_COLUMNS, lines.stream().map(this::row).toList()));
        return download.add(() -> render(
                OVERDELIVERY_COLUMNS,
                List.of(Arrays.<@Nullable Object>asList(
                        "total", period, null, null, null, seal.currency(), sealedOverdelivery(), rows))));
    }

    private List<@Nullable Object> row(Overdelivery line) {
        rows++;
        overdeliveryMicros = overdeliveryMicros.add(line.micros());
        return Arrays.asList(
                "overdelivery",
                period,
                new Id(line.advertiserId()),
                new CampaignId(line.campaignId()),
                LocalDate.ofEpochDay(line.day()),
                seal.currency(),
                line.micros(),
                null);
    }

    private BigInteger sealedOverdelivery() {
        requireOverdelivery(List.of(seal), overdeliveryMicros);
        return overdeliveryMicros;
    }

    static void requireOverdelivery(List<Seal> seals, BigInteger micros) {
        if (!micros.equals(
                seals.stream().map(seal -> seal.overdelivery().micros()).reduce(BigInteger.ZERO, BigInteger::add))) {
            throw new IllegalStateException(
                    "the overdelivery adds up to " + micros + " micros, which is not what was sealed");
        }
    }

    Download lines() {
        Download download = start(LINE_COLUMNS);
        for (ShardId shard : node.shardMap().ledgerShards()) {
            download.add(
                    cursor -> node.ask(shard, new InvoiceReads.ListLines(seal.period(), new Page(PAGE_ROWS, cursor))),
                    InvoiceReads.Lines::nextCursor,
                    page -> render(
                            LINE_COLUMNS, page.lines().stream().map(this::row).toList()));
        }
        return download.add(() -> end(
                LINE_COLUMNS,
                Arrays.asList(
                        "total",
                        period,
                        null,
                        null,
                        null,
                        seal.currency(),
                        total.clicks(),
                        total.voided(),
                        total.costMicros(),
                        rows)));
    }

    Download credits(Caller caller) {
        Download download = start(CREDIT_COLUMNS);
        if (seal.creditSum().count() > 0) {
            download.add(
                    cursor -> CreditPage.billed(node, caller, seal.period(), null, new Page(PAGE_ROWS, cursor)),
                    CreditPage::nextCursor,
                    page -> render(
                            CREDIT_COLUMNS,
                            page.entries().stream().map(this::row).toList()));
        }
        return download.add(() -> render(
                CREDIT_COLUMNS,
                List.of(Arrays.<@Nullable Object>asList(
                        "total",
                        period,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        seal.currency(),
                        sealedCredits(seal, credited),
                        null,
                        null,
                        null,
                        null,
                        credited.count()))));
    }

    /** The sum of the credits in the rows, if it is the seal's. */
    static BigInteger sealedCredits(Seal seal, CreditSum credited) {
        if (!credited.equals(seal.creditSum())) {
            throw new IllegalStateException("the credits of " + BillingCalendar.name(seal.period()) + " add up to "
                    + credited + ", which is not what was sealed");
        }
        return credited.micros();
    }

    private List<@Nullable Object> row(CreditEntry entry) {
        CreditRoutes.CreditLine line =
                CreditRoutes.CreditLine.of(entry, node.spec().calendar(), true);
        credited = credited.plus(CreditSum.of(line.amountMicros()));
        return Arrays.asList(
                "credit",
                period,
                line.number(),
                line.creditId(),
                line.advertiserId(),
                line.kind(),
                line.adId(),
                line.servicePeriod(),
                seal.currency(),
                line.amountMicros(),
                line.reason(),
                line.publicReason(),
                line.author(),
                line.receivedAt(),
                null);
    }

    private List<@Nullable Object> row(InvoiceReads.Invoice invoice) {
        Amounts billed = count(invoice.total());
        roundingMicros = roundingMicros.add(invoice.roundingMicros());
        amountDue = amountDue.add(invoice.amountDue());
        credited = credited.plus(invoice.creditSum());
        overdeliveryMicros = overdeliveryMicros.add(invoice.overdeliverySum().micros());
        return Arrays.asList(
                "invoice",
                period,
                invoice.number(),
                new Id(invoice.advertiserId()),
                seal.currency(),
                billed.clicks(),
                billed.voided(),
                billed.costMicros(),
                invoice.roundingMicros(),
                invoice.amountDue(),
                amount(invoice.amountDue()),
                null,
                ClusterSpec.seriesOf(seal.clusterId()),
                invoice.creditSum().micros(),
                invoice.overdeliverySum().micros());
    }

    private List<@Nullable Object> row(InvoiceReads.Line line) {
        Amounts billed = count(line.total());
        return Arrays.asList(
                "line",
                period,
                new Id(line.advertiserId()),
                new Id(line.adId()),
                LocalDate.ofEpochDay(line.servicePeriod()),
                seal.currency(),
                billed.clicks(),
                billed.voided(),
                billed.costMicros(),
                null);
    }

    private Amounts count(Amounts billed) {
        rows++;
        total = total.plus(billed);
        return billed;
    }

    private BigDecimal amount(BigInteger minorUnits) {
        return new BigDecimal(minorUnits, node.spec().currencyDigits());
    }

    private Download start(List<String> columns) {
        return format == Format.CSV ? new Download().add(() -> Csv.rows(List.of(columns))) : new Download();
    }

    private byte[] end(List<String> columns, List<@Nullable Object> control) {
        requireSealed(List.of(seal), total.clicks(), total.costMicros());
        return render(columns, List.of(control));
    }

    static void requireSealed(List<Seal> seals, long clicks, BigInteger costMicros) {
        if (clicks != seals.stream().mapToLong(Seal::clicks).sum()
                || !costMicros.equals(seals.stream().map(Seal::costMicros).reduce(BigInteger.ZERO, BigInteger::add))) {
            throw new IllegalStateException("the rows of "
                    + seals.stream()
                            .map(seal -> BillingCalendar.name(seal.period()))
                            .toList() + " add up to " + clicks + " clicks and " + costMicros
                    + " micros, which is not what was sealed");
        }
    }

    private byte[] render(List<String> columns, List<List<@Nullable Object>> page) {
        if (format == Format.CSV) {
            return Csv.guardedRows(
                    page.stream().map(row -> CsvGuard.guardedRow(columns, row)).toList());
        }
        return Json.writeLines(page.stream().map(row -> fields(columns, row)).toList());
    }

    private static Map<String, Object> fields(List<String> columns, List<@Nullable Object> row) {
        Map<String, Object> fields = LinkedHashMap.newLinkedHashMap(columns.size());
        for (int column = 0; column < columns.size(); column++) {
            Object value = row.get(column);
            // A decimal goes out as text, so that no reader makes it floating point.
            if (value != null) {
                fields.put(columns.get(column), value instanceof BigDecimal decimal ? decimal.toPlainString() : value);
            }
        }
        return fields;
    }
}
