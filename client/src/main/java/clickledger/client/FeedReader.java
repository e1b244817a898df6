package clickledger.client;

import clickledger.client.http.Response;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.core.JsonParser;

/** Reads a list that has no end, and keeps its cursor. */
final class FeedReader<T> {
    private final ClickLedgerClient client;
    private final String query;
    private final String field;
    private final Function<JsonParser, T> row;
    private String cursor = "";

    FeedReader(ClickLedgerClient client, String query, String field, Function<JsonParser, T> row) {
        this.client = client;
        this.query = query;
        this.field = field;
        this.row = row;
    }

    Instant catchUp(Consumer<List<T>> onPage) {
        Deque<CompletableFuture<Response>> asked = new ArrayDeque<>(List.of(ask(cursor)));
        while (true) {
            // The nodes make the next page while this one is read and used.
            FeedPage<T> page =
                    FeedPage.read(ClickLedgerClient.join(asked.remove()), field, row, next -> asked.add(ask(next)));
            onPage.accept(page.rows());
            cursor = page.nextCursor();
            if (page.watermark() != null) {
                return page.watermark();
            }
        }
    }

    private CompletableFuture<Response> ask(String after) {
        return client.call("GET", query + "&cursor=" + after, null, true);
    }
}
