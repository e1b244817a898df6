package clickledger.cluster.blob;

import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Keeps backups and cold files: whole objects, under keys with slashes. It asks for nothing that a bucket can't do. Every call may
 * wait, and is safe for any thread.
 *
 * <p>An {@link UnreadableException} means that stored bytes are lost. Any other failure may pass.
 */
public interface BlobStore extends AutoCloseable {
    /** The store forbids the call, as it does for an object in an archival class. */
    final class ForbiddenException extends IOException {
        public ForbiddenException(String message, Throwable cause) {
            super(message, cause);
        }
    }

    /** Then no lock keeps a second writer out, its reads are billed, and its keeper looks after its disks. */
    default boolean isBucket() {
        return false;
    }

    /** For an object of any size, whose key has a slash. It appears whole and durably, in place of any other, or not at all. */
    FileStore.Sink create(String key) throws IOException;

    /** The same for a small one, which only its owner may read. */
    void put(String key, byte[] content) throws IOException;

    /** The same, unless the key is taken. Tells whether the object is now this one. */
    boolean putIfAbsent(String key, byte[] content) throws IOException;

    /** A small object, or nothing if there is none. */
    Optional<byte[]> get(String key) throws IOException;

    /** A piece of an object, unchecked. It is shorter or absent if the object is. */
    Optional<byte[]> get(String key, long offset, int length) throws IOException;

    /** All of an object of that size, unchecked. */
    void read(String key, long sizeBytes, OutputStream into) throws IOException;

    /** It is -1 if there is no such object. */
    long sizeBytes(String key) throws IOException;

    /** What follows the prefix and a slash in any key, up to the next slash, sorted. The prefix of all keys is {@code ""}. */
    List<String> list(String prefix) throws IOException;

    /** Only those that begin so. */
    default List<String> list(String prefix, String nameStart) throws IOException {
        return list(prefix).stream().filter(name -> name.startsWith(nameStart)).toList();
    }

    /** Gives an object an unused key, even if the store is full. A crash may leave it under both. */
    void move(String from, String to) throws IOException;

    /** It is no error if there is none. */
    void delete(String key) throws IOException;

    /** How a message names the object to an operator. */
    String describe(String key);

    @Override
    default void close() {}

    /** Gives a file's bytes, or throws. */
    interface Source {
        void writeTo(OutputStream out) throws IOException;
    }

    /** Stores the object only if the source gives exactly that file, and otherwise throws {@link DamagedFileException}. */
    default void upload(String key, FileRef file, Source source) throws IOException {
        try (FileStore.Sink sink = create(key)) {
            copyChecked(describe(key), file, source, sink);
            sink.finish();
        }
    }

    /** Throws {@link DamagedFileException} unless the object is exactly that file. It may have written some of it by then. */
    default void download(String key, FileRef file, OutputStream into) throws IOException {
        long sizeBytes = sizeBytes(key);
        if (sizeBytes != file.sizeBytes()) {
            throw new DamagedFileException(describe(key), sizeBytes < 0 ? "it is missing" : "it has another size");
        }
        copyChecked(describe(key), file, out -> read(key, sizeBytes, out), into);
    }

    /** Throws {@link DamagedFileException} for {@code what} unless the source gives exactly that file. */
    static void copyChecked(String what, FileRef file, Source source, OutputStream into) throws IOException {
        var checked = new CheckedOutputStream(into, new CRC32C()) {
            long sizeBytes;

            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                super.write(bytes, offset, length);
                sizeBytes += length;
            }
        };
        source.writeTo(checked);
        if (checked.sizeBytes != file.sizeBytes() || (int) checked.getChecksum().getValue() != file.crc32c()) {
            throw new DamagedFileException(what, "it fails its checksum");
        }
    }
}
