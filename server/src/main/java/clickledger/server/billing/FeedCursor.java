package clickledger.server.billing;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.io.Cursors;
import clickledger.core.migration.Migration;
import clickledger.core.model.ByShard;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Call;
import clickledger.server.http.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A place in each ledger shard's own feed. An empty place is the start. Readers keep cursors for ever, and the names of
 * these records are in their checksums.
 *
 * <p>A cursor travels in the request line. A place is one number between two of its shard's slices, and six within one,
 * so the cursor stays short enough for any number of shards as long as few are {@link #mustStayAt within a slice}.
 *
 * @param nextShard whose turn it is
 */
public record FeedCursor(String clusterId, int nextShard, ByShard<String> places) {
    /** What fits the request line of every release. */
    private static final int MAX_PLAIN_CHARACTERS = 4000;

    private static final int MAX_WITHIN_SLICES = 8;
    private static final String PLACES = "feed entries";
    private static final int PLACE_NUMBERS = 6;

    /** The form of a cursor that would be too long otherwise. Older releases don't know it. */
    record PackedFeedCursor(String clusterId, int nextShard, byte[] places) {}

    public static FeedCursor of(String text) {
        return Cursors.decode(PackedFeedCursor.class.getSimpleName(), text, PackedFeedCursor.class)
                .map(packed -> new FeedCursor(packed.clusterId, packed.nextShard, unpack(packed.places)))
                .orElseGet(() -> {
                    FeedCursor plain = Call.decodeCursor(text, FeedCursor.class);
                    return new FeedCursor(plain.clusterId, plain.nextShard, plain.places.map(Migration::feedPlace));
                });
    }

    /** An older release's cursor may be too long to send. Any other text stays as it is. */
    public static String shortened(String text) {
        return text.length() > MAX_PLAIN_CHARACTERS ? of(text).text() : text;
    }

    String text() {
        String plain = Objects.requireNonNull(Cursors.encode(this));
        return plain.length() <= MAX_PLAIN_CHARACTERS
                ? plain
                : Objects.requireNonNull(Cursors.encode(new PackedFeedCursor(clusterId, nextShard, pack())));
    }

    /** Whether this shard is to finish its slice before another has its turn. */
    static boolean mustStayAt(ShardId shard, ByShard<String> places) {
        return isWithinSlice(numbersOf(places.get(shard)))
                && places.values().stream()
                                .filter(place -> isWithinSlice(numbersOf(place)))
                                .count()
                        > MAX_WITHIN_SLICES;
    }

    private byte[] pack() {
        ByteWriter packed = new ByteWriter(places.values().size());
        for (String place : places.values()) {
            long[] numbers = numbersOf(place);
            boolean within = isWithinSlice(numbers);
            packed.writeUnsigned(numbers[0] << 1 | (within ? 1 : 0));
            for (int i = 1; within && i < PLACE_NUMBERS; i++) {
                packed.writeUnsigned(numbers[i]);
            }
        }
        return packed.toArray();
    }

    private static ByShard<String> unpack(byte[] places) {
        List<String> all = new ArrayList<>();
        try {
            for (ByteReader packed = new ByteReader(places); packed.hasMore(); ) {
                long[] numbers = new long[PLACE_NUMBERS];
                long first = packed.readUnsigned();
                numbers[0] = first >>> 1;
                numbers[1] = numbers[0];
                for (int i = 1; (first & 1) == 1 && i < PLACE_NUMBERS; i++) {
                    numbers[i] = packed.readUnsigned();
                }
                all.add(Cursors.encode(PLACES, numbers));
            }
        } catch (IndexOutOfBoundsException _) {
            throw invalid();
        }
        return ByShard.inIdOrder(all);
    }

    /** The last publish that is read, the last of the slice that is being read, and the last entry read in that. */
    private static long[] numbersOf(String place) {
        return place.isEmpty()
                ? new long[PLACE_NUMBERS]
                : Cursors.decode(PLACES, place, long[].class)
                        .filter(numbers -> numbers.length == PLACE_NUMBERS)
                        .orElseThrow(FeedCursor::invalid);
    }

    private static boolean isWithinSlice(long[] numbers) {
        return numbers[1] != numbers[0];
    }

    private static Problem invalid() {
        return Problem.invalid("cursor is not a next_cursor of this list");
    }
}
