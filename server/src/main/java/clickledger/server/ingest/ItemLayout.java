package clickledger.server.ingest;

import org.jspecify.annotations.Nullable;

/**
 * What an item had around its values, such as {@code ,"ad_id":}. A sender's items seldom differ in anything but their values, so
 * the next item is first compared with this, in pieces of three words.
 */
final class ItemLayout {
    /** In place of a field's number: the piece is followed by another, or ends the item. */
    static final int NO_VALUE = FieldNames.UNKNOWN - 1;

    static final int PIECE_BYTES = 3 * Long.BYTES;

    private final JsonBytes json;
    private final Piece head;
    private Piece last;

    /** Some fixed text, and the field whose value follows it. */
    static final class Piece {
        final int field;
        final int length;

        @Nullable
        Piece next;

        private final long first;
        private final long second;
        private final long third;
        private final long firstMask;
        private final long secondMask;
        private final long thirdMask;

        private Piece(JsonBytes json, int start, int length, int field) {
            this.field = field;
            this.length = length;
            first = json.wordAt(start);
            second = json.wordAt(start + Long.BYTES);
            third = json.wordAt(start + 2 * Long.BYTES);
            firstMask = mask(length);
            secondMask = mask(length - Long.BYTES);
            thirdMask = mask(length - 2 * Long.BYTES);
        }

        boolean isAt(JsonBytes json, int at) {
            return (((json.wordAt(at) ^ first) & firstMask)
                            | ((json.wordAt(at + Long.BYTES) ^ second) & secondMask)
                            | ((json.wordAt(at + 2 * Long.BYTES) ^ third) & thirdMask))
                    == 0;
        }

        private static long mask(int bytes) {
            return bytes >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, bytes))) - 1;
        }
    }

    ItemLayout(JsonBytes json) {
        this.json = json;
        head = new Piece(json, 0, 0, NO_VALUE);
        last = head;
    }

    @Nullable
    Piece first() {
        return head.next;
    }

    /** Adds the text between two places in the body. */
    void add(int from, int to, int field) {
        for (int at = from; at < to; at += PIECE_BYTES) {
            boolean isLast = to - at <= PIECE_BYTES;
            last.next = new Piece(json, at, isLast ? to - at : PIECE_BYTES, isLast ? field : NO_VALUE);
            last = last.next;
        }
    }
}
