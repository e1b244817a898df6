package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickRow;
import clickledger.blocks.PackedBodyWriter;
import clickledger.client.http.Routes;
import clickledger.client.http.Way;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The items of one request. */
public final class Batch {
    public static final int MAX_ITEMS = 10_000;
    public static final int MAX_BYTES = 16 << 20;

    public enum Kind {
        CLICKS("/v1/clicks"),
        VERDICTS("/v1/verdicts"),
        CREDITS("/v1/credits"),
        /** Credits that are only judged, and not stored. */
        CREDIT_PREVIEWS("/v1/credits/preview"),
        CAMPAIGNS("/v1/campaigns"),
        CAMPAIGN_PREVIEWS("/v1/campaigns/preview"),
        CAMPAIGN_ADS("/v1/campaign-ads"),
        CAMPAIGN_AD_PREVIEWS("/v1/campaign-ads/preview");

        final String path;

        Kind(String path) {
            this.path = path;
        }

        boolean takesDeclarations() {
            return this == VERDICTS || this == CREDITS || this == CREDIT_PREVIEWS;
        }

        boolean hasClickIds() {
            return this == CLICKS || this == VERDICTS;
        }
    }

    final Kind kind;

    /** Each item is a line of JSON or one of {@link HeldRows}, and a line feed. */
    final byte[] items;

    /** That of its kind, unless it is {@link #sentTo} another. */
    final String path;

    private final int[] lineEnds;
    private final int rows;

    /** About its size as JSON. */
    final int jsonBytes;

    /** Whether {@link OpenBatches} made it. */
    final boolean isSorted;

    /** For its first try. */
    final Way way;

    private volatile int @Nullable [] keys;

    private Batch(Builder from, boolean isSorted, Way way) {
        kind = from.kind;
        path = kind.path;
        items = Arrays.copyOf(from.body, from.bytes);
        lineEnds = Arrays.copyOf(from.lineEnds, from.items);
        rows = from.rows;
        jsonBytes = from.jsonBytes;
        this.isSorted = isSorted;
        this.way = way;
    }

    private Batch(Batch same, String path) {
        kind = same.kind;
        this.path = path;
        items = same.items;
        lineEnds = same.lineEnds;
        rows = same.rows;
        jsonBytes = same.jsonBytes;
        isSorted = same.isSorted;
        way = same.way;
    }

    public int size() {
        return lineEnds.length;
    }

    /** Its items but those at these positions, in their order. */
    public Batch without(BitSet positions) {
        Builder kept = new Builder(kind);
        kept.grow(items.length, size());
        for (int position = positions.nextClearBit(0);
                position < size();
                position = positions.nextClearBit(position + 1)) {
            kept.add(items, startOf(position), lengthOf(position));
        }
        return kept.build();
    }

    Batch sentTo(String otherPath) {
        return new Batch(this, otherPath);
    }

    /** Its items, as lines of JSON. */
    @Override
    public String toString() {
        return new String(jsonOf(IntStream.range(0, size()).toArray()), UTF_8);
    }

    /** A node reads an item's JSON more slowly from a packed body. */
    boolean isWorthPacking() {
        return 2 * rows > size();
    }

    /** A request body with only the items at these positions. */
    byte[] jsonOf(int[] positions) {
        if (rows == 0 && positions.length == size()) {
            return items;
        }
        ByteWriter json = new ByteWriter(jsonBytes / Math.max(1, size()) * positions.length);
        ClickRow row = new ClickRow();
        for (int position : positions) {
            if (HeldRows.isRow(items, startOf(position))) {
                HeldRows.read(items, startOf(position), row);
                row.writeJson(json);
            } else {
                json.write(items, startOf(position), lengthOf(position));
            }
            json.writeByte('\n');
        }
        return json.toArray();
    }

    byte[] packedOf(int[] positions) {
        PackedBodyWriter packed = new PackedBodyWriter(positions.length);
        ClickRow row = new ClickRow();
        for (int position : positions) {
            if (HeldRows.isRow(items, startOf(position))) {
                HeldRows.read(items, startOf(position), row);
                packed.add(row);
            } else {
                packed.addJson(items, startOf(position), lengthOf(position));
            }
        }
        return packed.finish();
    }

    /** Empty if the item has none. */
    String clickIdAt(int position) {
        return ItemIds.of(items, startOf(position), lineEnds[position]);
    }

    /** Of its items' click ids. */
    int[] keys() {
        int[] known = keys;
        if (known == null) {
            known = new int[size()];
            Arrays.setAll(known, position -> (int) ItemIds.keyOf(items, startOf(position), lineEnds[position]));
            keys = known;
        }
        return known;
    }

