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
record StoredFile(FileStore store, FileRef ref) {
    interface Parser<T> {
        T parse(ByteArrayInputStream in) throws IOException;
    }

    /** The array is longer than asked for, by the padding that {@link DeltaReader} needs. */
    byte[] read(long position, int length) {
        check(position >= 0 && length >= 0 && position <= ref.sizeBytes() - length, "it points outside itself");
        byte[] bytes = new byte[length + DeltaReader.PADDING_BYTES];
        store.read(ref.name(), position, bytes, 0, length);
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
