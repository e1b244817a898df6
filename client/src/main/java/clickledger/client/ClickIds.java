package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.http.Routes;
import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** Finds the click id in an item's JSON. However an id is written, it must get the same leader, or its items could change places. */
final class ClickIds {
    private static final byte[] USUAL_START = "{\"click_id\":\"".getBytes(UTF_8);

    private ClickIds() {}

    static int leader(Routes routes, byte[] json, int start, int end) {
        int id = start + USUAL_START.length;
        if (id < end && Arrays.equals(json, start, id, USUAL_START, 0, USUAL_START.length)) {
            int stop = ByteSearch.indexOfEither('"', '\\', json, id, end);
            if (stop >= 0 && json[stop] == '"') {
                return routes.leaderOfClick(json, id, stop - id);
            }
        }
        byte[] text = of(json, start, end).getBytes(UTF_8);
        return routes.leaderOfClick(text, 0, text.length);
    }

    /** Empty if the item has none. */
    static String of(byte[] json, int start, int end) {
        try (JsonParser item = ClientJson.MAPPER.createParser(json, start, end - start)) {
            item.nextToken();
            for (String name = item.nextName(); name != null; name = item.nextName()) {
                item.nextToken();
                if (name.equals("click_id")) {
                    return item.getValueAsString("");
                }
                item.skipChildren();
            }
            return "";
        } catch (JacksonException malformed) {
            return "";
        }
    }
}
