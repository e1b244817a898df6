package clickledger.core.ledger.publish;

import clickledger.core.io.Sha256;
import clickledger.core.ledger.store.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
        private static final int BUFFERED_ENTRIES = 128;
        private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
        private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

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
            int at = buffer.position();
            byte[] bytes = buffer.array();
            LONGS.set(bytes, at, entry.advertiserId);
            LONGS.set(bytes, at + 8, entry.adId);
            INTS.set(bytes, at + 16, entry.minute);
            bytes[at + 20] = (byte) entry.reason;
            LONGS.set(bytes, at + 21, entry.clicks);
            LONGS.set(bytes, at + 29, entry.voided);
            LONGS.set(bytes, at + 37, entry.costHigh);
            LONGS.set(bytes, at + 45, entry.costLow);
            buffer.position(at + ENTRY_BYTES);
            entries++;
        }

        int period() {
            return chain.period;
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
