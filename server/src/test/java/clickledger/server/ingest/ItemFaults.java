package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.ShardMap;
import clickledger.server.http.Bytes;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is wrong with one item, by each way of reading it. */
final class ItemFaults {
    private ItemFaults() {}

    /** The scanner reads it alone. After a line that it declines Jackson does, with the whole body or item by item. */
    static @Nullable String of(Supplier<ItemReader<?>> readers, String item) {
        List<String> faults = Stream.of("", "7\n", "{ not JSON\n")
                .map(before -> parse(readers.get(), before + item + "\n"))
                .map(batch -> batch.parts().isEmpty()
                        ? String.valueOf(batch.invalid().getLast().detail())
                        : "")
                .distinct()
                .toList();
        assertThat(faults).as(item).hasSize(1);
        return faults.getFirst().isEmpty() ? null : faults.getFirst();
    }

    static ParsedBatch<?> parse(ItemReader<?> reader, String lines) {
        ParsedBatch<?> batch = new ParsedBatch<>(reader, ShardMap.initial(1, 1), 0);
        BatchParser.parse(Bytes.of(lines.getBytes(UTF_8)), BodyFormat.NDJSON, batch);
        return batch;
    }
}
