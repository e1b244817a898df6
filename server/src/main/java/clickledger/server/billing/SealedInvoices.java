package clickledger.server.billing;

import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Page;
import clickledger.core.replica.Refusal;
import clickledger.core.sealing.Seal;
import clickledger.server.http.NodeServices;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds an advertiser's invoice of a sealed period. */
public final class SealedInvoices {
    private SealedInvoices() {}

    /** Fails with {@code NOT_FOUND} if the period bills the advertiser nothing. */
    public static CompletableFuture<InvoiceReads.InvoiceWithLines> read(
            NodeServices node, Seal seal, long advertiserId, Page page) {
        long firstNumber =
                seal.ledgers().get(node.shardMap().ledgerShardOf(advertiserId)).firstInvoiceNumber();
        return node.askLedger(
                advertiserId, new InvoiceReads.ReadInvoice(seal.period(), firstNumber, advertiserId, page));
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
