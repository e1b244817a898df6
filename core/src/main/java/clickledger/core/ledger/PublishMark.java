package clickledger.core.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The last publish on which a reader's cursor rests. A ledger that has lost history gives the same numbers to other publishes, and the
 * digest tells those apart.
 *
 * @param digest 0 if the cursor has none, and then any publish fits
 */
public record PublishMark(long publish, int digest) {
    public static final PublishMark NONE = new PublishMark(0, 0);

    /** What three bytes of a cursor hold. The widest cluster's must fit a request line. */
    private static final int DIGESTS = (1 << 21) - 1;

    /** Readers keep cursors for ever, so this never changes. A link's hash covers all its period's entries so far. */
    public static PublishMark of(Publish publish) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(publish.watermarkMs())
                .putLong(publish.recordedAtMs())
                .array());
        publish.links().forEach(link -> crc.update(link.hash().getBytes(UTF_8)));
        return new PublishMark(publish.number(), (int) (1 + crc.getValue() % DIGESTS));
    }

    /** Of two marks of one number. */
    public boolean differsFrom(PublishMark other) {
        return digest != 0 && other.digest != 0 && digest != other.digest;
    }
}
