package clickledger.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** The items of one request, as lines of JSON. */
public final class Batch {
    public static final int MAX_ITEMS = 10_000;
    public static final int MAX_BYTES = 16 << 20;

    public enum Kind {
        CLICKS("/v1/clicks"),
        VERDICTS("/v1/verdicts");

        final String path;

        Kind(String path) {
            this.path = path;
        }
    }

    final Kind kind;
    final byte[] body;
    private final int[] lineEnds;

    private Batch(Kind kind, byte[] body, int[] lineEnds) {
        this.kind = kind;
        this.body = body;
        this.lineEnds = lineEnds;
    }

    public int size() {
        return lineEnds.length;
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
            int start = startOf(position);
            part.addJson(body, start, lineEnds[position] - start - 1);
        }
        return part.build().body;
    }

    /** Empty if the item has none. */
    String clickIdAt(int position) {
        return ClientJson.readOrMissing(Arrays.copyOfRange(body, startOf(position), lineEnds[position]))
                .path("click_id")
                .asString("");
    }

    private int startOf(int position) {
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
            // A string is searched many bytes at a time, which more than pays for the copy.
            String line = new String(json, offset, length, ISO_8859_1);
            requireOneLine(line);
            if (bytes + length + 1 > body.length) {
                body = Arrays.copyOf(body, 2 * (bytes + length + 1));
            }
            if (items == lineEnds.length) {
                lineEnds = Arrays.copyOf(lineEnds, 2 * items);
            }
            System.arraycopy(json, offset, body, bytes, length);
            for (int at = line.indexOf('\r'); at >= 0; at = line.indexOf('\r', at + 1)) {
                // A node ends a line at CR too. To JSON a tab is the same: space between tokens, an error in a string.
                body[bytes + at] = '\t';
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

        public Batch build() {
            Batch batch = new Batch(kind, Arrays.copyOf(body, bytes), Arrays.copyOf(lineEnds, items));
            bytes = 0;
            items = 0;
            return batch;
        }

        /** Results name items by position, so a blank or a split line would shift them onto the wrong items. */
        private static void requireOneLine(String line) {
            if (!line.startsWith("{") || line.indexOf('\n') >= 0) {
                throw new IllegalArgumentException("an item must be one JSON object on one line");
            }
        }
    }
}
