package clickledger.client;

import clickledger.client.http.Response;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Reads a list that has no end, and keeps its cursor. */
final class FeedReader<T> {
    private final ClickLedgerClient client;
    private final BiFunction<Response, Consumer<String>, FeedPage<T>> reader;
    private String cursor = "";

    /** The reader tells its second argument the next cursor, as soon as it knows that another page follows. */
    FeedReader(ClickLedgerClient client, BiFunction<Response, Consumer<String>, FeedPage<T>> reader) {
        this.client = client;
        this.reader = reader;
    }

    Instant catchUp(String query, Consumer<List<T>> onPage) {
        Deque<CompletableFuture<Response>> asked = new ArrayDeque<>(List.of(ask(query, cursor)));
        while (true) {
            // The nodes make the next page while this one is read and used.
            FeedPage<T> page =
                    reader.apply(ClickLedgerClient.join(asked.remove()), next -> asked.add(ask(query, next)));
            onPage.accept(page.rows());
            cursor = page.nextCursor();
            if (page.watermark() != null) {
                return page.watermark();
            }
        }
    }

    private CompletableFuture<Response> ask(String query, String after) {
        return client.call("GET", query + "&cursor=" + after, null, true);
    }
}
