package clickledger.storage.archive;

import static clickledger.storage.archive.BitPacking.PADDING_BYTES;

import clickledger.blocks.ByteReader;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Refusal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Reads pieces of a Parquet file. Parquet has checksums for page contents only, so metadata that doesn't parse or doesn't
 * fit together counts as damage too.
 */
class StoredFile {
    final FileStore store;
    final FileRef ref;

    StoredFile(FileStore store, FileRef ref) {
        this.store = store;
        this.ref = ref;
    }

    interface Parser<T> {
        T parse() throws IOException;
    }

    /** The array goes on after the piece, by the padding that {@link BitPacking} needs. */
    ByteReader read(long position, int length) {
        checkInside(position, length);
        byte[] bytes = new byte[length + PADDING_BYTES];
        store.read(ref.name(), position, bytes, 0, length);
        return new ByteReader(bytes, 0, length);
    }

    final InputStream readAsStream(long position, int length) {
        ByteReader piece = read(position, length);
        return new ByteArrayInputStream(piece.array(), piece.position(), length);
    }

    final <T> T parse(Parser<T> parser) {
        try {
            return parser.parse();
        } catch (DamagedFileException | Refusal e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw damage("it can't be parsed: " + e);
        }
    }

    final void checkInside(long position, int length) {
        check(position >= 0 && length >= 0 && position <= ref.sizeBytes() - length, "it points outside itself");
    }

    final void check(boolean sound, String problem) {
        if (!sound) {
            throw damage(problem);
        }
    }

    final DamagedFileException damage(String problem) {
        return new DamagedFileException(ref.name(), problem);
    }
}
