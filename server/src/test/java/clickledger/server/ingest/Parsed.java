package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.PackedBody;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.requests.StoreAttempts;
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
    static final ShardMap MAP = ShardMap.initial(3, 1);

    static Parsed of(String body, BodyFormat format) {
        return of(body.getBytes(UTF_8), format);
    }

    static Parsed of(byte[] body, BodyFormat format) {
        ParsedBatch<ClickPart> batch = new ParsedBatch<>(reader(), MAP, body.length);
        BatchParser.parse(inUsedArray(body), format, batch);
        return of(batch);
    }

    static Parsed ofPacked(byte[] body) {
        return of(unpack(body));
    }

    static List<StoreAttempts> messagesOf(byte[] packed) {
        return unpack(packed).parts().stream()
                .map(routed -> ClickPart.join(List.of(routed.part())))
                .toList();
    }

    static ParsedBatch<ClickPart> unpack(byte[] packed) {
        ClickReader reader = reader();
        ItemBody body = reader.open(inUsedArray(packed), PackedBody.MEDIA_TYPE);
        ParsedBatch<ClickPart> batch = new ParsedBatch<>(reader, MAP, body.jsonBytes());
        body.readInto(batch);
        return batch;
    }

    private static ClickReader reader() {
        return new ClickReader("USD", new KnownLayouts());
    }

    /** A body's array may be longer than it, and hold the rest of an earlier one. */
    private static Bytes inUsedArray(byte[] body) {
        byte[] stale = ("]\n" + TestClient.click("stale")).getBytes(UTF_8);
        byte[] array = Arrays.copyOf(body, body.length + stale.length);
        System.arraycopy(stale, 0, array, body.length, stale.length);
        return new Bytes(array, body.length);
    }

    private static Parsed of(ParsedBatch<ClickPart> batch) {
        Parsed parsed = new Parsed(new TreeMap<>(), new TreeMap<>(), batch.items());
        for (ParsedBatch.Routed<ClickPart> routed : batch.parts()) {
            StoreAttempts message = ClickPart.join(List.of(routed.part()));
            AttemptRows rows = new AttemptRows(message.rows());
            assertThat(message.digest()).isEqualTo(EntryDigest.of(rows.again()));
            for (int item = 0; rows.next(); item++) {
                assertThat(MAP.clickShardOf(rows.toAttempt().clickId()).index()).isEqualTo(routed.shard());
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
