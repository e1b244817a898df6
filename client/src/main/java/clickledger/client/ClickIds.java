package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.http.Routes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** Finds the click id in an item's JSON. However an id is written, it must get the same leader, or its items could change places. */
final class ClickIds {
    private static final byte[] USUAL_START = "{\"click_id\":\"".getBytes(UTF_8);
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private ClickIds() {}

    static int leader(Routes routes, byte[] json, int start, int end) {
        int id = start + USUAL_START.length;
        if (id < end && Arrays.equals(json, start, id, USUAL_START, 0, USUAL_START.length)) {
            int stop = quoteOrEscape(json, id, end);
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

    /** Searches eight bytes at a time. Gives -1 if there is none, or only in the last few bytes. */
    private static int quoteOrEscape(byte[] json, int from, int end) {
        for (int at = from; at + Long.BYTES <= end; at += Long.BYTES) {
            long word = (long) WORDS.get(json, at);
            long found = zeroBytes(word ^ ('"' * EACH_BYTE)) | zeroBytes(word ^ ('\\' * EACH_BYTE));
            if (found != 0) {
                return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
            }
        }
        return -1;
    }

    /** The lowest bit that is set lies in the first byte that is zero. */
    private static long zeroBytes(long word) {
        return (word - EACH_BYTE) & ~word & (EACH_BYTE << (Byte.SIZE - 1));
    }
}
