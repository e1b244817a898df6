package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ClickIds;
import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** Finds the click id in an item. However an id is written, it must get the same key, or its items could change places. */
final class ItemIds {
    private static final byte[] USUAL_START = "{\"click_id\":\"".getBytes(UTF_8);

    private ItemIds() {}

    /** The key by which it is routed. */
    static long keyOf(byte[] item, int start, int end) {
        int id = plainStart(item, start);
        int stop = plainEnd(item, start, end);
        if (stop >= 0) {
            return ClickIds.key(item, id, stop - id);
        }
        byte[] text = parse(item, start, end).getBytes(UTF_8);
        return ClickIds.key(text, 0, text.length);
    }

    /** Empty if the item has none. */
    static String of(byte[] item, int start, int end) {
        int id = plainStart(item, start);
        int stop = plainEnd(item, start, end);
        return stop >= 0 ? new String(item, id, stop - id, UTF_8) : parse(item, start, end);
    }

    private static int plainStart(byte[] item, int start) {
        return HeldRows.isRow(item, start) ? HeldRows.idStart(start) : start + USUAL_START.length;
    }

    /** Negative unless the id is at its usual place, with no escape. */
    private static int plainEnd(byte[] item, int start, int end) {
        int id = plainStart(item, start);
        if (HeldRows.isRow(item, start)) {
            return id + HeldRows.idLength(item, start);
        }
        boolean isFirst = id < end && Arrays.equals(item, start, id, USUAL_START, 0, USUAL_START.length);
        int stop = isFirst ? ByteSearch.indexOfEither('"', '\\', item, id, end) : -1;
        return stop >= 0 && item[stop] == '"' ? stop : -1;
    }

    private static String parse(byte[] json, int start, int end) {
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
