package clickledger.cluster.machine;

import clickledger.core.io.FileStore;
import java.io.IOException;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A tree of files, named by relative paths with slashes. Every call may wait for the disk, and is safe for any thread. */
public interface Disk {
    /** A replica's folder of immutable files. */
    interface Store extends FileStore, AutoCloseable {
        /** Makes the next read open the file anew, so that it notices one that was removed or replaced from outside. */
        void forget(String name);

        @Override
        void close();
    }

    /** A small file, whole, or nothing if there is none. */
    Optional<byte[]> read(String path) throws IOException;

    /** Exactly {@code length} bytes. */
    byte[] read(String path, long offset, int length) throws IOException;

    /** Adds exactly these bytes to a checksum, as the disk has them and not as a cache does. The offset is a multiple of 1 MiB. */
    void checksum(String path, long offset, int length, CRC32C crc) throws IOException;

    /** Replaces a small file, durably and whole or not at all. It creates the folders that it needs. */
    void replace(String path, byte[] content) throws IOException;

    /** Whether there is such a file or folder. */
    boolean exists(String path);

    /** The size of a file, or -1 if there is none. */
    long sizeBytes(String path);

    /** Deletes a file or a whole folder if it is there. That is durable on return, but a crash may leave part of a folder. */
    void delete(String path) throws IOException;

    /** Creates the folder if need be, and discards the files in it that were left unfinished. */
    Store openStore(String folder);

    long freeBytes();
}
