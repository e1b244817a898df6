package clickledger.cluster.config;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Keeps other processes out of a folder, by a lock on an empty file in it. */
public final class FolderLock {
    private FolderLock() {}

    /** Holds until it is closed, or the process ends. */
    public static Closeable take(Path file, String refusal) throws IOException {
        FileChannel channel = FileChannel.open(file, CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new ConfigException(refusal);
        }
        return channel;
    }
}
