package clickledger.cluster.identity;

import clickledger.cluster.config.FolderLock;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.storage.disk.Durable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/** A data folder belongs to one process at a time. */
public final class DataFolder {
    /** Not the name of the configuration's lock, since the two folders may be one. */
    private static final String LOCK = "data.lock";

    /** Makes the folder ready for use, or throws if it is not this node's to use. */
    public interface Entering {
        void enter(Disk data) throws IOException;
    }

    private DataFolder() {}

    /** Keeps other processes out until it is closed. A folder that is refused gains no file: it may be an export. */
    public static Closeable take(NodeConfig config, Entering entering) throws IOException {
        Durable.createDirectories(config.dataDir());
        Path file = config.dataDir().resolve(LOCK);
        boolean isNew = Files.notExists(file, LinkOption.NOFOLLOW_LINKS);
        Closeable lock = FolderLock.take(file, "another process uses the data folder " + config.dataDir());
        try {
            entering.enter(new LocalDisk(config.dataDir()));
            return lock;
        } catch (IOException | RuntimeException e) {
            try (lock) {
                if (isNew) {
                    Files.delete(file);
                }
            }
            throw e;
        }
    }
}
