package clickledger.client;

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
            int start = position == 0 ? 0 : lineEnds[position - 1];
            part.addJson(body, start, lineEnds[position] - start - 1);
        }
        return part.build().body;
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
            requireOneLine(json, offset, length);
            if (bytes + length + 1 > body.length) {
                body = Arrays.copyOf(body, 2 * (bytes + length + 1));
            }
            if (items == lineEnds.length) {
                lineEnds = Arrays.copyOf(lineEnds, 2 * items);
            }
            for (int i = offset; i < offset + length; i++) {
                // A node ends a line at CR too. To JSON a tab is the same: space between tokens, an error in a string.
                body[bytes++] = json[i] == '\r' ? (byte) '\t' : json[i];
            }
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
        private static void requireOneLine(byte[] json, int offset, int length) {
            boolean oneLine = length > 0 && json[offset] == '{';
            for (int i = offset; i < offset + length; i++) {
                oneLine &= json[i] != '\n';
            }
            if (!oneLine) {
                throw new IllegalArgumentException("an item must be one JSON object on one line");
            }
        }
    }
}
