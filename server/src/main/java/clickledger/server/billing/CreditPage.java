package clickledger.server.billing;

import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.CreditRequests;
import clickledger.core.io.Cursors;
import clickledger.core.ledger.Page;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import clickledger.server.http.NodeServices;
import clickledger.server.http.RenderPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A page of the ledger of credits, as the control shard gave it. */
public record CreditPage(
        List<CreditEntry> entries, @Nullable String nextCursor) {
    static final CreditPage EMPTY = new CreditPage(List.of(), null);

    private record CreditCursor(long afterNumber) {}

    /** Of the credits that are billed to a period, for one advertiser or for all. It takes a turn among the caller's reads. */
    public static CompletableFuture<CreditPage> billed(
            NodeServices node, Caller caller, int period, @Nullable Long advertiserId, Page page) {
        return read(
                node,
                new CreditRequests.ListEntries(
                        caller.name(), advertiserId, period, numberOf(page.cursor()), page.limit()));
    }

    /** Gives each entry from the request's page to the last, in order. */
    static CompletableFuture<Done> forEach(
            NodeServices node, CreditRequests.ListEntries request, Consumer<CreditEntry> into) {
        return read(node, request).thenCompose(page -> {
            page.entries().forEach(into);
            return page.nextCursor() == null
                    ? CompletableFuture.completedFuture(Done.DONE)
                    : forEach(node, request.after(numberOf(page.nextCursor())), into);
        });
    }

    /** It completes off the network threads. */
    static CompletableFuture<CreditPage> read(NodeServices node, Request<CreditRequests.Entries> request) {
        return node.ask(ShardId.CONTROL, request)
                .thenApplyAsync(
                        found -> {
                            List<CreditEntry> entries = found.unpack();
                            return new CreditPage(
                                    entries,
                                    found.more()
                                            ? Cursors.encode(new CreditCursor(
                                                    entries.getLast().number()))
                                            : null);
                        },
                        RenderPool.EXECUTOR);
    }

    /** The number after which the page begins. */
    static long numberOf(@Nullable String cursor) {
        return cursor == null
                ? 0
                : Call.decodeCursor(cursor, CreditCursor.class).afterNumber();
    }
}