    /** {@link Routes#NO_NODE} unless these items have one leader. */
    int leaderOf(int[] positions, Routes routes) {
        int[] known = keys();
        int[] leaders = Arrays.stream(positions)
                .map(position -> routes.leaderOfKey(Integer.toUnsignedLong(known[position])))
                .distinct()
                .limit(2)
                .toArray();
        return leaders.length == 1 ? leaders[0] : Routes.NO_NODE;
    }

    /** Without its line feed. */
    int lengthOf(int position) {
        return lineEnds[position] - startOf(position) - 1;
    }

    int startOf(int position) {
        return position == 0 ? 0 : lineEnds[position - 1];
    }

    static byte[] itemOf(Click click, Kind kind) {
        if (kind != Kind.CLICKS) {
            throw new IllegalArgumentException("a batch of " + kind + " takes no click");
        }
        return HeldRows.of(click);
    }

    static void requireObject(byte[] json, int offset, int length) {
        if (length == 0 || json[offset] != '{') {
            throw notOneLine();
        }
    }

    /** Results name items by position, so a blank or a split line would shift them onto the wrong items. */
    private static IllegalArgumentException notOneLine() {
        return new IllegalArgumentException("an item must be one JSON object on one line");
    }

    /** Collects items. It is empty again after {@link #build}, and is not thread-safe. */
    public static final class Builder {
        private final Kind kind;
        private byte[] body = new byte[256];
        private int[] lineEnds = new int[16];
        private int bytes;
        private int items;
        private int rows;
        private int jsonBytes;

        public Builder(Kind kind) {
            this.kind = kind;
        }

        /** Adds a click, which will be sent packed. */
        public void add(Click click) {
            byte[] item = itemOf(click, kind);
            add(item, 0, item.length);
        }

        /** Adds an item that is already encoded: one JSON object in UTF-8, with no line feed. */
        public void addJson(byte[] json, int offset, int length) {
            requireObject(json, offset, length);
            add(json, offset, length);
        }

        /** Takes either kind of item. */
        void add(byte[] item, int offset, int length) {
            int itemJsonBytes = HeldRows.jsonBytes(item, offset, length);
            if (!hasRoomFor(itemJsonBytes)) {
                throw new IllegalArgumentException("a batch holds at most " + MAX_ITEMS + " items and 16 MiB");
            }
            grow(length + 1, 1);
            System.arraycopy(item, offset, body, bytes, length);
            if (HeldRows.isRow(item, offset)) {
                rows++;
            } else {
                makeOneLine(bytes, bytes + length);
            }
            bytes += length;
            body[bytes++] = '\n';
            lineEnds[items++] = bytes;
            jsonBytes += itemJsonBytes + 1;
        }

        private void makeOneLine(int start, int end) {
            for (int at = lineEnd(start, end); at >= 0; at = lineEnd(at, end)) {
                if (body[at] == '\n') {
                    throw notOneLine();
                }
                // A node ends a line at CR too. To JSON a tab is the same: space between tokens, an error in a string.
                body[at] = '\t';
            }
        }

        /** For an item whose JSON is so long. */
        public boolean hasRoomFor(int itemBytes) {
            return items < MAX_ITEMS && itemBytes < MAX_BYTES - jsonBytes;
        }

        public int size() {
            return items;
        }

        /** Moves another's items behind its own, if all fit. */
        boolean takeAllOf(Builder other) {
            if (items + other.items > MAX_ITEMS || jsonBytes + other.jsonBytes > MAX_BYTES) {
                return false;
            }
            grow(other.bytes, other.items);
            System.arraycopy(other.body, 0, body, bytes, other.bytes);
            for (int item = 0; item < other.items; item++) {
                lineEnds[items++] = bytes + other.lineEnds[item];
            }
            bytes += other.bytes;
            rows += other.rows;
            jsonBytes += other.jsonBytes;
            other.clear();
            return true;
        }

        private void grow(int moreBytes, int moreItems) {
            if (bytes + moreBytes > body.length) {
                body = Arrays.copyOf(body, 2 * (bytes + moreBytes));
            }
            if (items + moreItems > lineEnds.length) {
                lineEnds = Arrays.copyOf(lineEnds, 2 * (items + moreItems));
            }
        }

        Batch buildFor(Way way) {
            return build(true, way);
        }

        public Batch build() {
            return build(false, Way.to(Routes.NO_NODE));
        }

        private Batch build(boolean isSorted, Way way) {
            Batch batch = new Batch(this, isSorted, way);
            clear();
            return batch;
        }

        private void clear() {
            bytes = 0;
            items = 0;
            rows = 0;
            jsonBytes = 0;
        }

        private int lineEnd(int from, int end) {
            return ByteSearch.indexOfEither('\n', '\r', body, from, end);
        }
    }
}
