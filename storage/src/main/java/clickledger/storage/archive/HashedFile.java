package clickledger.storage.archive;

import static clickledger.storage.archive.BitPacking.PADDING_BYTES;

import clickledger.blocks.ByteReader;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Sha256;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * A file whose pages are read in order, through a window that is hashed as it moves. So one reading serves the pages and
 * both checksums. A piece is valid only until the next is read.
 */
final class HashedFile extends StoredFile {
    /** It stays in the processor's cache from the reading to the decoding. */
    private static final int STEP_BYTES = 128 << 10;

    private final MessageDigest digest = Sha256.newDigest();
    private final CRC32C crc = new CRC32C();
    private byte[] window = new byte[0];
    private long windowStart;
    private long windowEnd;
    private long nextPage = ParquetLayout.magic().length;

    HashedFile(FileStore store, FileRef ref) {
        super(store, ref);
    }

    @Override
    ByteReader read(long position, int length) {
        if (position != nextPage) {
            return super.read(position, length);
        }
        checkInside(position, length);
        nextPage += length;
        while (windowEnd < nextPage) {
            step(Math.min(position, windowEnd));
        }
        int offset = (int) (position - windowStart);
        return new ByteReader(window, offset, offset + length);
    }

    /** Of the whole file. No page may be read afterwards. */
    String sha256() {
        while (windowEnd < ref.sizeBytes()) {
            step(windowEnd);
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Of the very bytes that {@link #sha256} has hashed. */
    int crc32c() {
        return (int) crc.getValue();
    }

    private void step(long keepFrom) {
        int kept = (int) (windowEnd - keepFrom);
        int more = (int) Math.min(STEP_BYTES, ref.sizeBytes() - windowEnd);
        System.arraycopy(window, (int) (keepFrom - windowStart), window, 0, kept);
        windowStart = keepFrom;
        window = ByteArrays.grow(window, kept + more + PADDING_BYTES, kept);
        store.read(ref.name(), windowEnd, window, kept, more);
        digest.update(window, kept, more);
        crc.update(window, kept, more);
        windowEnd += more;
    }
}
