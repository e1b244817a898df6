package clickledger.server.audit;

import clickledger.blocks.ColumnPage;
import clickledger.blocks.ColumnWriter;
import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.GivenCredit;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.ExportedRows;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.InvoiceTree;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.ledger.budgets.BudgetStatement;
import clickledger.core.ledger.store.Row;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.recount.audit.Column;
import clickledger.recount.audit.Table;
import clickledger.server.billing.CreditPage;
import clickledger.server.http.Caller;
import clickledger.server.http.NodeServices;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One ledger's part of a sealed period, as {@link ColumnPage}s in the order of {@link Table#columns}. */
record AuditTables(NodeServices node, Caller caller, Seal seal, ShardId shard, Executor formatting) {
    private static final List<String> REASONS = IntStream.range(0, Reason.values().length)
            .mapToObj(code -> Reason.ofCode(code).label())
            .toList();

    CompletableFuture<byte[]> read(Table table, Page page) {
        ColumnWriter rows = new ColumnWriter(table.columns().size());
        CompletableFuture<Optional<String>> nextCursor = switch (table) {
            case ENTRIES -> ask(new Sealing.ExportEntries(seal.period(), page), answer -> entries(answer, rows));
            case PUBLISHES -> chain(page, publish -> link(publish, rows));
            case ADJUSTMENTS -> chain(page, publish -> adjustments(publish, rows));
            case INVOICES ->
                ask(
                        new InvoiceReads.ListInvoices(
                                seal.period(), seal.ledgers().get(shard).firstInvoiceNumber(), page),
                        answer -> invoices(answer, rows));
            case LINES -> ask(new InvoiceReads.ListLines(seal.period(), page), answer -> lines(answer, rows));
            case CREDITS -> credits(page, rows);
            case CAMPAIGN_DAYS, CAMPAIGN_TOTALS, CAMPAIGNS, CAMPAIGN_ADS -> budgets(table, page, rows);
        };
        return nextCursor.thenApply(cursor -> rows.finish(cursor.orElse(null)));
    }

    static List<List<String>> asText(Table table, ColumnPage page) {
        List<Column> columns = table.typedColumns();
        return Stream.generate(() -> IntStream.range(0, columns.size())
                        .mapToObj(column -> switch (columns.get(column).type()) {
                            case NUMBER, TIME -> Long.toString(page.number(column));
                            case DAY -> BillingCalendar.name((int) page.number(column));
                            case MONEY -> page.money(column).toString();
                            case TEXT -> page.text(column);
                        })
                        .toList())
                .limit(page.rows())
                .toList();
    }

    /** Up to 10,000 rows are unpacked, which is too long for the thread that delivers the answer. Gives the next cursor. */
    private <R> CompletableFuture<Optional<String>> ask(Request<R> request, Function<R, @Nullable String> write) {
        return node.ask(shard, request).thenApplyAsync(answer -> Optional.ofNullable(write.apply(answer)), formatting);
    }

    private static @Nullable String entries(Sealing.ExportedEntries answer, ColumnWriter rows) {
        for (ExportedRows cursor = new ExportedRows(answer.rows()); cursor.next(); ) {
            Row entry = cursor.row();
            rows.number(entry.publish)
                    .number(entry.advertiserId)
                    .number(entry.adId)
                    .number(entry.windowStartMs())
                    .text(REASONS.get(entry.reason));
            write(entry.amounts(), rows);
        }
        return answer.nextCursor();
    }

    private CompletableFuture<Optional<String>> chain(Page page, Consumer<Publish> write) {
        return ask(new Sealing.ExportChain(seal.period(), page), answer -> {
            answer.publishes().forEach(write);
            return answer.nextCursor();
        });
    }

    private void link(Publish publish, ColumnWriter rows) {
        for (Publish.Link link : publish.links()) {
            if (link.period() == seal.period()) {
                rows.number(publish.number())
                        .number(publish.watermarkMs())
                        .number(publish.recordedAtMs())
                        .number(link.entries())
                        .text(link.hash());
            }
        }
    }

    private static void adjustments(Publish publish, ColumnWriter rows) {
        publish.adjustments()
                .forEach(adjustment -> rows.number(publish.number())
                        .number(publish.round())
                        .number(adjustment.advertiserId())
                        .number(adjustment.adId())
                        .number(adjustment.minute() * Row.MINUTE_MS)
                        .text(adjustment.evidence()));
    }

    private @Nullable String invoices(InvoiceReads.Invoices answer, ColumnWriter rows) {
        answer.invoices().forEach(invoice -> {
            write(invoice.total(), rows.number(invoice.number()).number(invoice.advertiserId()));
            rows.money(invoice.priorMicros())
                    .money(invoice.amountDue())
                    .money(invoice.roundingMicros())
                    .text(ClusterSpec.seriesOf(seal.clusterId()))
                    .text(seal.commitsToTables() ? InvoiceTree.salt(node.spec(), seal.clusterId(), invoice) : "");
        });
        return answer.nextCursor();
    }

    private static @Nullable String lines(InvoiceReads.Lines answer, ColumnWriter rows) {
        answer.lines()
                .forEach(line -> write(
                        line.total(),
                        rows.number(line.advertiserId()).number(line.adId()).number(line.servicePeriod())));
        return answer.nextCursor();
    }

    private static void write(Amounts amounts, ColumnWriter rows) {
        rows.number(amounts.clicks()).number(amounts.voided()).money(amounts.costMicros());
    }

    private CompletableFuture<Optional<String>> budgets(Table table, Page page, ColumnWriter rows) {
        if (seal.ledgers().get(shard).budgets() == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        List<Column> columns = table.typedColumns();
        return ask(
                new BudgetRequests.ExportTable(seal.period(), BudgetStatement.Table.valueOf(table.name()), page),
                text -> {
                    text.lines().lines().forEach(line -> parse(line.split(",", -1), columns, rows));
                    return text.nextCursor();
                });
    }

    private static void parse(String[] values, List<Column> columns, ColumnWriter rows) {
        for (int column = 0; column < values.length; column++) {
            String value = values[column];
            switch (columns.get(column).type()) {
                case NUMBER, TIME -> rows.number(Long.parseLong(value));
                case DAY -> rows.number(LocalDate.parse(value).toEpochDay());
                case MONEY -> rows.money(new BigInteger(value));
                case TEXT -> rows.text(value);
            }
        }
    }

    private CompletableFuture<Optional<String>> credits(Page page, ColumnWriter rows) {
        if (seal.credits() == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return CreditPage.billed(node, caller, seal.period(), null, page).thenApply(read -> {
            read.entries().forEach(entry -> write(entry, rows));
            return Optional.ofNullable(read.nextCursor());
        });
    }

    private static void write(CreditEntry entry, ColumnWriter rows) {
        GivenCredit credit = entry.credit();
        rows.number(entry.number())
                .number(entry.stampMs())
                .number(credit.advertiserId())
                .number(credit.amountMicros())
                .text(credit.kind().label())
                .number(Objects.requireNonNullElse(credit.adId(), 0L))
                .text(credit.servicePeriod() == null ? "" : BillingCalendar.name(credit.servicePeriod()))
                .text(credit.id())
                .text(entry.author())
                .text(credit.reason())
                .text(Objects.requireNonNullElse(credit.publicReason(), ""));
    }
}
