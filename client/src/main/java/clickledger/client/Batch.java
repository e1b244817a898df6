package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.http.Routes;
import java.util.Arrays;

/** The items of one request, as lines of JSON. */
public final class Batch {
    public static final int MAX_ITEMS = 10_000;
    public static final int MAX_BYTES = 16 << 20;

    public enum Kind {
        CLICKS("/v1/clicks"),
        VERDICTS("/v1/verdicts"),
        CREDITS("/v1/credits"),
        /** Credits that are only judged, and not stored. */
        CREDIT_PREVIEWS("/v1/credits/preview");

        final String path;

        Kind(String path) {
            this.path = path;
        }

        boolean hasClickIds() {
            return this == CLICKS || this == VERDICTS;
        }
    }

    final Kind kind;
    final byte[] body;

    /** That of its kind, unless it is {@link #sentTo} another. */
    final String path;

    private final int[] lineEnds;

    /** Whether {@link OpenBatches} made it. */
    final boolean isSorted;

    /** Of all its items, when they were sorted; or {@link Routes#NO_NODE}. */
    final int leader;

    private Batch(Kind kind, String path, byte[] body, int[] lineEnds, boolean isSorted, int leader) {
        this.path = path;
        this.isSorted = isSorted;
        this.leader = leader;
        this.kind = kind;
        this.body = body;
        this.lineEnds = lineEnds;
    }

    public int size() {
        return lineEnds.length;
    }

    Batch sentTo(String otherPath) {
        return new Batch(kind, otherPath, body, lineEnds, isSorted, leader);
    }

    /** The request's body. */
    @Override
    public String toString() {
        return new String(body, UTF_8);
    }

    /** A request body with only the items at these positions. */
    byte[] bodyOf(int[] positions) {
        if (positions.length == size()) {
            return body;
        }
        Builder part = new Builder(kind);
        for (int position : positions) {
            part.addJson(body, startOf(position), lengthOf(position));
        }
        return part.build().body;
    }

    /** Empty if the item has none. */
    String clickIdAt(int position) {
        return ClickIds.of(body, startOf(position), lineEnds[position]);
    }

    /** {@link Routes#NO_NODE} unless these items have one leader. */
    int leaderOf(int[] positions, Routes routes) {
        int[] leaders = Arrays.stream(positions)
                .map(position -> ClickIds.leader(routes, body, startOf(position), lineEnds[position]))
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

    /** Collects items. It is empty again after {@link #build}, and is not thread-safe. */
    public static final class Builder {
        private final Kind kind;
        private byte[] body = new byte[1024];
        private int[] lineEnds = new int[16];
        private int bytes;
        private int items;

        public Builder(Kind kind) {
            this.kind = kind;
        }

        /** Adds an item that is already encoded: one JSON object in UTF-8, with no line feed. */
        public void addJson(byte[] json, int offset, int length) {
            if (!hasRoomFor(length)) {
                throw new IllegalArgumentException("a batch holds at most " + MAX_ITEMS + " items and 16 MiB");
            }
            if (length == 0 || json[offset] != '{') {
                throw notOneLine();
            }
            grow(length + 1, 1);
            System.arraycopy(json, offset, body, bytes, length);
            for (int at = lineEnd(bytes, bytes + length); at >= 0; at = lineEnd(at, bytes + length)) {
                if (body[at] == '\n') {
                    throw notOneLine();
                }
                // A node ends a line at CR too. To JSON a tab is the same: space between tokens, an error in a string.
                body[at] = '\t';
            }
            bytes += length;
            body[bytes++] = '\n';
            lineEnds[items++] = bytes;
        }

        public boolean hasRoomFor(int jsonBytes) {
            return items < MAX_ITEMS && jsonBytes < MAX_BYTES - bytes;
        }

        public int size() {
            return items;
        }

        /** Moves another's items behind its own, if all fit. */
        boolean takeAllOf(Builder other) {
            if (items + other.items > MAX_ITEMS || bytes + other.bytes > MAX_BYTES) {
                return false;
            }
            grow(other.bytes, other.items);
            System.arraycopy(other.body, 0, body, bytes, other.bytes);
            for (int item = 0; item < other.items; item++) {
                lineEnds[items++] = bytes + other.lineEnds[item];
            }
            bytes += other.bytes;
            other.bytes = 0;
            other.items = 0;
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

        Batch buildFor(int leader) {
            return build(true, leader);
        }

        public Batch build() {
            return build(false, Routes.NO_NODE);
        }

        private Batch build(boolean isSorted, int leader) {
            Batch batch = new Batch(
                    kind, kind.path, Arrays.copyOf(body, bytes), Arrays.copyOf(lineEnds, items), isSorted, leader);
            bytes = 0;
            items = 0;
            return batch;
        }

        private int lineEnd(int from, int end) {
            return ByteSearch.indexOfEither('\n', '\r', body, from, end);
        }

        /** Results name items by position, so a blank or a split line would shift them onto the wrong items. */
        private static IllegalArgumentException notOneLine() {
            return new IllegalArgumentException("an item must be one JSON object on one line");
        }
    }
}
