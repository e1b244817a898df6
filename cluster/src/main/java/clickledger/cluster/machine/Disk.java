package clickledger.cluster.machine;

import clickledger.core.io.FileStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/**
 * A tree of files, named by relative paths with slashes. Every call may wait for the disk, and is safe for any thread.
 *
 * <p>An {@link UnreadableException} means that stored bytes are lost. Any other failure may pass, as a full disk does.
 */
public interface Disk {
    /** A replica's folder of immutable files. */
    interface Store extends FileStore, AutoCloseable {
        /** Makes the next read open the file anew, so that it notices one that was removed or replaced from outside. */
        void forget(String name);

        /** Takes in a file of another folder of the disk, so that both share its bytes. Says no, and changes nothing, where that can't be. */
        default boolean link(String name, String path) {
            return false;
        }

        /** A number for the oldest read that has not returned, but for those of cold files. It doesn't wait for the disk. */
        OptionalLong oldestRead();

        @Override
        void close();
    }

    /**
     * A file that is written from start to end, by one thread at a time. Zeros, or what it held before, may follow what was
     * written. A power cut keeps or loses each sector that was not synced, and may spoil a {@link #tearBytes block} that has one.
     */
    interface Appender extends Closeable {
        void write(byte[] bytes) throws IOException;

        /** Makes all that was written durable, and the file's name too. */
        void sync() throws IOException;
    }

    /** A file that is changed in place. A write outlives the process at once, and a power cut once it is synced. */
    interface Overwriter extends Closeable {
        void write(long offset, byte[] bytes) throws IOException;

        void sync() throws IOException;
    }

    /** The least that a disk writes. */
    int SECTOR_BYTES = 512;

    /** The size of a block, all of which a power cut can spoil while a byte of it is being written. It is a multiple of the sector. */
    int tearBytes();

    /** A small file, whole, or nothing if there is none. */
    Optional<byte[]> read(String path) throws IOException;

    /** Exactly {@code length} bytes. */
    byte[] read(String path, long offset, int length) throws IOException;

    /** Where the system can send the file from. Empty for a link, since a cold disk may hang. */
    default Optional<Path> pathToSend(String path) {
        return Optional.empty();
    }

    /** Reads what an {@link Appender} wrote, as the disk has it and not as a cache does. It stops at the file's end. */
    byte[] readUncached(String path, long offset, int maxLength) throws IOException;

    /** Adds exactly these bytes to a checksum, as the disk has them and not as a cache does. The offset is a multiple of 1 MiB. */
    void checksum(String path, long offset, int length, CRC32C crc) throws IOException;

    /** Replaces a small file, durably and whole or not at all. It creates the folders that it needs. */
    void replace(String path, byte[] content) throws IOException;

    /** Makes a file empty, durably, and creates it if need be. It works on a full disk. */
    void truncate(String path) throws IOException;

    /** Creates a file in a folder that exists. */
    Appender append(String path) throws IOException;

    /** Writes over a file whose name is durable. It gets no shorter. */
    Appender recycle(String path) throws IOException;

    /** Opens a file that exists. */
    Overwriter overwrite(String path) throws IOException;

    /** Makes durable what a killed process left of a file: its content, and its path. */
    void sync(String path) throws IOException;

    /** Gives a file or a folder an unused name, durably and in one step. It creates the folders that it needs. */
    void rename(String from, String to) throws IOException;

    /** The names in a folder, sorted, or none if there is no such folder. The root is {@code ""}. */
    List<String> list(String folder) throws IOException;

    /** Whether there is such a file, folder or link, wherever that leads. If it can't tell, it throws an {@link UncheckedIOException}. */
    boolean exists(String path);

    /** Whether the path leads to a file that someone else may have written, which must be read through before it is believed. */
    default boolean isUnvouched(String path) {
        return false;
    }

    /** When a file was written, by the file system's clock. It is 0 if that is unknown, or the file has moved to a cold folder. */
    long writtenAtMs(String path);

    /** The size of a file or of the one that a link leads to, or -1 if there is none. It throws as {@link #exists} does. */
    long sizeBytes(String path);

    /** Deletes a file or a whole folder if it is there. That is durable on return, but a crash may leave part of a folder. */
    void delete(String path) throws IOException;

    /** Creates the folder if need be, and discards the files in it that were left unfinished. */
    Store openStore(String folder);

    /** The same for a folder that is no replica's, and is only added to and deleted from. It keeps no account of its files. */
    FileStore openPlainStore(String folder, String draftsFolder);

    long freeBytes();

    /** How a message names the path to an operator. */
    String describe(String path);
}
