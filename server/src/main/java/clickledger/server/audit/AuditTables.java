package clickledger.server.audit;

import clickledger.core.credits.Credit;
import clickledger.core.credits.CreditEntry;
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
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.recount.audit.Table;
import clickledger.server.billing.CreditPage;
import clickledger.server.http.Caller;
import clickledger.server.http.NodeServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One ledger's part of a sealed period, as rows in the order of {@link Table#columns}. */
record AuditTables(NodeServices node, Caller caller, Seal seal, ShardId shard, Executor formatting) {
    record Rows(List<List<String>> rows, @Nullable String nextCursor) {}

    CompletableFuture<Rows> read(Table table, Page page) {
        return switch (table) {
            case ENTRIES -> entries(page);
            case PUBLISHES -> chain(page, this::link);
            case ADJUSTMENTS -> chain(page, AuditTables::adjustments);
            case INVOICES -> invoices(page);
            case LINES -> lines(page);
            case CREDITS -> credits(page);
            case CAMPAIGN_DAYS, CAMPAIGN_TOTALS, CAMPAIGNS, CAMPAIGN_ADS ->
                budgets(BudgetStatement.Table.valueOf(table.name()), page);
        };
    }

    private CompletableFuture<Rows> entries(Page page) {
        // Up to 10,000 rows are unpacked, which is too long for the thread that delivers the answer.
        return node.ask(shard, new Sealing.ExportEntries(seal.period(), page))
                .thenApplyAsync(
                        answer -> {
                            List<List<String>> rows = new ArrayList<>();
                            for (ExportedRows cursor = new ExportedRows(answer.rows()); cursor.next(); ) {
                                Row entry = cursor.row();
                                Amounts delta = entry.amounts();
                                rows.add(row(
                                        entry.publish,
                                        entry.advertiserId,
                                        entry.adId,
                                        entry.windowStartMs(),
                                        Reason.ofCode(entry.reason).label(),
                                        delta.clicks(),
                                        delta.voided(),
                                        delta.costMicros()));
                            }
                            return new Rows(rows, answer.nextCursor());
                        },
                        formatting);
    }

    private CompletableFuture<Rows> chain(Page page, Function<Publish, Stream<List<String>>> rowsOf) {
        return node.ask(shard, new Sealing.ExportChain(seal.period(), page))
                .thenApplyAsync(
                        answer -> new Rows(
                                answer.publishes().stream().flatMap(rowsOf).toList(), answer.nextCursor()),
                        formatting);
    }

    private Stream<List<String>> link(Publish publish) {
        return publish.links().stream()
                .filter(link -> link.period() == seal.period())
                .map(link -> row(
                        publish.number(), publish.watermarkMs(), publish.recordedAtMs(), link.entries(), link.hash()));
    }

    private static Stream<List<String>> adjustments(Publish publish) {
        return publish.adjustments().stream()
                .map(adjustment -> row(
                        publish.number(),
                        publish.round(),
                        adjustment.advertiserId(),
                        adjustment.adId(),
                        adjustment.minute() * Row.MINUTE_MS,
                        adjustment.evidence()));
    }

    private CompletableFuture<Rows> invoices(Page page) {
        long firstNumber = seal.ledgers().get(shard).firstInvoiceNumber();
        return node.ask(shard, new InvoiceReads.ListInvoices(seal.period(), firstNumber, page))
                .thenApplyAsync(
                        answer -> new Rows(
                                answer.invoices().stream()
                                        .map(invoice -> row(
                                                invoice.number(),
                                                invoice.advertiserId(),
                                                invoice.total().clicks(),
                                                invoice.total().voided(),
                                                invoice.total().costMicros(),
                                                invoice.priorMicros(),
                                                invoice.amountDue(),
                                                invoice.roundingMicros(),
                                                ClusterSpec.seriesOf(seal.clusterId()),
                                                seal.commitsToTables()
                                                        ? InvoiceTree.salt(node.spec(), seal.clusterId(), invoice)
                                                        : ""))
                                        .toList(),
                                answer.nextCursor()),
                        formatting);
    }

    private CompletableFuture<Rows> lines(Page page) {
        return node.ask(shard, new InvoiceReads.ListLines(seal.period(), page))
                .thenApplyAsync(
                        answer -> new Rows(
                                answer.lines().stream()
                                        .map(line -> row(
                                                line.advertiserId(),
                                                line.adId(),
                                                BillingCalendar.name(line.servicePeriod()),
                                                line.total().clicks(),
                                                line.total().voided(),
                                                line.total().costMicros()))
                                        .toList(),
                                answer.nextCursor()),
                        formatting);
    }

    private CompletableFuture<Rows> budgets(BudgetStatement.Table table, Page page) {
        if (seal.ledgers().get(shard).budgets() == null) {
            return CompletableFuture.completedFuture(new Rows(List.of(), null));
        }
        return node.ask(shard, new BudgetRequests.ExportTable(seal.period(), table, page))
                .thenApplyAsync(
                        text -> new Rows(
                                text.lines()
                                        .lines()
                                        .map(line -> List.of(line.split(",", -1)))
                                        .toList(),
                                text.nextCursor()),
                        formatting);
    }

    private CompletableFuture<Rows> credits(Page page) {
        if (seal.credits() == null) {
            return CompletableFuture.completedFuture(new Rows(List.of(), null));
        }
        return CreditPage.billed(node, caller, seal.period(), null, page)
                .thenApply(read -> new Rows(
                        read.entries().stream().map(AuditTables::creditRow).toList(), read.nextCursor()));
    }

    private static List<String> creditRow(CreditEntry entry) {
        Credit credit = entry.credit();
        return row(
                entry.number(),
                entry.stampMs(),
                credit.advertiserId(),
                credit.amountMicros(),
                credit.kind().label(),
                Objects.requireNonNullElse(credit.adId(), 0L),
                credit.servicePeriod() == null ? "" : BillingCalendar.name(credit.servicePeriod()),
                credit.id(),
                entry.author(),
                credit.reason(),
                Objects.requireNonNullElse(credit.publicReason(), ""));
    }

    private static List<String> row(Object... values) {
        return Stream.of(values).map(String::valueOf).toList();
    }
}
