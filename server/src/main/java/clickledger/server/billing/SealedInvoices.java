package clickledger.server.billing;

import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.server.http.Download;
import clickledger.server.http.NodeServices;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds an advertiser's invoice of a sealed period. */
public final class SealedInvoices {
    private static final int PAGE_ROWS = 10_000;

    private SealedInvoices() {}

    /** Fails with {@code NOT_FOUND} if the period bills the advertiser nothing. */
    public static CompletableFuture<InvoiceReads.InvoiceWithLines> read(
            NodeServices node, Seal seal, long advertiserId, Page page) {
        long firstNumber =
                seal.ledgers().get(node.shardMap().ledgerShardOf(advertiserId)).firstInvoiceNumber();
        return node.askLedger(
                advertiserId, new InvoiceReads.ReadInvoice(seal.period(), firstNumber, advertiserId, page));
    }

    /** A page of the invoice's overdelivery. One that has none asks nobody. */
    static CompletableFuture<BudgetRequests.OverdeliveryLines> overdelivery(
            NodeServices node, InvoiceReads.Invoice invoice, Page page) {
        return invoice.overdelivery() == null
                ? CompletableFuture.completedFuture(BudgetRequests.OverdeliveryLines.NONE)
                : node.askLedger(
                        invoice.advertiserId(),
                        new BudgetRequests.ListOverdelivery(invoice.period(), invoice.advertiserId(), page));
    }

    /** Adds all of a period's overdelivery. */
    static void addOverdelivery(
            Download download, NodeServices node, Seal seal, Function<List<Overdelivery>, byte[]> render) {
        for (ShardId shard : node.shardMap().ledgerShards()) {
            if (seal.ledgers().get(shard).overdelivery().count() > 0) {
                download.add(
                        cursor -> node.ask(
                                shard,
                                new BudgetRequests.ListOverdelivery(seal.period(), null, new Page(PAGE_ROWS, cursor))),
                        BudgetRequests.OverdeliveryLines::nextCursor,
                        page -> render.apply(page.lines()));
            }
        }
    }

    public static CompletableFuture<Optional<InvoiceRoutes.Invoice>> find(
            NodeServices node, Seal seal, long advertiserId) {
        return read(node, seal, advertiserId, Page.first(1))
                .thenApply(found -> Optional.of(InvoiceRoutes.Invoice.of(found.invoice(), seal)))
                .exceptionallyCompose(failure -> Refusal.of(failure).code() == Refusal.Code.NOT_FOUND
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }
}
