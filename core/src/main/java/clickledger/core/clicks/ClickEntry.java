package clickledger.core.clicks;

import clickledger.core.clicks.archive.Listing;
import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.io.Wire;
import clickledger.core.model.AttemptRows;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One entry of a click shard's log: a format byte, a kind byte, the length of a record, that record, and then
 * any packed attempts. They lie outside the record so that no replica copies them. A record is CBOR, except as {@link WritesCodec} says.
 */
record ClickEntry(byte[] bytes) {
    /** Format 2 packs its writes, adds the leader's {@link IdDecisions}, and measures a segment by the bytes of the log. */
    private static final byte FORMAT = 2;

    private static final int HEAD_BYTES = 2 + Integer.BYTES;

    /** What an entry does. The codes are stored. */
    enum Kind {
        WRITES('w'),
        LISTING('l'),
        /** Asks for a checkpoint, and has no record. */
        CHECKPOINT('c');

        private final byte code;

        Kind(char code) {
            this.code = (byte) code;
        }
    }

    static ClickEntry of(Writes writes, ByteWriter attempts) {
        return of(Kind.WRITES, WritesCodec.encode(writes), attempts);
    }

    static ClickEntry of(Listing listing) {
        return of(Kind.LISTING, Wire.pack(listing), new ByteWriter(0));
    }

    static ClickEntry checkpoint() {
        return of(Kind.CHECKPOINT, new byte[0], new ByteWriter(0));
    }

    private static ClickEntry of(Kind kind, byte[] encoded, ByteWriter attempts) {
        ByteBuffer entry = ByteBuffer.allocate(HEAD_BYTES + encoded.length + attempts.size());
        entry.put(FORMAT).put(kind.code).putInt(encoded.length).put(encoded);
        entry.put(attempts.array(), 0, attempts.size());
        return new ClickEntry(entry.array());
    }

    Kind kind() {
        for (Kind kind : Kind.values()) {
            if (bytes[0] >= 1 && bytes[0] <= FORMAT && bytes[1] == kind.code) {
                return kind;
            }
        }
        throw new IllegalStateException(
                "a click log entry has format " + bytes[0] + " and kind " + bytes[1] + ", which need a newer release");
    }

    Writes writes() {
        return bytes[0] == 1
                ? decode(Writes.class)
                : WritesCodec.decode(new ByteReader(bytes, HEAD_BYTES, recordEnd()));
    }

    AttemptRows attempts() {
        return new AttemptRows(bytes, recordEnd(), bytes.length);
    }

    Listing listing() {
        return decode(Listing.class);
    }

    private <T> T decode(Class<T> type) {
        return Wire.unpack(Arrays.copyOfRange(bytes, HEAD_BYTES, recordEnd()), type);
    }

    private int recordEnd() {
        return HEAD_BYTES + ByteBuffer.wrap(bytes).getInt(2);
    }
}
