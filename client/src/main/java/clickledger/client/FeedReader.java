package clickledger.client;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Reads a list that has no end, and keeps its cursor. */
final class FeedReader<T> {
    private final ClickLedgerClient client;
    private final String query;
    private final String field;
    private final Function<JsonNode, T> row;
    private String cursor = "";

    FeedReader(ClickLedgerClient client, String query, String field, Function<JsonNode, T> row) {
        this.client = client;
        this.query = query;
        this.field = field;
        this.row = row;
    }

    Instant catchUp(Consumer<List<T>> onPage) {
        while (true) {
            JsonNode page = client.get(query + "&cursor=" + cursor);
            onPage.accept(page.required(field).valueStream().map(row).toList());
            cursor = page.required("next_cursor").stringValue();
            if (page.required("caught_up").booleanValue()) {
                return Instant.parse(page.required("watermark").stringValue());
            }
        }
    }
}
