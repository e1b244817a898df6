package clickledger.client;

import clickledger.blocks.ColumnPage;
import clickledger.client.http.Response;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A page of a list that has no end. It is read as a stream, since a tree of its rows would cost more than the node's whole work.
 *
 * @param watermark null unless it has caught up
 */
record FeedPage<T>(
        List<T> rows, String nextCursor, @Nullable Instant watermark) {
    /**
     * Reads a node's answer.
     *
     * @param row reads the object at whose start the parser stands
     * @param onMore is given the cursor as soon as it is known that another page follows, which may be before the rows
     */
    static <T> FeedPage<T> read(Response response, String field, Function<JsonParser, T> row, Consumer<String> onMore) {
        if (response.status() != 200) {
            throw ApiException.of(response);
        }
        List<T> rows = null;
        String cursor = null;
        Boolean caughtUp = null;
        String watermark = null;
        try (JsonParser json = ClientJson.MAPPER.createParser(response.body())) {
            json.nextToken();
            boolean told = false;
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                if (json.nextToken() == JsonToken.START_ARRAY && name.equals(field)) {
                    rows = new ArrayList<>();
                    while (json.nextToken() != JsonToken.END_ARRAY) {
                        rows.add(row.apply(json));
                    }
                }
                switch (name) {
                    case "next_cursor" -> cursor = json.getValueAsString();
                    case "caught_up" -> caughtUp = json.getBooleanValue();
                    case "watermark" -> watermark = json.getValueAsString();
                    default -> json.skipChildren();
                }
                if (!told && cursor != null && Boolean.FALSE.equals(caughtUp)) {
                    told = true;
                    onMore.accept(cursor);
                }
            }
        } catch (JacksonException | IllegalArgumentException e) {
            throw ApiException.notFromANode(response, "a page of " + field);
        }
        if (rows == null || cursor == null || caughtUp == null || (caughtUp && watermark == null)) {
            throw ApiException.notFromANode(response, "a page of " + field);
        }
        return new FeedPage<>(rows, cursor, caughtUp ? Instant.parse(watermark) : null);
    }

    /** The same for a page of columns. */
    static <T> FeedPage<T> readColumns(Response response, Function<ColumnPage, T> row, Consumer<String> onMore) {
        ColumnPage page;
        try {
            page = new ColumnPage(response.body());
        } catch (IllegalArgumentException e) {
            throw ApiException.notFromANode(response, "a whole page of columns");
        }
        String cursor = Objects.requireNonNull(page.nextCursor());
        Long watermarkMs = page.watermarkMs();
        if (watermarkMs == null) {
            onMore.accept(cursor);
        }
        List<T> rows = new ArrayList<>(page.rows());
        while (rows.size() < page.rows()) {
            rows.add(row.apply(page));
        }
        return new FeedPage<>(rows, cursor, watermarkMs == null ? null : Instant.ofEpochMilli(watermarkMs));
    }
}
