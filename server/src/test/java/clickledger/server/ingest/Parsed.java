package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ShardMap;
import clickledger.server.http.Bytes;
import clickledger.server.http.TestClient;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the parser made of a body of clicks, by position. */
record Parsed(Map<Integer, Attempt> attempts, Map<Integer, String> faults, int items) {
    static Parsed of(String body, BodyFormat format) {
        return of(body.getBytes(UTF_8), format);
    }

    static Parsed of(byte[] body, BodyFormat format) {
        ParsedBatch<ClickPart> batch =
                new ParsedBatch<>(new ClickReader("USD", new KnownLayouts()), ShardMap.initial(3, 1), body.length);
        // A body's array may be longer than it, and hold the rest of an earlier one.
        byte[] stale = ("]\n" + TestClient.click("stale")).getBytes(UTF_8);
        byte[] array = Arrays.copyOf(body, body.length + stale.length);
        System.arraycopy(stale, 0, array, body.length, stale.length);
        BatchParser.parse(new Bytes(array, body.length), format, batch);
        Parsed parsed = new Parsed(new TreeMap<>(), new TreeMap<>(), batch.items());
        for (ParsedBatch.Routed<ClickPart> routed : batch.parts()) {
            AttemptRows rows =
                    new AttemptRows(ClickPart.join(List.of(routed.part())).rows());
            for (int item = 0; rows.next(); item++) {
                parsed.attempts.put(routed.part().indexOf(item), rows.toAttempt());
            }
        }
        batch.invalid().forEach(result -> parsed.faults.put(result.index(), result.detail()));
        return parsed;
    }

    Map<Integer, String> ids() {
        Map<Integer, String> ids = new TreeMap<>();
        attempts.forEach((index, attempt) -> ids.put(index, attempt.clickId()));
        return ids;
    }
}
