package clickledger.core.ledger.publish;

import clickledger.core.io.Sha256;
import clickledger.core.ledger.store.Row;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * The hash chain over one billing period's entries in one shard. {@code docs/internals/ledger.md} specifies the bytes,
 * which never change.
 *
 * @param head in hex
 * @param entries how many entries it covers
 */
public record Chain(int period, String head, long entries) {
    private static final int HASH_BYTES = 32;

    public static Chain empty(int period) {
        return new Chain(period, "00".repeat(HASH_BYTES), 0);
    }

    /** Starts the link of one more publish. */
    Extension extend(long publish, long watermarkMs, long recordedAtMs) {
        return new Extension(this, publish, watermarkMs, recordedAtMs);
    }

    /** Hashes a publish's entries for the period, in key order. */
    static final class Extension {
        private static final int ENTRY_BYTES = 53;
        private static final int BUFFERED_ENTRIES = 32;

        private final Chain chain;
        private final MessageDigest digest = Sha256.newDigest();
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFERED_ENTRIES * ENTRY_BYTES);
        private long entries;

        private Extension(Chain chain, long publish, long watermarkMs, long recordedAtMs) {
            this.chain = chain;
            buffer.put(HexFormat.of().parseHex(chain.head));
            buffer.putInt(chain.period).putLong(publish).putLong(watermarkMs).putLong(recordedAtMs);
        }

        void add(Row entry) {
            if (buffer.remaining() < ENTRY_BYTES) {
                drain();
            }
            buffer.putLong(entry.advertiserId)
                    .putLong(entry.adId)
                    .putInt(entry.minute)
                    .put((byte) entry.reason);
            buffer.putLong(entry.clicks)
                    .putLong(entry.voided)
                    .putLong(entry.costHigh)
                    .putLong(entry.costLow);
            entries++;
        }

        long entries() {
            return entries;
        }

        Chain finish() {
            drain();
            return new Chain(chain.period, HexFormat.of().formatHex(digest.digest()), chain.entries + entries);
        }

        private void drain() {
            digest.update(buffer.array(), 0, buffer.position());
            buffer.clear();
        }
    }
}
