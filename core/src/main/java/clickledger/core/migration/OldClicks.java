package clickledger.core.migration;

import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.io.FormatException;
import clickledger.core.io.Header;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.VarintRows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A click shard of 0.2.0. An entry was a format byte, a kind byte, a record's length in four bytes, that record, and then
 * any packed attempts.
 */
final class OldClicks {
    private static final int FIRST_RELEASE = 1;
    private static final int FORMAT = 2;
    private static final int HEAD_BYTES = 2 + Integer.BYTES;

    /** The flags of writes whose boundaries are inferred. */
    private static final int INFERRED = 2;

    private OldClicks() {}

    /** Today's entries start with the length of an id, which is greater. */
    static boolean isOld(byte[] entry) {
        return entry[0] <= FORMAT;
    }

    static byte[] entry(byte[] old) {
        if (old[0] == FIRST_RELEASE) {
            throw ofFirstRelease("log");
        }
        int recordEnd = HEAD_BYTES + ByteBuffer.wrap(old).getInt(2);
        return switch (old[1]) {
            case 'w' -> writes(old, recordEnd);
            case 'l' -> new OldRecord(Arrays.copyOfRange(old, HEAD_BYTES, recordEnd)).as("click.log.listing");
            case 'c' -> OldRecord.empty().as("click.log.save");
            default -> throw new FormatException("a click log entry has kind " + old[1] + ", which 0.2.0 never wrote");
        };
    }

    static byte[] checkpoint(OldRecord state) {

        // Only 0.1.0, which is refused, left any.
        ((ObjectNode) state.fields().get("archive")).remove("unlisted");
        return state.without("format").as("click.checkpoint");
    }

    /** Takes a state in today's format. The id index's part of it starts with a version of its own. */
    static void refuseFirstRelease(byte[] state) {
        byte[] body = Arrays.copyOfRange(state, Header.read(state, 0).sizeBytes(), state.length);
        JsonNode ids = new OldRecord(body).fields().get("ids");
        if (!ids.isNull() && ids.binaryValue()[0] == FIRST_RELEASE) {
            throw ofFirstRelease("checkpoint");
        }
    }

    /** The old record follows the flags, an empty list of batch ends and the attempts' digest. */
    private static byte[] writes(byte[] old, int recordEnd) {
        EntryDigest digest = EntryDigest.of(new AttemptRows(VarintRows.toBlocks(old, recordEnd)));
        ByteWriter added = new ByteWriter(32);
        added.writeByte(INFERRED);
        added.writeUnsigned(0);
        added.writeSigned(digest.sum());
        added.writeSigned(digest.indexedSum());
        return new Header("click.log.writes", 1)
                .start(Integer.BYTES + added.size() + old.length - HEAD_BYTES)
                .putInt(added.size() + recordEnd - HEAD_BYTES)
                .put(added.toArray())
                .put(old, HEAD_BYTES, old.length - HEAD_BYTES)
                .array();
    }

    private static FormatException ofFirstRelease(String what) {
        return new FormatException("a click shard's " + what + " was written by 0.1.0, which this release cannot read;"
                + " run 0.2.0 on it first, and take a backup with 0.2.0 before you upgrade again");
    }
}
