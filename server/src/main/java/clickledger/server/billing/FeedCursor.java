package clickledger.server.billing;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Cursors;
import clickledger.core.migration.Migration;
import clickledger.core.model.ByShard;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Call;
import clickledger.server.http.Problem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A place in each ledger shard's own feed. An empty place is the start. Readers keep cursors for ever, and the names of
 * these records are in their checksums.
 *
 * <p>A cursor travels in the request line. A place is one number between two of its shard's slices, and six within one,
 * and may have a digest besides. So the cursor stays short enough for any number of shards as long as few are
 * {@link #mustStayAt within a slice}.
 *
 * @param nextShard whose turn it is
 */
public record FeedCursor(String clusterId, int nextShard, ByShard<String> places) {
    /** What fits the request line of every release. */
    private static final int MAX_PLAIN_CHARACTERS = 4000;

    private static final int MAX_WITHIN_SLICES = 8;
    private static final String PLACES = "feed entries";
    private static final int PLACE_NUMBERS = 6;
    private static final int DIGEST = PLACE_NUMBERS;

    /** The form of a cursor that would be too long otherwise.  */
    record PackedFeedCursor(String clusterId, int nextShard, byte[] places) {}

    /** The same with a digest after each place. */
    record MarkedFeedCursor(String clusterId, int nextShard, byte[] places) {}

    public static FeedCursor of(String text) {
        return Cursors.decode(MarkedFeedCursor.class.getSimpleName(), text, MarkedFeedCursor.class)
                .map(packed -> new FeedCursor(packed.clusterId, packed.nextShard, unpack(packed.places, true)))
                .or(() -> Cursors.decode(PackedFeedCursor.class.getSimpleName(), text, PackedFeedCursor.class)
                        .map(packed ->
                                new FeedCursor(packed.clusterId, packed.nextShard, unpack(packed.places, false))))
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
        if (plain.length() <= MAX_PLAIN_CHARACTERS) {
            return plain;
        }
        boolean isMarked = places.values().stream().anyMatch(place -> numbersOf(place)[DIGEST] != 0);
        byte[] packed = pack(isMarked);
        return Objects.requireNonNull(Cursors.encode(
                isMarked
                        ? new MarkedFeedCursor(clusterId, nextShard, packed)
                        : new PackedFeedCursor(clusterId, nextShard, packed)));
    }

    /** Whether this shard is to finish its slice before another has its turn. */
    static boolean mustStayAt(ShardId shard, ByShard<String> places) {
        return isWithinSlice(places.get(shard))
                && places.values().stream().filter(FeedCursor::isWithinSlice).count() > MAX_WITHIN_SLICES;
    }

    private byte[] pack(boolean isMarked) {
        ByteWriter packed = new ByteWriter(places.values().size());
        for (String place : places.values()) {
            long[] numbers = numbersOf(place);
            boolean within = isWithinSlice(numbers);
            packed.writeUnsigned(numbers[0] << 1 | (within ? 1 : 0));
            for (int i = 1; within && i < PLACE_NUMBERS; i++) {
                packed.writeUnsigned(numbers[i]);
            }
            if (isMarked) {
                packed.writeUnsigned(numbers[DIGEST]);
            }
        }
        return packed.toArray();
    }

    private static ByShard<String> unpack(byte[] places, boolean isMarked) {
        List<String> all = new ArrayList<>();
        try {
            for (ByteReader packed = new ByteReader(places); packed.hasMore(); ) {
                long[] numbers = new long[DIGEST + 1];
                long first = packed.readUnsigned();
                numbers[0] = first >>> 1;
                numbers[1] = numbers[0];
                for (int i = 1; (first & 1) == 1 && i < PLACE_NUMBERS; i++) {
                    numbers[i] = packed.readUnsigned();
                }
                numbers[DIGEST] = isMarked ? packed.readUnsigned() : 0;
                all.add(Cursors.encode(PLACES, numbers[DIGEST] == 0 ? Arrays.copyOf(numbers, PLACE_NUMBERS) : numbers));
            }
        } catch (IndexOutOfBoundsException _) {
            throw invalid();
        }
        return ByShard.inIdOrder(all);
    }

    /** The last publish that is read, the last of the slice that is being read, the last entry read in that, and the digest or 0. */
    private static long[] numbersOf(String place) {
        return place.isEmpty()
                ? new long[DIGEST + 1]
                : Cursors.decode(PLACES, place, long[].class)
                        .filter(numbers -> numbers.length == PLACE_NUMBERS || numbers.length == DIGEST + 1)
                        .map(numbers -> Arrays.copyOf(numbers, DIGEST + 1))
                        .orElseThrow(FeedCursor::invalid);
    }

    static boolean isWithinSlice(String place) {
        return isWithinSlice(numbersOf(place));
    }

    private static boolean isWithinSlice(long[] numbers) {
        return numbers[1] != numbers[0];
    }

    private static Problem invalid() {
        return Problem.invalid("cursor is not a next_cursor of this list");
    }
}
