package clickledger.server.billing;

import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.core.io.Cursors;
import clickledger.core.ledger.Page;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import clickledger.server.http.RenderPool;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A page of the ledger of credits, as the control shard gave it. */
public record CreditPage(
        List<CreditEntry> entries, @Nullable String nextCursor) {
    static final CreditPage EMPTY = new CreditPage(List.of(), null);

    /** What a route reserves for each row of a page. */
    static final long ROW_BYTES = 800;

    /** Those of a row as JSON, without its texts. */
    private static final int FIXED_BYTES = 350;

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
                            return found.more() ? followedByMore(entries) : new CreditPage(entries, null);
                        },
                        RenderPool.EXECUTOR);
    }

    /** Its first entries that fit as JSON into what was reserved for so many rows: at least one. */
    CreditPage endingWithin(int rows) {
        long room = rows * ROW_BYTES;
        for (int count = 0; count < entries.size(); count++) {
            CreditEntry entry = entries.get(count);
            GivenCredit credit = entry.credit();
            room -= FIXED_BYTES
                    + Json.write(Arrays.asList(credit.id(), credit.reason(), credit.publicReason(), entry.author()))
                            .length;
            if (room < 0 && count > 0) {
                return followedByMore(entries.subList(0, count));
            }
        }
        return this;
    }

    private static CreditPage followedByMore(List<CreditEntry> entries) {
        return new CreditPage(
                List.copyOf(entries),
                Cursors.encode(new CreditCursor(entries.getLast().number())));
    }

    /** The number after which the page begins. */
    static long numberOf(@Nullable String cursor) {
        return cursor == null
                ? 0
                : Call.decodeCursor(cursor, CreditCursor.class).afterNumber();
    }
}
