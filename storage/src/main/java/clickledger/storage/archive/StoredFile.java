package clickledger.storage.archive;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;

/**
 * Reads pieces of a Parquet file. Parquet has checksums for page contents only, so metadata that doesn't parse or doesn't
 * fit together counts as damage too.
 */
final class StoredFile {
    private final FileStore store;
    private final FileRef ref;
    private final byte[] ahead;
    private long aheadPosition;
    private int aheadBytes;

    /** @param readAheadBytes for a reader that goes through the file in order; otherwise 0 */
    StoredFile(FileStore store, FileRef ref, int readAheadBytes) {
        this.store = store;
        this.ref = ref;
        ahead = new byte[readAheadBytes];
    }

    FileRef ref() {
        return ref;
    }

    interface Parser<T> {
        T parse(ByteArrayInputStream in) throws IOException;
    }

    /** The array is longer than asked for, by the padding that {@link DeltaReader} needs. */
    byte[] read(long position, int length) {
        check(position >= 0 && length >= 0 && position <= ref.sizeBytes() - length, "it points outside itself");
        byte[] bytes = new byte[length + DeltaReader.PADDING_BYTES];
        if (length >= ahead.length) {
            store.read(ref.name(), position, bytes, 0, length);
            return bytes;
        }
        if (position < aheadPosition || position + length > aheadPosition + aheadBytes) {
            aheadPosition = position;
            aheadBytes = (int) Math.min(ahead.length, ref.sizeBytes() - position);
            store.read(ref.name(), position, ahead, 0, aheadBytes);
        }
        System.arraycopy(ahead, (int) (position - aheadPosition), bytes, 0, length);
        return bytes;
    }

    <T> T parse(byte[] bytes, Parser<T> parser) {
        try {
            return parser.parse(new ByteArrayInputStream(bytes, 0, bytes.length - DeltaReader.PADDING_BYTES));
        } catch (DamagedFileException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw damage("it can't be parsed: " + e);
        }
    }

    void check(boolean sound, String problem) {
        if (!sound) {
            throw damage(problem);
        }
    }

    DamagedFileException damage(String problem) {
        return new DamagedFileException(ref.name(), problem);
    }
}
