package clickledger.server.ingest;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.ShardMap;
import clickledger.server.http.Problem;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The items of one request, sorted into parts by click shard as they are read. */
final class ParsedBatch<P extends ItemGroup> {
    /** Of one part, and of a request unless its reader allows more. */
    static final int MAX_ITEMS = 10_000;

    /** More than the most clicks can take, so only long verdicts are ever split. */
    private static final int FULL_PART_BYTES = StoreAttempts.MAX_BYTES - (1 << 20);

    /** An invalid item's result, as objects and as JSON, without its detail. */
    private static final int RESULT_BYTES = 128;

    private final ItemReader<P> reader;
    private final ShardMap map;
    private final int bodyBytes;
    private final int maxItems;
    private final List<@Nullable P> openParts;
    private final List<Routed<P>> parts = new ArrayList<>();
    private final List<ItemResult> invalid = new ArrayList<>();
    private boolean takesAnyInvalid;
    private int items;

    /**
     * A part and the id of its click shard.
     *
     * @param before the request's part for that shard that was full
     */
    record Routed<P>(int shard, P part, @Nullable P before) {}

    ParsedBatch(ItemReader<P> reader, ShardMap map, int bodyBytes) {
        this.map = map;
        int shards = map.clickShards().size();
        this.reader = reader;
        maxItems = reader.maxItems();
        this.bodyBytes = bodyBytes;
        openParts = new ArrayList<>(Collections.nCopies(shards, null));
    }

    /** For a sender that would repeat a refused request for ever. */
    void takeAnyNumberOfInvalid() {
        takesAnyInvalid = true;
    }

    boolean takesAnyInvalid() {
        return takesAnyInvalid;
    }

    ItemReader<P> reader() {
        return reader;
    }

    /** Gives the next position to the item that was read last, or to its fault. */
    void add(@Nullable String fault) {
        if (items == maxItems) {
            throw tooManyItems(maxItems);
        }
        if (fault == null) {
            reader.addTo(partFor(map.clickShardOfKey(reader.key()).index()), items);
        } else if (invalid.size() < MAX_ITEMS) {
            invalid.add(ItemResult.invalid(items, fault));
        } else if (takesAnyInvalid) {
            // One text for all, so that such a result takes no more room than a duplicate's.
            invalid.add(ItemResult.invalid(items, "one of over " + MAX_ITEMS));
        } else {
            // Two bytes make an invalid item, and its result takes a hundred times that.
            throw Problem.tooLarge(
                    "over " + MAX_ITEMS + " items are invalid, so nothing was stored. Item " + items + ": " + fault);
        }
        items++;
    }

    /** In place of {@link #add}, for a request that is one part. */
    void addWhole(int shard, P part) {
        parts.add(new Routed<>(shard, part, null));
        items = part.items();
    }

    ShardMap map() {
        return map;
    }

    static Problem tooManyItems(int maxItems) {
        return Problem.tooLarge("the request has more than the limit of " + maxItems + " items");
    }

    void clear() {
        Collections.fill(openParts, null);
        parts.clear();
        invalid.clear();
        items = 0;
    }

    int items() {
        return items;
    }

    List<Routed<P>> parts() {
        return parts;
    }

    List<ItemResult> invalid() {
        return invalid;
    }

    /** The memory for the invalid items' results, which may be a hundred times the body's. */
    long invalidBytes() {
        long bytes = 0;
        for (ItemResult result : invalid) {
            bytes += RESULT_BYTES + 2L * Objects.requireNonNull(result.detail()).length();
        }
        return bytes;
    }

    private P partFor(int shard) {
        P part = openParts.get(shard);
        if (part == null || part.items() == MAX_ITEMS || part.bytes() > FULL_PART_BYTES) {
            P full = part;
            part = reader.newPart(bodyBytes, openParts.size());
            openParts.set(shard, part);
            parts.add(new Routed<>(shard, part, full));
        }
        return part;
    }
}
